"""Jobs whose ranks run as blocks, through the installed command."""

from signal import SIGKILL, SIGSTOP

import numpy as np
import pytest
from cases import CASES, coastal, endless, expected
from faults import Cluster, Job, strike
from harness import (
    GRADIENTS,
    ask,
    ebbtide,
    eventually,
    in_bytes,
    relative_error,
    sizes,
    workers,
)
from holds import hold
from test_resident_memory import peak

# With one thread and few snapshots, each sweep is long enough for several checkpoints.
LASTING = {"ranks": 6, "memory": "3MiB", "max_recompute": 6, "threads": 1}


@pytest.fixture(scope="module")
def lasting(shared_desk):
    return shared_desk.save(coastal(nx=64, ny=48, steps=150_000, gauges=4, observe_every=50))


@pytest.fixture
def own_cluster(tmp_path):
    yield Cluster(tmp_path / "cluster", 3)
    ebbtide("down", dir=tmp_path / "cluster")


@pytest.mark.parametrize("name", ["unequal tiles", "all-land tiles", "own dx and dt"])
def test_a_block_gives_the_serial_models_answer(desk, name):
    inputs = desk.save(CASES[name]())
    run = desk.gradient(inputs, ranks=4)
    for array in ("misfit", "volume", *GRADIENTS):
        assert relative_error(run.arrays[array], expected(name)[array]) < 1e-11, array
    plain = desk.forward(inputs, ranks=4)
    assert plain.bits() == {name: run.bits()[name] for name in ("misfit", "volume")}


def test_no_bit_depends_on_the_ranks_the_threads_the_budget_or_the_kernels(desk):
    inputs = desk.save(CASES["large tiles"]() | {"final_fields": True, "gauge_series": True})
    first, *others = (
        desk.gradient(inputs, **options)
        for options in (
            {"ranks": 1},
            {"ranks": 7, "threads": 3},
            {"ranks": 64, "memory": "500KiB", "max_recompute": 9},
            {"ranks": 7, "interpret": True},
        )
    )
    assert others[1].report["recomputed_steps"] > 45
    for run in others:
        assert (run.checksum, run.bits()) == (first.checksum, first.bits())
    plain = desk.gradient(inputs, ranks=7, plain_ranks=True)
    assert plain.report["kinks"] == first.report["kinks"]
    for name, array in plain.arrays.items():
        assert np.array_equal(np.isnan(array), np.isnan(first.arrays[name])), name
        assert relative_error(np.nan_to_num(first.arrays[name]), np.nan_to_num(array)) < 1e-11


def test_a_plan_and_a_refusal_speak_of_one_ranks_share(desk):
    inputs, job = desk.save(CASES["large tiles"]()), {"ranks": 9}
    given, least, _ = sizes(desk.failure(inputs, status=2, memory="1KiB", **job))[:3]
    assert in_bytes(given) == 1024
    plan = ask("plan", "coastal", inputs, memory=least, **job)
    assert (plan["ranks"], plan["block"]["count"]) == (9, 1)
    assert 0.9 * in_bytes(least) < plan["total_bytes"] / 9 <= plan["rank_bytes"] <= in_bytes(least)
    assert "blocks      one" in ebbtide("plan", "coastal", inputs, **job).stdout
    run = desk.gradient(inputs, memory=least, **job)
    assert in_bytes(least) / 3 < run.report["peak_rank_bytes"] <= plan["rank_bytes"]


def test_no_bit_depends_on_the_machines_or_the_processes(cluster, desk):
    inputs = desk.save(CASES["large tiles"]() | {"final_fields": True, "gauge_series": True})
    job = {"ranks": 24}
    alone = desk.gradient(inputs, **job)
    for options in (
        {"machines": 2, "threads": 1},
        {"machines": 3, "delays": 1},
        {"machines": 2, "ranks_per_process": 1},
    ):
        run = desk.gradient(inputs, cluster=cluster, fresh=True, **job, **options)
        assert (run.checksum, run.bits()) == (alone.checksum, alone.bits())
        assert run.report["kinks"] == alone.report["kinks"]
        assert run.report["sent_bytes"] > 0 == alone.report["sent_bytes"]
        assert 0 < run.report["waiting"] < 1
        assert run.report["machines"] == options["machines"]
        plan = ask("plan", "coastal", inputs, cluster=cluster, **job, **options)
        blocks = 24 if "ranks_per_process" in options else options["machines"]
        assert plan["block"]["count"] == blocks


def test_a_block_is_inspected_and_profiled(desk):
    inputs, job = desk.save(coastal()), {"ranks": 4}
    shown = ask("inspect", "coastal", inputs, **job)
    assert "total(" in shown["program"]
    assert any(kernel["is_adjoint"] for kernel in shown["fusion"]["kernels"])
    assert "one program" in ebbtide("inspect", "coastal", inputs, rank=1, **job).stderr
    assert ebbtide("profile", "coastal", inputs, dir=desk.store, **job).returncode == 0


def test_a_failure_has_the_step_and_the_line_that_it_has_on_plain_ranks(desk):
    inputs = desk.save(coastal(steps=200) | {"dt": 3000.0})
    plain, diagnosed = (desk.failure(inputs, ranks=4, plain_ranks=x) for x in (True, False))
    block, _, diagnosis = diagnosed.rpartition("error: ")
    assert plain.endswith(diagnosis) and " gave " in diagnosis
    assert "the water's volume is not finite" in block
    place = block[block.rindex("(rank 0, step") :].splitlines()[0]
    assert "coastal_model.py" in place
    assert place in plain


def test_a_block_shows_its_progress_stays_in_its_memory_and_can_be_cancelled(cluster, desk):
    options = {"ranks": 3, "memory": "16MiB", "max_recompute": 100, "machines": 1}
    job = ask("submit", "coastal", desk.save(endless()), cluster=cluster, **options)["job"]
    job = Job(job, cluster=cluster)
    before = job.checkpointed("forward")
    assert before["machines"] == 1
    job.until(lambda status: status["forward_steps"] > before["forward_steps"], "more steps")
    assert peak(cluster) < (3 * 16 + 60) * 2**20
    assert ask("cancel", job.id, cluster=cluster)["stage"] == "cancelled"
    eventually(lambda: not workers(cluster), "the worker to end")


def test_a_block_that_loses_workers_and_machines_gives_the_same_bits(
    own_cluster, shared_desk, lasting
):
    cluster = own_cluster
    unbroken = shared_desk.start("gradient", "coastal", lasting, **LASTING)
    hold(forward=100_000, reverse=100_000, paced=False)
    job = cluster.ask("submit", "coastal", lasting, machines=1, delays=1, **LASTING)["job"]
    job = Job(job, cluster=cluster.folder)
    for sweep, number in [("forward", SIGKILL), ("reverse", SIGSTOP)]:
        before = job.checkpointed(sweep)
        strike(workers(cluster.folder), SIGKILL)
        job.resumed(before)

        before = job.checkpointed(sweep)
        (address,) = before["nodes"]
        with cluster.without(cluster.nodes[address], number):
            assert job.resumed(before, without=address)["machines"] == 1
    assert job.checksum() == shared_desk.collect(unbroken).checksum
