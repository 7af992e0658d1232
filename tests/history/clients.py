"""Keeps a cluster busy through the command line, and records every request and answer.

    clients.py reference WORKLOAD [--cluster FILE]     fill in the answers of unbroken runs
    clients.py load WORKLOAD --cluster FILE --seconds N --out HISTORY

It needs only the standard library and the `ebbtide` binary, and causes no faults itself.
`workload.py` writes a workload, and `promises.py` checks a history.
"""

import argparse
import hashlib
import json
import random
import subprocess
import tempfile
import threading
import time
import zipfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

FINAL = ("saved", "failed", "cancelled")
POLL_S = 0.25
# How long after the load stops its jobs may take to end, and its results to have three copies.
DRAIN_S = 300
# For all the ranks of a reference that is made on one machine.
REFERENCE_BYTES = 16 << 30
MISLABELLED = "a file that names another job or other inputs"


def digest(file, words, answer):
    """Covers all the arrays of a result, and owes nothing to the product's own checksum."""
    with zipfile.ZipFile(file) as archive:
        entries = {name: archive.read(name) for name in sorted(archive.namelist())}
    origin = json.loads(entries["provenance.npy"].split(b"\n", 1)[1].decode("utf-32-le"))
    # Each fresh job has an id of its own, and only a client that was given the inputs names them.
    if words[0] == "result":
        job, inputs = words[1], None
    else:
        job, inputs = (answer or {}).get("job"), str(Path(words[2]).absolute())
    if (origin.pop("job"), origin.pop("inputs", None)) != (job, inputs):
        return MISLABELLED
    entries["provenance.npy"] = json.dumps(origin, sort_keys=True).encode()
    return hashlib.sha256(b"".join(n.encode() + data for n, data in entries.items())).hexdigest()


def run(executable, words, timeout):
    """One command, as an event of a history."""
    with tempfile.TemporaryDirectory() as folder:
        out = Path(folder, "result.npz")
        line = [executable, *words, "--json"]
        line += ["--out", out] if words[0] in ("gradient", "result") else []
        event = {"command": words[0], "words": list(map(str, words)), "start": time.time()}
        try:
            done = subprocess.run(line, capture_output=True, text=True, timeout=timeout)
            status, answer, message = done.returncode, done.stdout, done.stderr
        except subprocess.TimeoutExpired:
            status, answer, message = None, "", "no answer"
        answer = json.loads(answer) if answer else None
        return event | {
            "end": time.time(),
            "exit": status,
            "answer": answer,
            "message": "\n".join(message.splitlines()[-3:]) if status != 0 else "",
            "file": digest(out, words, answer) if out.exists() else None,
        }


def arguments_of(case, folder):
    return [folder / case["program"], folder / case["inputs"], *case["options"]]


def plainly(case):
    """On one machine and with no disk, nothing is compressed, kept or stored."""
    budget = min(case["budget"], REFERENCE_BYTES // case["ranks"])
    return case | {"options": ["--memory", f"{budget}B", "--disk", "0", "--max-recompute", "9"]}


def record_references(executable, workload, where):
    cases = json.loads(workload.read_text())
    for name, case in cases.items():
        if "error" in case or "checksum" in case:
            continue
        arguments = arguments_of(case if where else plainly(case), workload.parent)
        words = ["gradient", *arguments, "--fresh", *where]
        event = run(executable, words, None)
        answer = event["answer"]
        if event["file"] in (None, MISLABELLED) or answer["recoveries"] or answer["reused"]:
            raise SystemExit(f"{name} did not run unbroken: {event}")
        case |= {"checksum": answer["checksum"], "file": event["file"]}
        print(name, json.dumps(answer), flush=True)
    workload.write_text(json.dumps(cases, indent=1))


class Load:
    """One client for each family of cases, and some that look on."""

    def __init__(self, executable, workload, cluster, history):
        self.executable, self.folder = executable, workload.parent
        self.cases = json.loads(workload.read_text())
        self.history, self.lock = history.open("w", buffering=1), threading.Lock()
        self.stopping, self.deadline = threading.Event(), float("inf")
        self.jobs, self.saved = {}, {}
        self.keys = tempfile.TemporaryDirectory()
        self.users = {"admin": cluster}
        for user in ("ada", "bob", "guest"):
            self.users[user] = Path(self.keys.name, user)
            grant = [executable, "grant", user, "--cluster", cluster, "--out", self.users[user]]
            subprocess.run(grant, check=True, capture_output=True)
        keys = json.loads(self.users["guest"].read_text())
        self.users["forger"] = Path(self.keys.name, "forger")
        keys["token"] = keys["token"].replace("guest", "ada", 1)
        self.users["forger"].write_text(json.dumps(keys))

    def ask(self, user, command, job=None, case=None, fresh=False):
        words = [command, job] if job else [command]
        words += arguments_of(self.cases[case], self.folder) if case else []
        words += ["--fresh"] * fresh + ["--cluster", self.users[user]]
        event = run(self.executable, words, 2 * DRAIN_S)
        answer = event["answer"] or {}
        job = job or answer.get("job")
        with self.lock:
            facts = {"user": user, "job": job, "case": case, "fresh": fresh}
            print(json.dumps(event | facts), file=self.history)
            if case and job:
                self.jobs[job] = user
            if "checksum" in answer or answer.get("stage") == "saved":
                self.saved.setdefault(job, user)
        return answer

    def insist(self, user, command, job, until=bool):
        while not until(answer := self.ask(user, command, job)) and time.time() < self.deadline:
            time.sleep(POLL_S)
        return answer

    def follow(self, user, job, until=lambda status: False):
        return self.insist(user, "status", job, lambda s: s.get("stage") in FINAL or until(s))

    def scientist(self, family, dice):
        """A family's cases differ in one input value, so a mix-up gives another's checksum."""
        names = [name for name, case in self.cases.items() if case["family"] == family]
        habits = self.cases[names[0]]["habits"]
        while not self.stopping.wait(POLL_S):
            case, habit = dice.choice(names), dice.choice(habits)
            if habit in ("gradient", "reuse"):
                self.ask("ada", "gradient", case=case, fresh=habit == "gradient")
            elif job := self.ask("ada", "submit", case=case, fresh=True).get("job"):
                self.see_through(job, case, habit)

    def see_through(self, job, case, habit):
        if habit == "cancel":
            self.follow("ada", job, lambda status: status.get("checkpoint"))
            self.insist("ada", "cancel", job)
            self.ask("ada", "status", job)
            self.ask("ada", "result", job)
            return
        self.ask("ada", "result", job)
        with ThreadPoolExecutor() as beside:
            beside.submit(self.ask, "ada", "wait", job)
            if habit == "duplicate":
                self.follow("ada", job, lambda status: status.get("forward_steps"))
                beside.submit(self.ask, "bob", "gradient", case=case, fresh=True)
                self.ask("ada", "submit", case=case, fresh=True)
            self.follow("ada", job)
        self.ask("ada", "result", job)
        self.ask("ada", "verify", job)

    def onlooker(self, dice):
        """Reads old results, and tries others' jobs. `verify` would repair, so it is not used."""
        while not self.stopping.wait(2 * POLL_S):
            with self.lock:
                jobs, saved = list(self.jobs), list(self.saved.items())
            if saved:
                job, user = dice.choice(saved)
                self.ask(user, dice.choice(["status", "result", "cancel"]), job)
            if jobs:
                command = dice.choice(["status", "wait", "result", "cancel", "verify"])
                self.ask(dice.choice(["guest", "forger"]), command, dice.choice(jobs[-8:]))
            self.ask("guest", "status")

    def operator(self):
        while not self.stopping.wait(4 * POLL_S):
            self.ask("admin", "machines")

    def audit(self, job):
        user = self.jobs[job]
        if self.follow(user, job).get("stage") == "saved":
            self.insist(user, "result", job)
            self.insist(user, "verify", job, lambda answer: answer.get("copies", 0) >= 3)

    def stop(self):
        self.deadline = time.time() + DRAIN_S
        self.stopping.set()

    def run(self, seed):
        """Returns some time after `stop`, when every job has been accounted for."""
        families = sorted({case["family"] for case in self.cases.values()})
        with self.history, self.keys, ThreadPoolExecutor(len(families) + 2) as pool:
            clients = [
                pool.submit(self.scientist, f, random.Random(f"{seed}{f}")) for f in families
            ]
            clients += [pool.submit(self.onlooker, random.Random(seed)), pool.submit(self.operator)]
            for client in clients:
                client.result()
            list(pool.map(self.audit, self.jobs))
            self.ask("admin", "machines")


def main():
    parser = argparse.ArgumentParser(usage=__doc__)
    parser.add_argument("action", choices=["reference", "load"])
    parser.add_argument("workload", type=Path)
    parser.add_argument("--ebbtide", default="ebbtide", help="the command")
    parser.add_argument("--cluster", type=Path, help="the nodes' file, which can grant tokens")
    parser.add_argument("--seconds", type=float, default=600)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--out", type=Path, default=Path("history.jsonl"))
    given = parser.parse_args()
    if given.action == "reference":
        where = ["--cluster", given.cluster] if given.cluster else []
        record_references(given.ebbtide, given.workload, where)
    else:
        load = Load(given.ebbtide, given.workload, given.cluster, given.out)
        threading.Timer(given.seconds, load.stop).start()
        load.run(given.seed)


if __name__ == "__main__":
    main()
