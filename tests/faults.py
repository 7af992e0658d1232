"""A local cluster, a job on it, and ways to hurt both."""

import ctypes
import json
import os
import shutil
import signal
import stat
import time
from contextlib import contextmanager, suppress
from pathlib import Path

import psutil
from cases import coastal
from harness import (
    alive,
    ask,
    compiling_s,
    descendants,
    ebbtide,
    eventually,
    finish,
    parsed,
    running,
    start,
    workers,
)
from holds import release
from test_security import request

# Delays make a small job last, with little work. The budget makes its reverse sweep recompute.
SETTINGS = {"ranks": 6, "memory": "2MiB", "max_recompute": 6}
SLOWLY = SETTINGS | {"delays": 1, "ranks_per_process": 2}


def lasting(**changes):
    """Run `SLOWLY`, each sweep is long enough for several checkpoints."""
    return coastal(nx=36, ny=24, steps=5000, gauges=4, observe_every=50, **changes)


def place(progress):
    """Orders the moments of a job."""
    return (progress["forward_steps"], progress["reversed_steps"]) if progress else (0, 0)


def send(processes, number):
    for process in processes:
        with suppress(psutil.NoSuchProcess):
            process.send_signal(number)


def strike(processes, number):
    """A fault that reaches no process would let its test pass unearned."""
    living = list(filter(alive, processes))
    assert living, "the fault reached no process"
    send(living, number)


def flip_a_bit(file):
    content = bytearray(file.read_bytes())
    content[len(content) // 2] ^= 1
    file.write_bytes(content)


def swap(one, other):
    """In one step, so that a node never finds either missing."""
    here, exchange = -100, 2
    assert ctypes.CDLL(None).renameat2(here, bytes(one), here, bytes(other), exchange) == 0


class Node:
    def __init__(self, pid, dir, address):
        self.process, self.dir, self.address = psutil.Process(pid), Path(dir), address

    def workers(self):
        return running("worker", descendants([self.process]))

    def signal(self, number):
        """Hits the whole machine, as it were."""
        send([*self.workers(), self.process], number)

    def kill(self):
        self.signal(signal.SIGKILL)
        eventually(lambda: not alive(self.process), "the node to die")

    def damage_scratch(self, content):
        """Flips the bits of `content` in the node's unnamed files, and counts those that had it."""
        count = 0
        for link in Path(f"/proc/{self.process.pid}/fd").iterdir():
            with suppress(FileNotFoundError):
                if link.readlink().parent == self.dir / "scratch":
                    with link.open("r+b") as file:
                        if (at := file.read().find(content)) >= 0:
                            file.seek(at)
                            file.write(bytes(byte ^ 1 for byte in content))
                            count += 1
        return count

    def empty_scratch(self):
        """Empties the unnamed files that its workers write, and counts those that had anything."""
        count = 0
        for link in (it for w in self.workers() for it in Path(f"/proc/{w.pid}/fd").iterdir()):
            with suppress(FileNotFoundError):
                is_written = link.lstat().st_mode & stat.S_IWUSR
                if is_written and link.readlink().parent == self.dir.resolve() / "scratch":
                    count += link.stat().st_size > 0
                    os.truncate(link, 0)
        return count

    def destroy(self):
        self.kill()
        shutil.rmtree(self.dir)


class Cluster:
    def __init__(self, folder, size):
        self.folder, self.size = folder, size
        self.up()

    def up(self):
        """Starts the nodes that are not running."""
        started = ask("up", nodes=self.size, dir=self.folder, threads=self.size)["nodes"]
        self.nodes = {node["address"]: Node(**node) for node in started}

    def down(self):
        assert ebbtide("down", dir=self.folder).returncode == 0

    def ask(self, *arguments, **options):
        return ask(*arguments, cluster=self.folder, **options)

    def hold_jobs(self):
        """Drains every machine. The command would wait for one to take their place."""
        for address in self.nodes:
            change = json.dumps({"Drain": {"address": address, "undo": False}})
            assert request(self.folder, "POST", "/v1/changes", change)[0] == 200

    def copies(self, pattern):
        return list(self.folder.glob(f"node*/store/{pattern}"))

    def freeze_checkpoints(self):
        """Stops the workers, and gives them and the last two groups that they wrote."""
        frozen = workers(self.folder)
        send(frozen, signal.SIGSTOP)
        time.sleep(1)
        groups = {group.name for group in self.copies("*-*")}
        return frozen, sorted(groups, key=lambda name: [int(n, 16) for n in name.split("-")])[-2:]

    def machines(self):
        return self.ask("machines")["machines"]

    def leader(self):
        led = eventually(lambda: [m for m in self.machines() if m["leader"]], "a leader")
        return self.nodes[led[0]["address"]]

    @contextmanager
    def without(self, node, number):
        """Kills or pauses a node for a while."""
        node.kill() if number == signal.SIGKILL else node.signal(number)
        try:
            yield
        finally:
            node.signal(signal.SIGCONT)
        self.up()
        eventually(lambda: all(m["up"] for m in self.machines()), "the node to rejoin")

    @contextmanager
    def stores_failing(self, addresses):
        """Fails every read and write, which holds a job in a moment that is otherwise brief."""
        stores = [self.nodes[address].dir / "store" for address in addresses]
        for store in stores:
            store.with_suffix(".away").touch()
            swap(store, store.with_suffix(".away"))
        try:
            yield
        finally:
            for store in stores:
                swap(store, store.with_suffix(".away"))
                store.with_suffix(".away").unlink()

    @contextmanager
    def one_store_left(self):
        """Nothing can get two copies. All can be read, which a resumed reverse sweep needs."""
        (first, *others), lent = self.nodes, []
        with self.stores_failing(others):
            for chunk in list(self.folder.glob("node*/store.away/*-*/[0-9a-f]*")):
                copy = self.nodes[first].dir / "store" / chunk.parent.name / chunk.name
                # It may be there already, or dead and being deleted.
                with suppress(FileExistsError, FileNotFoundError):
                    copy.parent.mkdir(exist_ok=True)
                    os.link(chunk, copy)
                    lent.append(copy)
            yield
        # A recovery must make do with the copies that the cluster made itself.
        for copy in lent:
            with suppress(FileNotFoundError):
                if copy.stat().st_nlink > 1:
                    copy.unlink()

    def submit(self, inputs, model="coastal", **options):
        options = SLOWLY | {"fresh": True, "machines": 3} | options
        return Job(self.ask("submit", model, inputs, **options)["job"], cluster=self.folder)


class Job:
    def __init__(self, id, **where):
        self.id, self.where = id, where

    def status(self):
        return ask("status", self.id, **self.where)

    def until(self, condition, what):
        """The first status that meets the condition, which must come before the job ends."""

        def look():
            status = self.status()
            if condition(status):
                return status
            assert status["stage"] not in ("saved", "failed"), f"{json.dumps(status)} before {what}"
            time.sleep(0.05)

        return eventually(look, what)

    def checkpointed(self, sweep):
        """Waits for this epoch to commit a checkpoint in the sweep, and ends any hold before it."""
        if sweep == "reverse":
            release("forward")

        def reached(status):
            kept = place(status["checkpoint"])
            in_sweep = status["stage"] == sweep and (kept[1] > 0) == (sweep == "reverse")
            return in_sweep and kept > place(status["resumed_from"])

        return self.until(reached, f"a checkpoint in the {sweep} sweep")

    def resumed(self, before, without=None):
        """Waits for a later epoch to run, which must have started from the newest checkpoint."""

        def runs(status):
            later = status["recoveries"] > before["recoveries"] and without not in status["nodes"]
            return later and status["stage"] in ("forward", "reverse")

        after = self.until(runs, "a recovery")
        assert place(after["resumed_from"]) >= place(before["checkpoint"]) > (0, 0)
        return after

    def resting(self):
        """Waits until it lacks memory, and has stopped trying the machines that are up."""

        def rests(status):
            if status["stage"] == "queued" and "more memory" in (status["note"] or ""):
                time.sleep(4)
                return self.status()["recoveries"] == status["recoveries"]

        return self.until(rests, "its wait for memory")

    def progress(self):
        """It is empty while the cluster does not answer, which is no failure yet."""
        done = ebbtide("status", self.id, json=True, **self.where)
        if done.returncode:
            return ()
        status, folder = parsed(done), self.where.get("cluster") or self.where["dir"]
        return (*place(status), status["fraction"], compiling_s(folder))

    def checksum(self):
        """Ends any hold. The job may take long on a busy machine, but it must not stall."""
        release()
        waiting = start("wait", self.id, json=True, **self.where)
        assert parsed(finish(waiting, self.progress))["stage"] == "saved"
        return ask("verify", self.id, **self.where)["checksum"]
