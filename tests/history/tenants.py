"""Users who share a cluster, and what docs/queue.md promises them.

Each client does one thing at a time and repeats it until it is answered, so it knows what the
answer must be. It records that beside the answer, and `check` holds the two against each other.
"""

import json
import random
import subprocess
import threading
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor

from clients import DRAIN_S, POLL_S, arguments_of, run
from promises import OUT_OF_REACH

RETENTION_S = 20
QUOTA_BYTES = 1 << 20
# An idle node's heartbeat is held for a second.
HEARTBEAT_S = 3
UNKNOWN = "there is no job"


class Tenants:
    """The workload has `short` jobs, and at least three `long` ones that outlast a few requests."""

    def __init__(self, executable, workload, cluster, history):
        self.executable, self.folder = executable, workload.parent
        self.cases = json.loads(workload.read_text())
        self.history, self.lock = history.open("w", buffering=1), threading.Lock()
        self.stopping, self.cluster = threading.Event(), cluster
        self.files = {"admin": cluster}
        for user in [
            "carol",
            "dan",
            "fleeting",
            "host",
            "reader",
            "capped",
            "hoarder",
            "stayer",
            "quitter",
        ]:
            self.grant(user)
        self.ask("admin", "limit", "--listed", 2)
        self.ask("admin", "limit", "fleeting", "--retention", f"{RETENTION_S}s")
        self.ask("admin", "limit", "capped", "--jobs", 2)
        self.ask("admin", "limit", "hoarder", "--storage", f"{QUOTA_BYTES}B")

    def grant(self, user):
        file = self.files[user] = self.folder / f"{user}.json"
        file.unlink(missing_ok=True)
        grant = [self.executable, "grant", user, "--cluster", self.cluster, "--out", file]
        subprocess.run(grant, check=True, capture_output=True)

    def named(self, family):
        return [name for name in self.cases if name.startswith(family)]

    def ask(self, user, command, *words, case=None, promise=None, refusal=None, **expected):
        """A `promise` expects an answer with these values, or else a `refusal` in these words."""
        arguments = arguments_of(self.cases[case], self.folder) if case else ()
        line = [command, *arguments, *map(str, words), "--cluster", self.files[user]]
        deadline = time.time() + DRAIN_S
        while True:
            event = run(self.executable, line, DRAIN_S) | {"user": user}
            if OUT_OF_REACH not in event["message"] or time.time() > deadline:
                break
            self.record(event)
        self.record(event | {"promise": promise, "refusal": refusal, "expected": expected})
        return event["answer"] or {}

    def record(self, event):
        with self.lock:
            print(json.dumps(event), file=self.history)

    def obtain(self, user, case, *words, promise="same_bits", **expected):
        expected["checksum"] = self.cases[case]["checksum"]
        return self.ask(user, "gradient", *words, case=case, promise=promise, **expected).get("job")

    def usage(self, user):
        return self.ask(user, "users")["users"][user]

    def note(self, promise, kept, what):
        """For what takes more than one answer to tell."""
        event = {"start": time.time(), "words": [what], "exit": int(not kept), "answer": {}}
        self.record(event | {"promise": promise, "refusal": None, "expected": {}})

    def owner(self, user, dice):
        """Others ask for the same results, and remove them, while receipts come and go."""
        held, removed = {}, set()

        def read(job):
            case, times = held[job]
            checksum = self.cases[case]["checksum"]
            self.ask(user, "result", job, promise="kept_until_removed", checksum=checksum)
            self.ask(user, "status", job, promise="kept_until_removed", times=times)

        while not self.stopping.wait(POLL_S):
            if job := self.obtain(user, case := dice.choice(self.named("short"))):
                held.setdefault(job, (case, self.ask(user, "status", job).get("times")))
                removed.discard(job)
                read(dice.choice(sorted(held)))
            if job and dice.random() < 0.4:
                self.ask(user, "remove", job, promise="removed_for_good")
                removed.add(job)
                del held[job]
            for job in dice.sample(sorted(removed), min(1, len(removed))):
                self.ask(user, "result", job, promise="removed_for_good", refusal=UNKNOWN)
            results = self.usage(user)["results"]
            self.note("accounts_add_up", results == len(held), f"{user}: {results} for {held}")
        for job in held:
            read(job)

    def fleeting(self, dice):
        while not self.stopping.is_set():
            asked = time.time()
            job = self.obtain("fleeting", dice.choice(self.named("short")), promise=None)
            while job and time.time() < asked + DRAIN_S and self.ask("fleeting", "status", job):
                time.sleep(1)
            kept = time.time() - asked
            self.note("retention", RETENTION_S <= kept < DRAIN_S, f"{job} stayed for {kept} s")

    def host(self):
        job, promise = self.obtain("host", self.named("short")[0]), "sharing"
        while not self.stopping.wait(POLL_S):
            self.ask("host", "share", "reader")
            self.ask("reader", "result", job, promise=promise, job=job)
            self.ask("reader", "remove", job, promise=promise, refusal="only its owners")
            self.ask("reader", "limit", "reader", "--jobs", 9, promise=promise, refusal="operator")
            self.ask("host", "share", "reader", "--undo")
            self.ask("reader", "result", job, promise=promise, refusal=UNKNOWN)

    def leaver(self):
        while not self.stopping.is_set():
            self.grant("leaver")
            self.ask("leaver", "status", promise="revoking")
            self.ask("admin", "revoke", "leaver")
            time.sleep(HEARTBEAT_S)
            for _ in range(8):
                self.ask("leaver", "status", promise="revoking", refusal="revoked")
                time.sleep(POLL_S)

    def capped(self):
        while not self.stopping.wait(4):
            *allowed, third = self.named("long")[:3]
            submit = ("capped", "submit", "--fresh")
            jobs = [self.ask(*submit, case=case, promise="quotas").get("job") for case in allowed]
            jobs.append(self.ask(*submit, case=third).get("job"))
            usage = self.usage("capped")
            self.note("quotas", usage["running"] + usage["queued"] <= 2, f"capped: {usage}")
            for job in filter(None, jobs):
                self.ask("capped", "cancel", job, promise="quotas")

    def hoarder(self, dice):
        while not self.stopping.wait(POLL_S):
            case = dice.choice(self.named("short"))
            if not self.obtain("hoarder", case, "--fresh", promise=None):
                words = ("hoarder", "submit", "--fresh")
                self.ask(*words, case=case, promise="quotas", refusal="storage quota")
                self.ask("hoarder", "remove", "--older-than", "0s")
                self.obtain("hoarder", case, "--fresh", promise="quotas")
            usage = self.usage("hoarder")
            self.note("quotas", usage["result_bytes"] <= QUOTA_BYTES, f"hoarder: {usage}")

    def pair(self):
        """Two ask for one job, and one of them thinks better of it."""
        case, promise = self.named("long")[-1], "one_cancels_for_one"
        while not self.stopping.wait(POLL_S):
            job = self.ask("stayer", "submit", case=case, promise=promise)["job"]
            self.ask("quitter", "submit", case=case, promise=promise, job=job)
            stage = self.ask("quitter", "cancel", job, promise=promise).get("stage")
            self.ask("stayer", "wait", job, promise=promise, stage="saved")
            self.ask("quitter", "status", job, promise=promise, stage=stage)
            for user in ("stayer", "quitter"):
                self.ask(user, "remove", job)

    def operator(self):
        while not self.stopping.wait(1):
            for machine in self.ask("admin", "machines").get("machines", ()):
                cores, memory = machine["used_cores"], machine["used_bytes"]
                whole = machine["capacity"]
                fits = cores <= whole["cores"] and memory <= whole["memory_bytes"]
                self.note("nothing_given_twice", fits, machine)

    def run(self, seed):
        def dice(name):
            return random.Random(f"{seed}{name}")

        with ThreadPoolExecutor(16) as pool:
            clients = [pool.submit(self.owner, user, dice(user)) for user in ("carol", "dan")]
            clients += [pool.submit(c, dice(c.__name__)) for c in (self.fleeting, self.hoarder)]
            clients += map(pool.submit, (self.host, self.leaver, self.capped, self.pair))
            for client in [*clients, pool.submit(self.operator)]:
                client.result()


def is_as_promised(event):
    if event["refusal"]:
        return event["exit"] not in (0, None) and event["refusal"] in event["message"]
    return event["exit"] == 0 and event["expected"].items() <= event["answer"].items()


def check(events):
    """For each promise, the number of pieces of evidence, and the violations."""
    found = defaultdict(list)
    for event in events:
        found[event.get("promise")].append(event)
    found.pop(None, None)
    return {p: (len(all), [e for e in all if not is_as_promised(e)]) for p, all in found.items()}
