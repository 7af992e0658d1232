"""Each rule passes a record that keeps its promise, and fails every doctored copy of it."""

import inspect

import pytest
import rules


def at(steps):
    return {"forward_steps": steps, "reversed_steps": 0}


RUNNING = {
    "stage": "Running",
    "recoveries": 0,
    "nodes": ["a", "b"],
    "progress": at(60),
    "checkpoint": at(50),
    "resumed_from": None,
    "note": None,
    "times": {"ended": None},
}
QUEUED = RUNNING | {"stage": "Queued", "nodes": []}
RESUMED = RUNNING | {"recoveries": 1, "nodes": ["a", "c"], "resumed_from": at(50)}
RESTARTED = RESUMED | {"resumed_from": None}
FAILED = RESUMED | {"stage": {"Failed": {}}, "note": "lack of memory", "times": {"ended": 1}}
SAVED = RUNNING | {"stage": "Saved", "progress": at(999), "times": {"ended": 1}}
OLD = {"job": "old", "checksum": "1", "reused": False}
NEW = {"job": "new", "checksum": "2", "reused": False}


def watch(*moments):
    return [status | {"asked": asked} for asked, status in moments]


def given_up_after(seconds):
    kept = {"before": RUNNING, "watch": watch((seconds + 0.9, RUNNING), (seconds + 1.1, QUEUED))}
    late = watch((seconds + 1.1, RUNNING), (seconds + 1.2, RESUMED))
    return kept, {"watch": late}, {"watch": watch((0, RUNNING))}


def fails_after(most):
    early, late = [RESUMED] * (most - 2) + [FAILED], [RESUMED] * most + [FAILED]
    return [{"statuses": statuses} for statuses in (late[1:], early, late, late[:most])]


def steps(every_s, count, place=at):
    moments = [(n * every_s, RUNNING | {"progress": place(n)}) for n in range(count)]
    return {"watch": watch(*moments, (count * every_s, SAVED))}


def attempt(resumed_from, ran_s):
    spent = ran_s and {"forward_s": ran_s, "reverse_s": 0}
    return {"began": 9, "resumed_from": resumed_from, "spent": spent}


UNDISTURBED = (
    {"before": RUNNING, "watch": watch((1, RUNNING), (3, RUNNING))},
    {"watch": watch((1, QUEUED), (3, RUNNING))},
    {"watch": watch((1, RUNNING), (3, RESUMED))},
)
# For each rule a true record, and then the changes that each make a lie of it.
RECORDS = {
    rules.a_short_pause_costs_nothing: UNDISTURBED,
    rules.a_false_alarm_is_not_repeated: UNDISTURBED,
    rules.a_closed_port_is_death_at_once: given_up_after(0),
    rules.a_spare_takes_over_in_2_s: given_up_after(2),
    rules.a_silent_node_is_left_in_4_s: given_up_after(4),
    rules.a_silent_worker_is_left_in_6_s: given_up_after(6),
    rules.a_job_goes_on_without_the_machine: (
        {"before": RUNNING, "after": RESUMED, "machine": "b"},
        {"machine": "a"},
        {"after": RESTARTED},
        {"after": FAILED},
    ),
    rules.the_20th_crash_fails_a_job: fails_after(20),
    rules.kills_from_outside_fail_no_job: ({"statuses": [RESUMED] * 21}, *fails_after(20)),
    rules.kills_for_lack_of_memory_fail_no_job: (
        {"statuses": [RESUMED] * 3},
        {"statuses": [RESUMED] * 2},
        *fails_after(3)[:3],
    ),
    rules.a_job_waits_and_keeps_its_checkpoint: (
        {"before": RUNNING, "watch": watch((80, QUEUED)), "after": RESUMED},
        {"watch": watch((1, QUEUED), (80, FAILED))},
        {"watch": watch((0.1, QUEUED), (80, RESUMED))},
        {"watch": watch((0.1, QUEUED), (40, RESTARTED), (80, QUEUED))},
        {"after": RESTARTED},
        {"after": FAILED},
    ),
    rules.full_disks_are_waited_out: (
        {"before": RUNNING, "watch": watch((80, QUEUED)), "after": RESUMED},
        {"watch": watch((80, FAILED))},
        {"watch": watch((80, QUEUED | {"checkpoint": None}))},
        {"after": RESTARTED},
    ),
    rules.a_checkpoint_is_kept_until_it_is_passed: (
        {
            "before": RUNNING,
            "after": RESTARTED | {"checkpoint": None, "note": "checkpoint is kept"},
        },
        {"after": RESTARTED | {"checkpoint": None}},
        {"after": FAILED},
    ),
    rules.one_full_disk_stops_no_job: (
        {"before": RUNNING, "after": RESUMED | {"checkpoint": at(70)}},
        {"after": RESUMED},
        {"after": FAILED | {"checkpoint": at(70)}},
    ),
    rules.only_full_disks_refuse_work: (
        {"code": 507, "answer": "the disk is full", "full": [0, 1, 2], "nodes": [0, 1, 2]},
        {"full": [0]},
        {"full": []},
        {"answer": "rustc failed"},
        {"code": 500},
    ),
    rules.a_minority_commits_nothing: ({"codes": [0, 503]}, {"codes": [503, 200]}, {"codes": []}),
    rules.ranks_run_on_without_controllers: (
        {"before": RUNNING, "after": RUNNING, "busy_before_s": 2, "busy_during_s": 1.5},
        {"busy_during_s": 0.02},
        {"after": RESUMED},
    ),
    rules.a_gone_controller_is_replaced: (
        {"counts": [(10, 4), (23, 5)], "wanted": 5},
        {"counts": [(20.5, 4), (29, 5)]},
        {"counts": [(23, 6)]},
        {"counts": [(10, 5)]},
    ),
    rules.a_lost_checkpoint_is_not_used: (
        {"before": RUNNING, "after": RESTARTED},
        {"after": RESUMED},
        {"after": FAILED | {"resumed_from": None}},
    ),
    rules.a_job_neither_stands_nor_crawls: (
        steps(10, 20),
        steps(10, 31),
        steps(61, 2),
        steps(10, 20, place=lambda n: at(n % 3)),
        {"watch": watch((0, RUNNING))},
    ),
    rules.an_upgrade_keeps_results: (
        {"before": {"a": "1", "b": "2"}, "after": {"a": "1", "b": "2"}},
        {"after": {"a": "1"}},
        {"after": {"a": "1", "b": "3"}},
        {"before": {}, "after": {}},
    ),
    rules.an_upgrade_keeps_accounts: (
        {"before": {"weight": 3}, "after": {"weight": 3}, "revoked": [401, 401]},
        {"after": {"weight": 1}},
        {"revoked": [401, 200]},
        {"revoked": []},
    ),
    rules.an_upgrade_starts_a_job_again: (
        {"attempts": [attempt(at(50), None), attempt(None, 30)], "upgraded": 5},
        {"attempts": [attempt(at(50), 30)]},
        {"attempts": [attempt(at(50), 3), attempt(None, 30)]},
        {"upgraded": 10},
    ),
    rules.an_upgrade_renames_all_jobs_or_none: (
        {"ids": [("a", "x"), ("b", "y")]},
        {"ids": [("a", "x"), ("b", "b")]},
        {"ids": [("a", "x"), ("b", "x")]},
        {"ids": [("a", "x"), ("b", None)]},
    ),
    rules.old_numerics_are_not_reused: (
        {"old": OLD, "again": NEW, "fresh": NEW | {"job": "fresh"}},
        {"again": OLD | {"reused": True}},
        {"again": NEW | {"job": "old"}},
        {"fresh": NEW | {"reused": True}},
    ),
    rules.gradients_agree_across_an_upgrade: (
        {"errors": {"misfit": 0, "gradient_x": 1e-15}},
        {"errors": {"misfit": 0, "gradient_x": 2e-11}},
        {"errors": {"gradient_x": float("nan")}},
        {"errors": {}},
    ),
    rules.a_newer_folder_is_left_alone: (
        {"exit": 1, "message": "of a newer version", "cause": "newer", "changed": []},
        {"exit": None},
        {"message": "panicked"},
        {"changed": ["raft.redb"]},
    ),
}
HELPERS = {"is_unbroken", "has_failed", "goes_on", "is_given_up", "gives_up_after"}


def test_every_rule_has_a_record():
    functions = inspect.getmembers(rules, inspect.isfunction)
    names = {name for name, function in functions if function.__module__ == rules.__name__}
    assert names - HELPERS == {rule.__name__ for rule in RECORDS}


@pytest.mark.parametrize("rule", RECORDS, ids=lambda rule: rule.__name__)
def test_a_rule_fails_a_doctored_record(rule):
    record, *lies = RECORDS[rule]
    assert rule(**record)
    assert lies
    for lie in lies:
        assert not rule(**record | lie), lie
