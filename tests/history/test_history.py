"""A short history of a local cluster keeps every promise, and a doctored one does not."""

import copy
import json
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from itertools import takewhile
from math import inf

import promises
from clients import Load, record_references
from faults import Cluster, lasting
from harness import EXECUTABLE, alive, eventually
from promises import PROMISES, RUNNING, History, check, read_lines
from workload import COMPLAINT, MIB, Workload


def record(folder):
    workload = Workload(folder)
    slowly = "--max-recompute 6 --machines 3 --threads 1 --delays 1"
    workload.add("slow", "coastal", lasting(), 6, 2 * MIB, slowly, "duplicate")
    workload.add_small_jobs("--machines 1", doomed_steps=100)
    file, events, faults = workload.save(), folder / "history.jsonl", []
    cluster = Cluster(folder / "cluster", 4)

    def checkpointed(recoveries):
        def look():
            lines = events.read_text().split("\n")[:-1]
            # No status comes during an election, and an older one does not show that a job runs.
            latest = takewhile(lambda e: e["end"] > time.time() - 1, map(json.loads, lines[::-1]))
            answers = (event["answer"] or {} for event in latest)
            status = next((a for a in answers if len(a.get("nodes", ())) == 3), None)
            ready = status and status["checkpoint"] and status["recoveries"] >= recoveries
            return ready and status["stage"] in RUNNING and status

        return eventually(look, "a checkpoint")

    def inflict(kind, addresses, hurt):
        fault = {"kind": kind, "nodes": addresses, "start": time.time()}
        for address in addresses:
            hurt(cluster.nodes[address])
        cluster.up()
        faults.append(fault | {"end": time.time()})

    def stop(node):
        node.process.terminate()
        eventually(lambda: not alive(node.process), "the node to stop")

    def pause(node):
        # The silence of the controllers' leader counts only from the next election.
        seconds = 12 if node is cluster.leader() else 6
        with cluster.without(node, signal.SIGSTOP):
            time.sleep(seconds)

    try:
        record_references(EXECUTABLE, file, ["--cluster", cluster.folder])
        load = Load(EXECUTABLE, file, cluster.folder / "cluster.json", events)
        with ThreadPoolExecutor() as beside:
            loaded = beside.submit(load.run, seed=0)
            try:
                inflict("stop", checkpointed(0)["nodes"][-1:], stop)
                inflict("pause", checkpointed(1)["nodes"][:1], pause)
                checkpointed(2)
                inflict("blackout", list(cluster.nodes), lambda node: node.kill())
                inflict("destroy", checkpointed(3)["nodes"][:1], lambda node: node.destroy())
            finally:
                load.stop()
            loaded.result()
    finally:
        cluster.down()
    return json.loads(file.read_text()), read_lines(events), faults


def answered(key, value=None):
    def test(event):
        found = (event["answer"] or {}).get(key)
        return found if value is None else found == value

    return test


def resumed(event):
    return answered("resumed_from")(event)


def failed(event):
    return event["command"] == "status" and answered("stage", "failed")(event)


def sent(command, user="ada", exit=0):
    return lambda event: (event["command"], event["user"], event["exit"]) == (command, user, exit)


LEADER = {"address": "a", "up": True, "controller": True, "leader": True}
# A promise; which events to doctor, and how many from the end; their new answers or fields.
LIES = [
    ("same_bits", sent("verify"), 1, {"checksum": "0" * 64}),
    ("same_bits", sent("result"), 1, {"file": "0" * 64}),
    ("same_bits", sent("result", exit=1), 1, {"file": "half a result"}),
    ("nothing_stale", resumed, 0, {"recoveries": 0}),
    ("nothing_stale", sent("gradient", "bob"), 1, {"case": "tiny0"}),
    ("one_run_for_duplicates", sent("submit"), 0, {"job": "0" * 16}),
    ("saved_stays_saved", sent("result"), 1, {"answer": None, "message": "it is damaged"}),
    ("saved_stays_saved", sent("verify"), 1, {"copies": 2}),
    ("jobs_are_not_forgotten", sent("status"), 1, {"answer": None, "message": "there is no job"}),
    ("resumes_from_newest_checkpoint", resumed, 0, {"resumed_from": None}),
    ("stopping_loses_no_work", resumed, 0, {"resumed_from": None}),
    ("controllers_are_replaced", sent("machines", "admin"), 1, {"machines": [LEADER, LEADER]}),
    ("ends_are_final", failed, 1, {"stage": "forward"}),
    ("ends_are_final", failed, 1, {"stage": "cancelled"}),
    ("only_models_fail", failed, 1, {"stage": "queued", "note": COMPLAINT}),
    ("only_models_fail", answered("stage", "forward"), 1, {"stage": "failed"}),
    (
        "losses_are_noticed",
        answered("stage"),
        0,
        {"start": inf, "stage": "forward", "recoveries": 0},
    ),
    ("available", sent("machines", "admin"), 0, {"message": "cannot use the cluster"}),
    ("progress", answered("stage", "saved"), 0, {"stage": "queued"}),
    ("within_budget", sent("result"), 1, {"peak_rank_bytes": 9 * MIB}),
    ("repeats_as_planned", answered("peak_rank_bytes"), 0, {"recomputed_steps": 10**6}),
    ("placed_as_asked", answered("stage", "forward"), 1, {"nodes": ["a", "b", "c", "d"]}),
    ("private", lambda event: event["user"] == "guest", 1, {"exit": 0, "job": "0", "answer": None}),
]


def check_that_few_refusals_are_excused(cases, events):
    event = next(filter(sent("gradient", "bob"), events))
    listing = next(filter(sent("machines", "admin"), events))
    nodes = [machine["address"] for machine in listing["answer"]["machines"]]
    full = {"kind": "full disk", "nodes": nodes, "start": event["start"], "end": event["end"]}

    def is_excused(fault, exit=2, message="the disk is full"):
        refusal = event | {"exit": exit, "message": message, "answer": None, "job": None}
        return not any(promises.only_models_fail(History(cases, [listing, refusal], [fault])))

    assert is_excused(full)
    assert not is_excused(full, exit=1) and not is_excused(full, message="rustc failed")
    assert not is_excused(full | {"nodes": nodes[1:]})
    assert not is_excused(full | {"start": 0, "end": event["start"] - 1})


def test_a_history_keeps_the_promises_and_no_lie_passes(tmp_path):
    cases, events, faults = record(tmp_path)
    history = History(cases, events, faults)
    for fault, found in history.hits():
        assert found, f"{fault} hit no running job"
    for name, (evidence, violations) in check(history).items():
        assert violations == [], name
        assert evidence > 0, name

    def violations(name, events, faults):
        return any(getattr(promises, name)(History(cases, events, faults)))

    assert violations("no_recovery_without_a_fault", events, [])
    check_that_few_refusals_are_excused(cases, events)
    assert len({lie[0] for lie in LIES}) + 1 == len(PROMISES)
    for name, chosen, count, changes in LIES:
        doctored = copy.deepcopy(events)
        for event in list(filter(chosen, doctored))[-count:]:
            for key, value in changes.items():
                (event if key in event else event["answer"])[key] = value
        assert violations(name, doctored, faults), (name, changes)
