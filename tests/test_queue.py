"""A cluster that several users share, through the commands that they and the operator type."""

import json
import subprocess
import sys
from contextlib import contextmanager
from pathlib import Path

import pytest
from cases import FRUGAL, coastal, endless
from harness import ask, ebbtide, eventually
from test_security import request

import ebbtide as eb


@pytest.fixture
def grant(cluster, tmp_path):
    def grant(user, name=None):
        file = tmp_path / f"{name or user}.json"
        assert ebbtide("grant", user, cluster=cluster, out=file).returncode == 0
        return file

    return grant


def refusal(*arguments, status=1, **options):
    done = ebbtide(*arguments, **options)
    assert done.returncode == status, done.stderr
    return done.stderr


def saved(file, seed, ranks=2):
    job = eb.submit("coastal", coastal(seed=seed), ranks=ranks, cluster=file)
    job.wait(progress=False)
    return job.id


def usage(file):
    (own,) = ask("users", cluster=file)["users"].values()
    return own


def result_folders(cluster):
    return {path.name for path in cluster.glob("node*/store/*-ffffffffffffffff")}


def test_jobs_are_shared_only_as_their_owner_says(grant, desk):
    ada, bob = grant("ada"), grant("bob")
    job = saved(ada, 20)
    running = eb.submit("coastal", endless(), ranks=1, cluster=ada, **FRUGAL).id
    assert "no job" in refusal("result", job, out=desk.out, cluster=bob)
    ask("share", "bob", cluster=ada)
    assert ask("result", job, out=desk.out, cluster=bob)["job"] == job
    assert "only its owners" in refusal("remove", job, cluster=bob)
    assert "not cancel" in refusal("cancel", running, cluster=bob)
    ask("share", "bob", cancel=True, cluster=ada)
    assert ask("cancel", running, cluster=bob)["stage"] == "cancelled"
    ask("share", "bob", undo=True, cluster=ada)
    assert ask("status", cluster=bob)["jobs"] == []


def test_a_duplicate_shares_the_run_until_both_have_cancelled(cluster, grant):
    users = [grant("cy"), grant("di")]
    first, second = (eb.submit("coastal", endless(), ranks=2, cluster=u, **FRUGAL) for u in users)
    assert first.id == second.id
    assert first.cancel().stage == "cancelled"
    assert second.status().stage != "cancelled"
    second.cancel()
    assert ask("status", first.id, cluster=cluster)["stage"] == "cancelled"


@pytest.mark.parametrize("is_filed", [False, True])
def test_anothers_fresh_run_leaves_an_owner_her_own_result(cluster, grant, is_filed):
    name, seed = f"ida{is_filed:d}", 26 + is_filed
    ida, jo = grant(name), grant("jo")
    job = saved(ida, seed)
    ask("limit", name, storage=f"{usage(ida)['result_bytes']}B", cluster=cluster)
    if is_filed:
        ask("limit", listed=0, cluster=cluster)
        eventually(lambda: not ask("status", cluster=ida)["jobs"], "the receipt to be filed")
        ask("limit", listed=8192, cluster=cluster)
    other = eb.submit("coastal", coastal(seed=seed), ranks=2, cluster=jo, fresh=True)
    other.wait(progress=False)
    assert other.id != job
    assert [saved(user, seed) for user in (ida, jo, ida)] == [job, other.id, job]
    ask("remove", job, cluster=ida)
    assert saved(jo, seed) == other.id


@contextmanager
def all_drained(cluster):
    def drain(undo):
        for machine in ask("machines", cluster=cluster)["machines"]:
            change = json.dumps({"Drain": {"address": machine["address"], "undo": undo}})
            assert request(cluster, "POST", "/v1/changes", change)[0] == 200

    drain(undo=False)
    try:
        yield
    finally:
        drain(undo=True)


def test_a_cancelled_fresh_run_does_not_hide_a_filed_result(cluster, grant):
    kim = grant("kim")
    job = saved(kim, 28, ranks=4)
    # No machine takes it, so it is still queued when it is cancelled.
    with all_drained(cluster):
        fresh = eb.submit("coastal", coastal(seed=28), ranks=4, cluster=kim, fresh=True)
        assert fresh.cancel().stage == "cancelled"
    ask("limit", listed=0, cluster=cluster)
    eventually(lambda: len(ask("status", cluster=kim)["jobs"]) == 1, "the receipt to be filed")
    ask("limit", listed=8192, cluster=cluster)
    assert saved(kim, 28, ranks=4) == job


def test_only_the_operator_sets_limits_and_they_refuse_by_name(cluster, grant, desk):
    eve, inputs = grant("eve"), desk.save(coastal(seed=21))
    for command in (["limit", "eve", "--weight", 9], ["revoke", "ada"], ["drain", "a:1"]):
        assert "only the operator" in refusal(*command, cluster=eve)
    assert "can be 0" in refusal("limit", "eve", weight=0, cluster=cluster)
    ask("limit", "eve", jobs=0, cluster=cluster)
    submit = ("submit", "coastal", inputs, "--ranks", 2)
    assert "eve has 0 unfinished jobs" in refusal(*submit, cluster=eve, status=2)
    ask("limit", "eve", reset=True, storage="10kB", cluster=cluster)
    assert "eve would pass a storage quota" in refusal(*submit, cluster=eve, status=2)
    ask("limit", "eve", storage="none", cluster=cluster)
    saved(eve, 21)
    assert usage(eve)["results"] == 1


def test_a_revoked_token_is_void_and_a_new_one_is_not(cluster, grant):
    old = grant("fay")
    job = saved(old, 22)
    ask("revoke", "fay", cluster=cluster)
    eventually(lambda: "revoked" in ebbtide("status", cluster=old).stderr, "the revocation")
    assert ask("status", job, cluster=grant("fay", "new"))["stage"] == "saved"
    keys = json.loads(old.read_text())
    user, granted, rest = keys["token"].split(":", 2)
    old.write_text(json.dumps(keys | {"token": f"{user}:{granted}0:{rest}"}))
    assert "not of this cluster" in refusal("status", cluster=old)
    ask("revoke", "admin", cluster=cluster)
    assert ask("machines", cluster=cluster)


def test_filed_results_are_found_and_go_only_when_told(cluster, grant):
    gus, hal, before = grant("gus"), grant("hal"), result_folders(cluster)
    ask("limit", listed=0, cluster=cluster)
    try:
        jobs = [saved(gus, seed) for seed in (23, 24, 25)]
        ours = result_folders(cluster) - before
        eventually(lambda: not ask("status", cluster=gus)["jobs"], "the receipts to be filed")
        assert eb.gradient("coastal", coastal(seed=23), ranks=2, cluster=hal).stats.reused
        eb.Job(jobs[1], cluster=gus).remove()
        assert "no job" in refusal("status", jobs[1], cluster=gus)
        assert ask("verify", jobs[2], cluster=gus)["copies"] >= 2
        ask("remove", older_than="1day", cluster=gus)
        assert usage(gus)["results"] == 2
        ask("limit", "gus", retention="1s", cluster=cluster)
        eventually(lambda: len(result_folders(cluster) & ours) == 1, "the retention")
        assert usage(gus)["result_bytes"] == 0
        assert ask("verify", jobs[0], cluster=hal)["copies"] == 3
        eventually(lambda: not ask("status", cluster=hal)["jobs"], "the receipt to be filed again")
        ask("remove", older_than="0s", cluster=hal)
        assert usage(hal)["result_bytes"] == 0
        eventually(lambda: not result_folders(cluster) & ours, "the removal")
    finally:
        ask("limit", listed=8192, cluster=cluster)


def test_a_job_leaves_a_drained_machine_and_uses_an_added_one(tmp_path):
    try:
        ask("up", nodes=3, threads=3, dir=tmp_path)
        job = eb.submit("coastal", endless(), ranks=3, cluster=tmp_path, **FRUGAL)
        eventually(lambda: job.status().forward_steps, "the job to run")
        added = ask("up", nodes=4, threads=4, dir=tmp_path)["nodes"][3]["address"]
        lead = job.status().nodes[0]
        machine = ask("drain", lead, cluster=tmp_path)["machine"]
        assert (machine["drain"], machine["controller"]) == ("Drained", False)
        nodes = eventually(lambda: job.status().nodes, "the job to go on")
        assert (lead in nodes, added in nodes) == (False, True)
        assert job.status().resumed_from
        assert ask("drain", lead, undo=True, cluster=tmp_path)["machine"]["drain"] is None
        assert "no machine" in refusal("drain", "nowhere:1", cluster=tmp_path)
        job.cancel()
    finally:
        ebbtide("down", dir=tmp_path)


def test_the_load_generator_gets_every_answer(cluster):
    options = ["--users", "40", "--burst", "2", "--seconds", "2", "--steps", "10", "--tile", "4"]
    command = [sys.executable, "-m", "bench.service.load", "--cluster", cluster, *options]
    done = subprocess.run(command, cwd=Path(__file__).parents[1], capture_output=True, text=True)
    assert done.returncode == 0, done.stdout + done.stderr
