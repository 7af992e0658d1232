"""A job that is compared with a run on one rank keeps its verdict and its bits through faults."""

from signal import SIGKILL

import numpy as np
import pytest
from faults import Cluster, place, strike
from harness import MODELS, ebbtide, finish, parsed, workers
from holds import hold, release
from test_security import request

import ebbtide as eb

STEPS = 20_000
MODEL = f"{MODELS}:rod_by_hand"


@pytest.fixture
def cluster(tmp_path):
    cluster = Cluster(tmp_path / "cluster", 3)
    yield cluster
    cluster.down()


def broken_job(cluster, inputs):
    """Loses its workers once in each sweep."""
    hold(forward=STEPS // 2, reverse=STEPS // 2)
    job = cluster.submit(inputs, MODEL, wrt="x")
    for sweep in ("forward", "reverse"):
        before = job.checkpointed(sweep)
        strike(workers(cluster.folder), SIGKILL)
        job.resumed(before)
    release()
    return job


def rod(desk, leak):
    return desk.save({"x": np.random.default_rng(0).random(48), "steps": STEPS, "leak": leak})


def test_a_right_model_gives_the_same_bits(cluster, desk):
    inputs = rod(desk, leak=0.0)
    unbroken = cluster.ask("gradient", MODEL, inputs, ranks=6, wrt="x", out=desk.folder / "a.npz")
    assert (unbroken["rank_check"], unbroken["steps"]) == ("compared with a run on 1 rank", STEPS)
    job = broken_job(cluster, inputs)
    assert job.checksum() == unbroken["checksum"]
    resumed = cluster.ask("result", job.id, out=desk.folder / "b.npz")
    assert (resumed["rank_check"], resumed["steps"]) == (unbroken["rank_check"], STEPS)


def test_a_mistake_in_the_first_step_is_remembered(cluster, desk):
    job = broken_job(cluster, rod(desk, leak=1e-4))
    for command in ("wait", "result"):
        out = {"out": desk.folder / "wrong.npz"} if command == "result" else {}
        done = ebbtide(command, job.id, cluster=cluster.folder, **out)
        assert done.returncode == 1 and "changes with the rank count" in done.stderr
    assert not (desk.folder / "wrong.npz").exists()
    status, answer = request(cluster.folder, "GET", f"/v1/jobs/{job.id}/result.npz")
    assert status >= 400 and "changes with the rank count" in answer


TIGHT = {"wrt": "x", "memory": "4MiB", "max_recompute": 6, "disk": 0}


def test_a_comparison_in_pooled_budgets_outlives_its_lead_in_the_reverse_sweep(cluster, desk):
    inputs = desk.save({"x": np.random.default_rng(0).random(60_000), "steps": 2000, "leak": 0.0})
    roomy = cluster.ask("gradient", MODEL, inputs, ranks=6, wrt="x", out=desk.folder / "a.npz")
    hold(reverse=500)
    job = cluster.submit(inputs, MODEL, **TIGHT)
    before = job.checkpointed("reverse")
    lead = before["nodes"][0]
    with cluster.without(cluster.nodes[lead], SIGKILL):
        job.resumed(before, without=lead)
        assert job.checksum() == roomy["checksum"]
    tight = cluster.ask("result", job.id, out=desk.folder / "b.npz")
    assert tight["rank_check"] == roomy["rank_check"] == "compared with a run on 1 rank"


def long_rod(desk, leak=0.0):
    return desk.save({"x": np.random.default_rng(0).random(60_000), "steps": 6000, "leak": leak})


@pytest.mark.parametrize("leak", [0.0, 1e-4])
def test_a_comparison_in_pooled_budgets_outlives_a_node_in_each_sweep(cluster, desk, leak):
    hold(forward=3000, reverse=3000)
    job = cluster.submit(inputs := long_rod(desk, leak), MODEL, **TIGHT)
    for sweep, seat in ("forward", 0), ("reverse", -1):
        before = job.checkpointed(sweep)
        lost = before["nodes"][seat]
        with cluster.without(cluster.nodes[lost], SIGKILL):
            job.resumed(before, without=lost)
    release()
    if leak:
        done = ebbtide("wait", job.id, cluster=cluster.folder)
        assert done.returncode == 1 and "on 6 ranks and" in done.stderr
        assert "on 1 rank" in done.stderr
    else:
        roomy = {"ranks": 6, "wrt": "x", "out": desk.folder / "a.npz", "fresh": True}
        tight = job.checksum(), cluster.ask("result", job.id, out=desk.folder / "b.npz")
        assert tight[1]["rank_check"] == "compared with a run on 1 rank"
        assert tight[0] == cluster.ask("gradient", MODEL, inputs, **roomy)["checksum"]


def test_a_compared_job_goes_on_with_any_budget(cluster, desk):
    hold(forward=3000)
    job = cluster.submit(
        inputs := long_rod(desk), MODEL, fresh=False, **TIGHT | {"memory": "32MiB"}
    )
    before = job.checkpointed("forward")
    for memory in "4MiB", "32MiB":
        cluster.ask("cancel", job.id)
        job = cluster.submit(inputs, MODEL, fresh=False, **TIGHT | {"memory": memory})
        after = job.until(lambda status: status["stage"] in ("forward", "reverse"), "it to go on")
        assert place(after["resumed_from"]) >= place(before["checkpoint"]) > (0, 0)
    job.checksum()
    result = cluster.ask("result", job.id, out=desk.folder / "a.npz")
    assert result["rank_check"] == "compared with a run on 1 rank"


def test_the_command_warns_of_a_comparison_that_fell_short(desk):
    def model(comm, inputs):
        own = inputs["x"][12 * comm.rank : 12 * (comm.rank + 2 // comm.size)]
        eb.check(own.sum() < 20, "there is no room")
        eb.add_misfit(own[:12])

    inputs, program = {"x": np.ones(24)}, desk.folder / "fit.program"
    eb.trace(model, inputs, ranks=2).save(program)
    where = {"out": desk.folder / "fit.npz", "dir": desk.folder / "jobs"}
    done = ebbtide("gradient", program, desk.save(inputs), wrt="x", **where)
    assert done.returncode == 0 and "warning: this result is not compared, since a" in done.stderr


def test_the_command_can_leave_the_comparison_out(desk):
    inputs = desk.save({"x": np.random.default_rng(0).random(48), "steps": 5, "leak": 0.1})
    assert "changes with the rank count" in desk.failure(inputs, MODEL, ranks=6, wrt="x")
    report = parsed(
        finish(desk.start("gradient", MODEL, inputs, ranks=6, wrt="x", no_compare=True))
    )
    assert report["rank_check"] == "not compared, since the comparison was turned off"
    refusal = desk.failure(inputs, MODEL, ranks=6, wrt="x", compare_forward=True)
    assert "the misfit changes with the rank count" in refusal
