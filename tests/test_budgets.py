"""P5: a rank stays inside its budget, and a job that cannot is refused before it starts."""

import re

import numpy as np
import pytest
from cases import coastal
from harness import ask, ebbtide, in_bytes, sizes

import ebbtide as eb

STEPS = 200


@pytest.fixture(scope="module")
def inputs(shared_desk):
    return shared_desk.save(coastal(nx=96, ny=64, steps=STEPS))


def test_a_refusal_names_budgets_that_work(desk, inputs):
    # Lines of progress come first if planning takes over a second.
    *progress, message = desk.failure(inputs, status=2, ranks=4, memory="100KiB").splitlines(True)
    assert all(re.match(r"\[\d+ s\] (queued|starting)\b", line) for line in progress)
    planned = ebbtide("plan", "coastal", inputs, ranks=4, memory="100KiB", json=True)
    assert (planned.returncode, planned.stdout, planned.stderr) == (2, "", message)
    given, least_at_all, least = sorted(sizes(message), key=in_bytes)
    assert in_bytes(given) == 100 * 2**10

    usual = desk.gradient(inputs, ranks=4, memory=least)
    assert usual.report["peak_rank_bytes"] <= in_bytes(least)
    assert STEPS < usual.report["recomputed_steps"] <= 2 * STEPS
    desk.failure(inputs, status=2, ranks=4, memory=int(0.98 * in_bytes(least)))

    slow = desk.gradient(inputs, ranks=4, memory=least_at_all, max_recompute="inf")
    assert slow.report["peak_rank_bytes"] <= in_bytes(least_at_all)
    assert slow.report["recomputed_steps"] > 2 * STEPS
    assert slow.bits() == usual.bits()
    too_little = int(0.98 * in_bytes(least_at_all))
    desk.failure(inputs, status=2, ranks=4, memory=too_little, max_recompute="inf")


def test_the_disk_stands_in_for_memory_within_its_cap(desk):
    inputs = desk.save(coastal(nx=32, ny=24, steps=3000))

    def least(disk):
        message = desk.failure(inputs, status=2, ranks=2, memory="1KiB", disk=disk)
        return max(sizes(message), key=in_bytes)

    with_disk, without = least("1MiB"), least(0)
    assert in_bytes(least("1GiB")) < in_bytes(with_disk) < in_bytes(without)
    options = {"ranks": 2, "memory": with_disk, "disk": "1MiB"}
    plan, run = ask("plan", "coastal", inputs, **options), desk.gradient(inputs, **options)
    assert 0 < plan["disk_snapshot_bytes"] <= 2 * in_bytes("1MiB")
    assert run.report["recomputed_steps"] == plan["recomputed_steps"] <= 2 * 3000
    assert run.report["peak_rank_bytes"] <= in_bytes(with_disk)
    assert run.bits() == desk.gradient(inputs, ranks=2, memory=without, disk=0).bits()


@pytest.mark.parametrize("memory", ["8MiB", "1GiB"])
def test_a_run_follows_its_plan(desk, inputs, memory):
    plan = ask("plan", "coastal", inputs, ranks=4, memory=memory)
    report = desk.gradient(inputs, ranks=4, memory=memory).report
    assert (report["steps"], report["recomputed_steps"]) == (STEPS, plan["recomputed_steps"])
    assert 0 < report["peak_rank_bytes"] <= plan["rank_bytes"] <= plan["budget_bytes"]


def test_a_plan_keeps_within_the_clusters_memory(desk, cluster):
    sizes = [m["capacity"]["memory_bytes"] for m in ask("machines", cluster=cluster)["machines"]]
    job = "coastal", desk.save(coastal(nx=96, ny=96, nz=100, steps=100_000, gauges=1))
    options = {"ranks": 4, "memory": "1TiB", "max_recompute": "inf", "cluster": cluster}
    one, three = (ask("plan", *job, machines=n, **options)["total_bytes"] for n in (1, 3))
    assert one <= min(sizes)
    assert one <= three <= sum(sizes)
    assert eb.plan(*job, machines=1, **options).total_bytes == one


def test_a_plan_warns_if_the_reverse_pass_may_exceed_five_forward_runs():
    def model(comm, inputs):
        eb.add_misfit(eb.time_loop(lambda x, n: np.sin(x), inputs["x"][...], 1000))

    options, seen = {"wrt": "x", "max_recompute": 1000, "disk": 0}, set()
    for memory in np.geomspace(600_000, 6_000_000, 12):
        plan = eb.plan(model, {"x": np.ones(4096)}, memory=int(memory), **options)
        said = "more than 5" in str(plan), "which is more than 5" in str(plan)
        assert said == (plan.reverse_estimate > 4, plan.reverse_estimate > 5)
        seen.add(said)
    assert len(seen) == 3


def test_more_memory_gives_blocks_no_more_repeats(inputs):
    model, repeats = eb.trace("coastal", inputs, ranks=4), []
    for kib in range(2432, 3584, 256):
        repeats.append(eb.plan(model, inputs, memory=kib << 10, max_recompute=10).recomputed_steps)
    assert max(repeats / np.minimum.accumulate(repeats)) < 1.5


def test_a_plan_advises_more_memory_only_if_it_would_take_it(inputs):
    some, more = (eb.plan("coastal", inputs, ranks=4, memory=size) for size in ("64MiB", "1GiB"))
    assert "more memory" not in str(some) or more.reverse_estimate < some.reverse_estimate
    little = eb.plan("coastal", inputs, ranks=4, memory="2500KiB", max_recompute=10)
    assert "more memory would shorten it" in str(little)
