"""Real nodes on machines that can be made to fail, and clients that record all that they hear.

Every job counts in whole numbers, so its answer is known exactly without running Ebbtide.
"""

import http.client
import io
import itertools
import json
import os
import random
import shutil
import signal
import socket
import ssl
import subprocess
import threading
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from math import inf

import numpy as np
import rules
from faults import Node
from harness import MODELS, ebbtide, words
from promises import PROGRESS_S

RANKS, SHORT, LONG = 2, 4, 60_000
RESULT_CHUNKS = "store/*-ffffffffffffffff/[0-9a-f]*"


def inputs(number, steps):
    return {"x": number + np.arange(8.0).reshape(RANKS, 4), "steps": steps}


def is_right(file, number, steps):
    states = inputs(number, steps)["x"] + np.arange(1, steps + 1)[:, None, None]
    with np.load(io.BytesIO(file)) as found:
        right = {"misfit": (states**2).sum(), "gradient_x": 2 * states.sum(axis=0)}
        return all(np.array_equal(found[name], value) for name, value in right.items())


def within(seconds, look):
    """What `look` gives, as soon as that is true or the time is up."""
    deadline = time.monotonic() + seconds
    while not (found := look()) and time.monotonic() < deadline:
        time.sleep(0.2)
    return found


class Lab:
    def __init__(self, folder, port, executable):
        self.folder, self.port, self.executable = folder, port, executable
        self.file, self.host, self.nodes, self.children = folder / "admin.json", "127.0.0.1", {}, {}
        self.memory = defaultdict(lambda: "2GiB")
        self.numbers, self.dice = itertools.count(), random.Random(0)
        # By job, its number and steps; and the times of those that were said to be saved.
        self.accepted, self.saved = {}, {}
        # By build and number, the id that was first given. A job's identity has the numerics in it.
        self.ids = {}
        # The jobs whose every copy the operator has given up, or that have been removed.
        self.forfeit, self.fullness = set(), []
        self.stopping, self.pool, self.clients = threading.Event(), ThreadPoolExecutor(64), []
        self.lock, self.verdicts = threading.Lock(), defaultdict(lambda: [0, []])
        folder.mkdir()
        self.history = (folder / "history.jsonl").open("w", buffering=1)

    def note(self, **event):
        with self.lock:
            print(json.dumps({"at": time.time()} | event, default=str), file=self.history)

    def check(self, promise, is_kept, *evidence):
        with self.lock:
            self.verdicts[promise][0] += 1
            if not is_kept:
                self.verdicts[promise][1].append(f"{time.time():.1f} {evidence}"[:600])
        return is_kept

    def judge(self, rule, **facts):
        """See `rules.py`."""
        self.note(rule=rule.__name__, facts=facts)
        return self.check(rule.__name__.replace("_", " "), rule(**facts), facts)

    # The machines.

    def address(self, node):
        return f"{self.host}:{self.port + node * (12 if self.is_relayed else 1)}"

    @property
    def is_relayed(self):
        return self.host != "127.0.0.1"

    def disk(self, node):
        return self.folder / f"node{node}"

    def number(self, address):
        return next(node for node in self.nodes if self.address(node) == address)

    def found(self, count, controllers):
        first = ",".join(map(self.address, range(controllers)))
        self.run("init", self.file, controllers=first).check_returncode()
        for steps in (SHORT, LONG):
            np.savez(file := self.folder / f"{steps}.npz", **inputs(0, steps))
            traced = self.run("trace", f"{MODELS}:counter", file, ranks=RANKS, out=f"{file}.ebb")
            assert traced.returncode == 0, traced.stderr
        self.start(*range(count))
        self.settle()
        for user in ("ada", "eve"):
            self.command("grant", user, out=self.folder / f"{user}.json").check_returncode()
        self.command("revoke", "eve").check_returncode()

    def start(self, *nodes):
        for node in nodes:
            self.note(fault="start", node=node)
            disk, address, memory = self.disk(node), self.address(node), self.memory[node]
            options = {"dir": disk, "address": address, "threads": 4, "memory": memory}
            if self.is_relayed:
                port = self.port + 12 * node
                options |= {"listen": "127.0.0.1", "worker_ports": f"{port + 1}-{port + 11}"}
            (faults := self.folder / f"faults{node}").mkdir(exist_ok=True)
            shim = {"LD_PRELOAD": self.folder.parent / "machine.so", "FAULTS": faults, "DISK": disk}
            line = words(self.executable, "node", cluster=self.file, **options)
            with (self.folder / f"log{node}").open("a") as log:
                self.children[node] = subprocess.Popen(line, stderr=log, env=os.environ | shim)
            self.nodes[node] = Node(self.children[node].pid, disk, address)

    def kill(self, *nodes):
        # All at once, or repair would slip a copy out between two deaths.
        for node in nodes:
            self.children[node].send_signal(signal.SIGSTOP)
        for node in nodes:
            self.note(fault="kill", node=node)
            self.nodes.pop(node).kill()
            self.children.pop(node).wait()

    def restart(self, *nodes):
        self.kill(*nodes)
        self.start(*nodes)

    def destroy(self, *nodes):
        self.kill(*nodes)
        for node in nodes:
            self.note(fault="destroy", node=node)
            shutil.rmtree(self.disk(node))

    @contextmanager
    def paused(self, *nodes):
        self.note(fault="pause", nodes=nodes)
        for node in nodes:
            self.nodes[node].signal(signal.SIGSTOP)
        yield
        for node in nodes:
            self.nodes[node].signal(signal.SIGCONT)
        self.note(fault="wake", nodes=nodes)

    @contextmanager
    def failing(self, fault, nodes, text=""):
        """See `machine.c`."""
        self.note(fault=fault, nodes=nodes, text=text)
        files = [self.folder / f"faults{node}" / fault for node in nodes]
        span = [time.time(), inf, nodes]
        self.fullness += [span] if fault == "full" else []
        for file in files:
            file.write_text(str(text))
        yield
        # An answer may still be on its way.
        span[1] = time.time() + 10
        for file in files:
            file.unlink()
        self.note(fault=f"end of {fault}", nodes=nodes)

    def holders(self):
        """The nodes whose disks have each chunk of a result, seen from outside."""
        holders = defaultdict(set)
        for node in list(self.nodes):
            for chunk in self.disk(node).glob(RESULT_CHUNKS):
                holders[chunk.parent.name, chunk.name].add(node)
        return holders

    def result_folders(self):
        """Where each job's epochs would save, in order. Only the last can have done so."""
        lines = [line for log in self.folder.glob("log*") for line in log.read_text().splitlines()]
        began = [json.loads(line) for line in lines if '"epoch_began"' in line]
        folders = defaultdict(list)
        for job, epoch in sorted({(event["job"], event["epoch"]) for event in began}):
            folders[job].append(f"{epoch:x}-{'f' * 16}")
        return folders

    def saved_chunks(self, node):
        """A job that failed while saving leaves chunks too, which nobody reads."""
        of_jobs = self.result_folders()
        folders = [of_jobs[job][-1] for job in [*self.saved]]
        return [c for f in folders for c in self.disk(node).glob(f"store/{f}/[0-9a-f]*")]

    # The operator.

    def run(self, *arguments, **options):
        done = ebbtide(*arguments, executable=self.executable, **options)
        self.note(sent=done.args, exit=done.returncode, out=done.stdout, error=done.stderr[-300:])
        return done

    def command(self, *arguments, user="admin", **options):
        return self.run(*arguments, cluster=self.folder / f"{user}.json", **options)

    def machines(self):
        code, machines = self.ask("GET", "machines", user="admin")
        numbers = {self.address(node): node for node in self.nodes}
        machines = machines if code == 200 else []
        return {numbers[m["address"]]: m for m in machines if m["address"] in numbers}

    def those(self, role):
        return within(60, lambda: [node for node, m in self.machines().items() if m[role]])

    def settle(self):
        is_up = within(90, lambda: len(self.those("up")) == len(self.nodes))
        assert is_up, f"not all nodes came up: {self.machines()}"

    # The users.

    def ask(self, method, path, body=None, user="ada", node=None, timeout=10, cue=None, **headers):
        """The status code, which is 0 for no answer, and the body. It connects before its `cue`."""
        keys = json.loads((self.folder / f"{user}.json").read_text())
        tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        tls.load_verify_locations(cadata=keys["certificate"])
        node = self.dice.choice(list(self.nodes) or [0]) if node is None else node
        start, connection = time.time(), http.client.HTTPConnection("ebbtide")
        headers["Authorization"] = f"Bearer {keys['token']}"
        try:
            port = int(self.address(node).split(":")[1])
            plain = socket.create_connection(("127.0.0.1", port), timeout)
            plain.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, True)
            with tls.wrap_socket(plain, server_hostname="ebbtide") as connection.sock:
                path = cue() if cue else path
                connection.request(method, f"/v1/{path}", body, headers)
                response = connection.getresponse()
                code, answer = response.status, response.read()
            if "json" in response.getheader("content-type", ""):
                answer = json.loads(answer)
        except (OSError, http.client.HTTPException) as error:
            code, answer = 0, repr(error)
        shown = len(answer) if isinstance(answer, bytes) else answer
        self.note(start=start, user=user, node=node, sent=f"{method} {path}", code=code, got=shown)
        return code, answer

    def judge_refusal(self, code, answer):
        at = time.time()
        full = [node for start, end, nodes in self.fullness if start < at < end for node in nodes]
        facts = {"code": code, "answer": answer, "full": full, "nodes": list(self.nodes)}
        self.judge(rules.only_full_disks_refuse_work, **facts)

    def post(self, number, steps=SHORT, node=None, **options):
        np.savez(arrays := io.BytesIO(), **inputs(number, steps))
        program = (self.folder / f"{steps}.npz.ebb").read_bytes()
        options = {"machines": 1, "threads": 1, "memory": "16MiB", "interpret": ""} | options
        fields = {name.replace("_", "-"): str(value).encode() for name, value in options.items()}
        fields |= {"program": program, "inputs": arrays.getvalue()}
        part = b'--boundary\r\nContent-Disposition: form-data; name="%s"\r\n\r\n%s\r\n'
        body = b"".join(part % (name.encode(), value) for name, value in fields.items())
        kind = {"Content-Type": "multipart/form-data; boundary=boundary"}
        return self.ask("POST", "submit", body + b"--boundary--\r\n", node=node, timeout=20, **kind)

    def submit(self, steps=SHORT, **options):
        return self.ask_for(next(self.numbers), steps, **options)

    def ask_for(self, number, steps, **options):
        """The job's id, unless there is no answer, "try again" or a refusal."""
        build = self.executable
        code, status = self.post(number, steps, **options)
        if code not in (0, 200, 503):
            self.judge_refusal(code, status)
        if code != 200:
            return None
        self.accepted[job := status["job"]] = number, steps
        # Either build may have answered a request that was sent just before an upgrade.
        if build == self.executable:
            first = self.ids.setdefault((build, number), job)
            self.check("a build computes a job only once", job == first, first, status)
        return job

    def long_job(self, **options):
        """The status of a new job, once it has a checkpoint."""
        options = {"machines": min(2, len(self.nodes)), "delays": 1} | options
        job = within(30, lambda: self.submit(LONG, **options))
        assert within(60, lambda: self.status(job).get("checkpoint")), "no checkpoint was taken"
        return within(30, lambda: self.status(job))

    def resumed(self, before):
        """The first status of a later attempt that has begun to run, or of the job's failure."""

        def look():
            if status := self.status(before["job"]):
                is_later = status["recoveries"] > before["recoveries"]
                runs = is_later and status["stage"] not in ("Queued", "Starting")
                return (runs or rules.has_failed(status)) and status

        after = within(90, look)
        assert after, f"the job did not go on: {self.status(before['job'])}"
        return after

    def goes_on(self, before):
        """Checks that a job which was interrupted has not gone back behind its checkpoint."""
        after = self.resumed(before)
        self.check("a job goes on from its checkpoint", rules.goes_on(before, after), before, after)

    def watch(self, job, start, seconds, until=lambda status: False, **where):
        """Its statuses up to so many seconds after `start`, each with when it was asked for."""
        watch = []
        while (asked := time.monotonic() - start) < seconds:
            if status := self.status(job, **where):
                watch.append(status | {"asked": asked})
                if until(status):
                    break
            time.sleep(0.1)
        assert watch, f"no status of {job} came"
        return watch

    def status(self, job, wait_ms=0, **where):
        code, status = self.ask("GET", f"jobs/{job}?wait_ms={wait_ms}", **where)
        if job not in self.forfeit:
            self.check("an accepted job stays known", code in (0, 200, 503), job, code, status)
        return status if code == 200 else {}

    def look(self, job, wait_ms=0, **where):
        """Tells whether the job has ended."""
        before, status = self.saved.get(job), self.status(job, wait_ms, **where)
        if status and before and job not in self.forfeit:
            self.check("what exists is never called lost", status["stage"] == "Saved", status)
            self.check("a result's dates stay", status["times"] == before, before, status)
        elif status and status["times"]["ended"]:
            if is_saved := status["stage"] == "Saved":
                self.saved.setdefault(job, status["times"])
            self.check("no accepted job fails", is_saved or job in self.forfeit, status)
        return bool(status and status["times"]["ended"])

    def fetch(self, job, **where):
        code, file = self.ask("GET", f"jobs/{job}/result.npz", **where)
        if code == 200:
            self.check("every result is right", is_right(file, *self.accepted[job]), job)
        if job not in self.forfeit:
            self.check("what exists is never called lost", code != 410, job, file)
            self.check("a result is never refused", code in (0, 200, 410, 503), job, code, file)
        return code

    def save(self):
        job = within(60, self.submit)
        assert within(60, lambda: self.look(job, 2000)) and job in self.saved
        return job

    def write(self):
        if job := self.submit():
            while not (self.look(job, 2000) or self.stopping.wait(0.05)):
                pass

    def read(self):
        if jobs := list(self.saved.keys() - self.forfeit):
            self.look(job := self.dice.choice(jobs))
            self.fetch(job)
            self.ask_for(*self.accepted[job])

    def intrude(self):
        code, answer = self.ask("GET", "jobs", user="eve")
        self.check("a revoked token stays void", code in (0, 401, 503), code, answer)

    def load(self, habit, clients, rest=0.3, until=lambda: False):
        def client():
            while not (self.stopping.wait(rest) or until()):
                habit()

        self.clients += [self.pool.submit(client) for _ in range(clients)]

    def busy(self):
        time.sleep(3)  # A revocation reaches a node with its next heartbeat.
        for habit, clients in (self.write, 2), (self.read, 3), (self.intrude, 1):
            self.load(habit, clients)

    def ends(self, job):
        """Sees a job through, in a time with no faults."""
        watch = self.watch(job, time.monotonic(), PROGRESS_S, lambda s: s["times"]["ended"])
        watch = [{key: status[key] for key in ("asked", "progress", "times")} for status in watch]
        is_steady = self.judge(rules.a_job_neither_stands_nor_crawls, watch=watch)
        return is_steady and within(30, lambda: self.look(job))

    def audit(self):
        """Fetches every result that was ever acknowledged, once the faults are over."""
        self.settle()
        self.stopping.set()
        for client in self.clients:
            client.result()
        copies = (200, min(3, sum(not m["drain"] for m in self.machines().values())))

        def account_for(job):
            self.check("every job ends", self.ends(job), job)
            if job in self.saved:
                self.check("every result is there", within(20, lambda: self.fetch(job) == 200), job)
                has_copies = within(30, lambda: self.ask("GET", f"jobs/{job}/copies") == copies)
                self.check("every result ends with all its copies", has_copies, job)

        with ThreadPoolExecutor(16) as pool:
            list(pool.map(account_for, self.accepted.keys() - self.forfeit))
        aside = list(self.folder.glob("node*/*.damaged"))
        self.check("no sound log is put aside", not aside, aside)

    def close(self):
        self.stopping.set()
        self.kill(*self.nodes)
        self.pool.shutdown()
        self.history.close()
