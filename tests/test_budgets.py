"""P5: a rank stays inside its budget, and a job that cannot is refused before it starts."""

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
    message = desk.failure(inputs, status=2, ranks=4, memory="100KiB").splitlines(True)[-1]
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
