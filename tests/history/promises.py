"""Holds a history against what the manual promises.

    promises.py WORKLOAD HISTORY [FAULTS]

FAULTS has a JSON object on each line: its `kind`, the `nodes` that it hit by address, and its
`start` and `end` on the clients' clock. A disk that is lost or comes back old is a fault of the
kind `destroy`. A `power` cut, a `blackout` or a `stop` by SIGTERM keeps the disk, and a `pause`
or a `cut` of links the processes too. Other kinds, such as `drain` and `full disk`, stop no
machine. A `damaged cache` of kernels excuses nothing.

Each promise yields `None` for a piece of evidence that bears it out, and a sentence for one that
breaks it. One answer is held against another only if it was asked for after the other had come.
"""

import json
import sys
from collections import Counter, defaultdict
from itertools import takewhile
from pathlib import Path

RUNNING = ("forward", "reverse", "saving")
STRANGERS = ("guest", "forger")
STOPPING = ("destroy", "power", "blackout", "stop", "pause", "cut")
OUT_OF_REACH = "cannot use the cluster"
# How long a fault's effects may last: the slowest detection, a backoff and a restart.
SETTLE_S = 30
# A result gets its third copy "soon after" it is saved.
REPAIR_S = 10
# The wait for any job after the last fault, or after its submission.
PROGRESS_S = 300
# The slowest detection is that of a cut link, which may have to wait for an election.
NOTICE_S = 8 + 4
# A client gives a node 20 s to answer, and the next may have to wait for an election.
ANSWER_S = 20 + 4


def place(progress):
    return (progress["forward_steps"], progress["reversed_steps"]) if progress else (0, 0)


def describe(event):
    said = event["answer"] or event["message"]
    return f"{event['start']:.1f} {event['user']} {event['command']} {event['job']}: {said}"


def unless(kept, *events):
    return None if kept else "; then ".join(map(describe, events))


def option(case, name, default=None):
    words = case["options"]
    return float(words[words.index(name) + 1]) if name in words else default


class History:
    def __init__(self, cases, events, faults):
        self.cases, self.all_faults = cases, faults
        self.faults = [fault for fault in faults if fault["kind"] != "damaged cache"]
        self.events = sorted(events, key=lambda event: event["start"])
        self.owned = [event for event in self.events if event["user"] not in STRANGERS]
        self.jobs, self.case_names = defaultdict(list), defaultdict(set)
        for event in self.owned:
            if event["job"]:
                self.jobs[event["job"]].append(event)
                self.case_names[event["job"]] |= {event["case"]} - {None}

    def case(self, event):
        return self.cases[event["case"] or min(self.case_names[event["job"]])]

    def statuses(self, job):
        return [event for event in self.jobs[job] if "stage" in (event["answer"] or {})]

    def successions(self):
        """Each status of a job, after the last one that came before it was asked for."""
        for job in self.jobs:
            statuses = self.statuses(job)
            for index, later in enumerate(statuses):
                before = (statuses[i] for i in reversed(range(index)))
                if earlier := next((e for e in before if e["end"] < later["start"]), None):
                    yield earlier, later

    def resubmitted(self, earlier, later):
        """Submitting a cancelled or failed job brings it back under the same id."""
        names = self.case_names[later["job"]]
        return any(
            event["case"] in names and event["start"] < later["end"]
            for event in self.owned
            if event["end"] > earlier["start"]
        )

    def faults_during(self, start, end):
        return [f for f in self.faults if f["start"] < end and start < f["end"] + SETTLE_S]

    def most_hit_at_once(self, start, end):
        """The most machines that were stopped, or could not write, at one moment."""
        faults = self.faults_during(start, end)
        faults = [fault for fault in faults if fault["kind"] in (*STOPPING, "full disk")]
        at = [[f for f in faults if f["start"] <= g["start"] <= f["end"]] for g in faults]
        return max((len({node for f in both for node in f["nodes"]}) for both in at), default=0)

    def two_disks_lost(self, start, end):
        lost = [f for f in self.faults if f["kind"] == "destroy" and start < f["start"] < end]
        return any(len(fault["nodes"]) > 1 for fault in lost)

    def refused_for_room(self, event):
        """Whether it is refused by name, for a job that met a time when every disk was full."""
        said = event["message"] + ((event["answer"] or {}).get("note") or "")
        if "the disk is full" not in said:
            return False
        if event["command"] in ("gradient", "wait", "submit") and event["exit"] != 2:
            return False
        lists = [e["answer"] for e in self.owned if e["command"] == "machines" and e["answer"]]
        everyone = {machine["address"] for answer in lists for machine in answer["machines"]}
        asked = self.jobs.get(event["job"], [event])[0]["start"]
        full = [f for f in self.faults if f["kind"] == "full disk" and everyone <= set(f["nodes"])]
        return any(asked < fault["end"] and fault["start"] < event["end"] for fault in full)

    def unbroken(self):
        """The result of each job that had no recovery, and the kinds of fault in its time."""
        for events in self.jobs.values():
            results = [event for event in events if "offline_steps" in (event["answer"] or {})]
            if results and not results[0]["answer"]["recoveries"]:
                faults = self.faults_during(events[0]["start"], results[0]["end"])
                yield results[0], {fault["kind"] for fault in faults}

    def hits(self):
        """For each fault, the last status of every job that was running on its machines."""
        for fault in self.all_faults:
            found = []
            for job in self.jobs:
                recent = [e for e in self.statuses(job) if 0 < fault["start"] - e["end"] < 2]
                status = recent[-1]["answer"] if recent else {"stage": None}
                if status["stage"] in RUNNING and set(status["nodes"]) & set(fault["nodes"]):
                    found.append(recent[-1])
            yield fault, found

    def leader_at(self, moment):
        lists = [e for e in self.owned if e["command"] == "machines" and e["end"] < moment]
        machines = (lists[-1]["answer"] or {}).get("machines", []) if lists else []
        return next((machine["address"] for machine in machines if machine["leader"]), None)


def same_bits(history):
    """Every checksum and every file is that of an unbroken run of the same inputs."""
    for event in history.owned:
        answer = event["answer"] or {}
        if "checksum" in answer:
            yield unless(answer["checksum"] == history.case(event).get("checksum"), event)
        if event["command"] in ("gradient", "result"):
            whole = history.case(event).get("file", "none") if event["exit"] == 0 else None
            yield unless(event["file"] == whole, event)


def nothing_stale(history):
    """Changed inputs are another job, which starts from nothing. `--fresh` computes again."""
    saved_at = {}
    for job, events in history.jobs.items():
        yield unless(len(history.case_names[job]) == 1, *events[:1])
        saved_at[job] = min((e["end"] for e in events if says_saved(e)), default=float("inf"))
        first = [e for e in history.statuses(job) if e["answer"]["recoveries"] == 0]
        yield from (unless(e["answer"]["resumed_from"] is None, e) for e in first[-1:])
    for event in history.owned:
        if event["fresh"] and event["job"]:
            yield unless(event["start"] < saved_at[event["job"]], event)


def one_run_for_duplicates(history):
    """A job that is asked for again while it is unfinished keeps its id."""
    for event in history.owned:
        for job, names in history.case_names.items() if event["case"] and event["job"] else ():
            if names == {event["case"]} and event["fresh"]:
                live = [e for e in history.statuses(job) if e["answer"]["stage"] in RUNNING]
                if live and live[0]["end"] < event["start"] and event["end"] < live[-1]["start"]:
                    yield unless(job == event["job"], live[0], event)


def says_saved(event):
    answer = event["answer"] or {}
    return "checksum" in answer or answer.get("stage") == "saved"


def saved_stays_saved(history):
    """A result outlives one machine at once and two after repair, and ends with three copies."""
    for events in history.jobs.values():
        if not (saved := [event for event in events if says_saved(event)]):
            continue
        first = min(saved, key=lambda event: event["end"])
        if history.two_disks_lost(first["start"], first["end"] + REPAIR_S):
            continue
        for event in events:
            if event["start"] > first["end"] and not event["case"]:
                yield unless(says_saved(event) or OUT_OF_REACH in event["message"], first, event)
        last = [event for event in events if event["command"] == "verify"][-1:] or [first]
        yield unless((last[0]["answer"] or {}).get("copies", 0) >= 3, *last)


def jobs_are_not_forgotten(history):
    """Once its submission is acknowledged, a job is known to its owner."""
    for events in history.jobs.values():
        for event in events[1:]:
            yield unless("there is no job" not in event["message"], event)


def resumes_from_newest_checkpoint(history):
    """Checkpoints have two copies, so only two disks lost at once can excuse an older one."""
    for job in history.jobs:
        statuses = history.statuses(job)
        begun = set()
        # A `wait` is asked for early, and tells of the last recovery.
        for later in sorted(statuses, key=lambda event: event["end"]):
            now = later["answer"]
            if now["stage"] not in (*RUNNING, "saved") or now["recoveries"] in begun:
                continue
            begun.add(now["recoveries"])
            before = [e for e in statuses if e["end"] < later["start"]]
            before = [e for e in before if e["answer"]["recoveries"] < now["recoveries"]]
            ran = [e for e in before if e["answer"]["stage"] in RUNNING][-1:]
            if not ran or "error" in history.case(later):
                continue
            newest = max(
                (e for e in before if e["start"] >= ran[0]["start"]),
                key=lambda e: place(e["answer"]["checkpoint"]),
            )
            if place(now["resumed_from"]) >= place(newest["answer"]["checkpoint"]):
                yield None
            elif not history.two_disks_lost(ran[0]["start"] - SETTLE_S, later["end"]):
                yield unless(False, newest, later)


def stopping_loses_no_work(history):
    """A job whose node gets SIGTERM takes a checkpoint before it moves."""
    for fault, found in history.hits():
        for before in found if fault["kind"] == "stop" else ():
            was, since = before["answer"], history.statuses(before["job"])
            since = [e for e in since if e["answer"]["recoveries"] > was["recoveries"]]
            for later in [e for e in since if e["answer"]["stage"] in (*RUNNING, "saved")][:1]:
                yield unless(place(later["answer"]["resumed_from"]) >= place(was), before, later)


def controllers_are_replaced(history):
    """There are never two leaders, and in the end as many controllers are up as at first."""
    lists = [e for e in history.owned if e["command"] == "machines" and e["answer"]]

    def count(event, role):
        return sum(machine[role] and machine["up"] for machine in event["answer"]["machines"])

    yield from (unless(count(event, "leader") <= 1, event) for event in lists)
    if not history.faults_during(lists[-1]["start"], lists[-1]["end"]):
        yield unless(count(lists[-1], "controller") == count(lists[0], "controller"), lists[-1])


def ends_are_final(history):
    """A job that has failed or was cancelled stays so. Only its owner cancels it."""
    for earlier, later in history.successions():
        was, now = earlier["answer"], later["answer"]
        if was["stage"] in ("failed", "cancelled") and not history.resubmitted(earlier, later):
            kept = all(was[key] == now[key] for key in ("stage", "recoveries", "note"))
            yield unless(kept, earlier, later)
    for job, events in history.jobs.items():
        asked = min((e["start"] for e in events if e["command"] == "cancel"), default=float("inf"))
        for event in history.statuses(job):
            stage = event["answer"]["stage"]
            if event["command"] == "cancel":
                yield unless(stage in ("cancelled", "saved", "failed"), event)
            if stage == "cancelled":
                yield unless(asked < event["end"], event)


def only_models_fail(history):
    """A model's error or a refusal ends the job at once, and nothing else ends one."""
    for event in history.owned:
        if not (event["case"] or event["job"]) or history.refused_for_room(event):
            continue
        case, answer = history.case(event), event["answer"] or {}
        error, note = case.get("error"), answer.get("note") or ""
        if answer.get("stage") == "failed":
            yield unless(error and error in note, event)
        elif error and "stage" in answer:
            yield unless(error not in note and answer["stage"] != "saved", event)
        waited = event["command"] in ("gradient", "wait") and OUT_OF_REACH not in event["message"]
        if waited and error:
            yield unless(event["exit"] == case["exit"] and error in event["message"], event)
        elif waited or event["command"] == "submit":
            yield unless(event["exit"] == 0 or OUT_OF_REACH in event["message"], event)


def no_recovery_without_a_fault(history):
    """Load alone is not taken for a failure, nor is a fault of one machine of another job."""
    for earlier, later in history.successions():
        was, now = earlier["answer"], later["answer"]
        faults = history.faults_during(earlier["start"], later["end"])
        # A job that lacks machines may move to more at any time.
        if len(was["nodes"]) == option(history.case(later), "--machines"):
            faults = [f for f in faults if len(f["nodes"]) > 1 or f["nodes"][0] in was["nodes"]]
        if was["stage"] in RUNNING and not faults:
            # A recovery is counted only when the job has left the queue again.
            unbroken = now["recoveries"] == was["recoveries"] and now["stage"] != "queued"
            yield unless(unbroken, earlier, later)


def losses_are_noticed(history):
    """A job does not go on waiting for one machine that is dead, silent or cut off."""
    for fault, found in history.hits():
        deadline = fault["start"] + NOTICE_S
        silent = fault["kind"] in ("pause", "cut") and fault["end"] > deadline
        lost = silent or fault["kind"] in ("power", "destroy")
        meanwhile = [
            f for f in history.faults if f["start"] < deadline and fault["start"] < f["end"]
        ]
        if lost and len({node for f in meanwhile for node in f["nodes"]}) == 1:
            for before in found:
                epoch = before["answer"]["recoveries"]
                since = [e for e in history.statuses(before["job"]) if e["start"] > before["end"]]
                # Only until it stops: a job that is submitted again counts its epochs anew.
                since = takewhile(lambda e: e["answer"]["stage"] in RUNNING, since)
                late = [e for e in since if e["start"] > deadline]
                yield unless(
                    all(e["answer"]["recoveries"] > epoch for e in late), before, *late[:1]
                )


def available(history):
    """Unless several machines are stopped at once, requests are answered, and small ones soon."""
    for event in history.owned:
        if history.most_hit_at_once(event["start"], event["end"]) <= 1:
            yield unless(event["exit"] is not None and OUT_OF_REACH not in event["message"], event)
            if event["command"] in ("status", "machines"):
                yield unless(event["end"] - event["start"] < ANSWER_S, event)


def progress(history):
    """Every job ends once the faults stop."""
    calm = max((fault["end"] for fault in history.faults), default=0)
    for job, events in history.jobs.items():
        last = (history.statuses(job) or events)[-1]
        ended = (last["answer"] or {}).get("stage") in ("saved", "failed", "cancelled")
        asked = max(calm, *(event["start"] for event in events if event["case"]))
        live = [e for e in history.statuses(job) if e["answer"]["stage"] in (*RUNNING, "queued")]
        yield unless(ended and all(e["start"] < asked + PROGRESS_S for e in live), last)


def within_budget(history):
    """No rank holds more than its budget."""
    for event in history.owned:
        if "peak_rank_bytes" in (answer := event["answer"] or {}):
            yield unless(0 < answer["peak_rank_bytes"] <= history.case(event)["budget"], event)


def repeats_as_planned(history):
    """Unbroken, a job repeats no more than it may, and from kept payloads if its plan has them."""
    for event, kinds in history.unbroken():
        if kinds & {"slow disk", "full disk"}:
            continue
        case, answer = history.case(event), event["answer"]
        most = option(case, "--max-recompute", 2) * answer["steps"]
        yield unless(answer["offline_steps"] <= answer["recomputed_steps"] <= most, event)
        if case.get("offline") and answer["machines"] > 1:
            yield unless(answer["offline_steps"], event)


def placed_as_asked(history):
    """A job has at most the machines that it asked for, each once, and with no fault all."""
    for job in history.jobs:
        for event in history.statuses(job):
            case, nodes = history.case(event), event["answer"]["nodes"]
            most = option(case, "--machines", case["ranks"])
            yield unless(len(set(nodes)) == len(nodes) <= most, event)
    for event, kinds in history.unbroken():
        if not kinds and (asked := option(history.case(event), "--machines")):
            yield unless(event["answer"]["machines"] == asked, event)


def private(history):
    """Another user, or a borrowed token, sees and changes nothing."""
    for event in history.events:
        if event["user"] in STRANGERS:
            nothing = event["answer"] in (None, {"jobs": []}) and event["file"] is None
            yield unless(nothing and (event["exit"] != 0 or not event["job"]), event)


PROMISES = [
    same_bits,
    nothing_stale,
    one_run_for_duplicates,
    saved_stays_saved,
    jobs_are_not_forgotten,
    resumes_from_newest_checkpoint,
    stopping_loses_no_work,
    controllers_are_replaced,
    ends_are_final,
    only_models_fail,
    no_recovery_without_a_fault,
    losses_are_noticed,
    available,
    progress,
    within_budget,
    repeats_as_planned,
    placed_as_asked,
    private,
]


def check(history):
    """For each promise, the number of pieces of evidence, and the violations."""
    verdicts = {promise.__name__: list(promise(history)) for promise in PROMISES}
    return {name: (len(all), list(filter(None, all))) for name, all in verdicts.items()}


def read_lines(file):
    return [json.loads(line) for line in Path(file).read_text().splitlines()]


def read(workload, events, faults=None):
    cases = json.loads(Path(workload).read_text())
    return History(cases, read_lines(events), read_lines(faults) if faults else [])


def report(verdicts):
    """Tells whether any promise was broken."""
    for name, (evidence, violations) in verdicts.items():
        print(f"{name}: {len(violations)} violations in {evidence} checks")
        print("".join(f"    {violation}\n" for violation in violations[:5]), end="")
    return any(violations for _, violations in verdicts.values())


def tell(history):
    print(f"{len(history.events)} requests, {len(history.jobs)} jobs")
    for fault, found in history.hits():
        leader = ", the leader too" * (history.leader_at(fault["start"]) in fault["nodes"])
        jobs = [f"{history.case(e)['family']} ({e['answer']['stage']})" for e in found]
        hit = ", ".join(jobs) or "no running job"
        print(f"{fault['start']:.0f} {fault['kind']} of {len(fault['nodes'])}{leader}: {hit}")
    ends = [(history.case(e[0]), history.statuses(job)[-1:]) for job, e in history.jobs.items()]
    print(Counter(f"{case['family']} {e['answer']['stage']}" for case, last in ends for e in last))
    return report(check(history))


if __name__ == "__main__":
    sys.exit(tell(read(*sys.argv[1:])))
