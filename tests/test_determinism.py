"""P2: the same inputs and rank count give the same bits, however the job is run."""

import math
from pathlib import Path

import pytest
from cases import coastal
from harness import ask, in_bytes, most_workers, sizes

RANKS = 12
NEEDS = {"sse2": "sse2", "avx2": "avx2", "avx512": "avx512vl"}


@pytest.fixture(scope="module")
def inputs(shared_desk):
    return shared_desk.save(coastal(nx=61, ny=43, steps=100, seed=4))


@pytest.fixture(scope="module")
def usual(shared_desk, inputs):
    return shared_desk.gradient(inputs, ranks=RANKS)


@pytest.mark.parametrize(
    "options",
    [
        {"threads": 1},
        {"threads": 5},
        {"ranks_per_process": 1},
        {"ranks_per_process": 5, "threads": 3},
        {"delays": 1},
        {"delays": 2, "threads": 1},
        {"delays": 3, "ranks_per_process": 4},
        {"interpret": True},
        {"disk": 0},
    ],
    ids=str,
)
def test_settings_change_no_bit(desk, inputs, usual, options):
    run = desk.gradient(inputs, ranks=RANKS, **options)
    assert (run.checksum, run.bits()) == (usual.checksum, usual.bits())


@pytest.mark.parametrize("vectors", NEEDS)
def test_vector_widths_change_no_bit(desk, inputs, usual, vectors):
    if NEEDS[vectors] not in Path("/proc/cpuinfo").read_text().split():
        pytest.skip(f"this processor has no {vectors}")
    assert desk.gradient(inputs, ranks=RANKS, vectors=vectors).bits() == usual.bits()


@pytest.mark.parametrize("machines", [1, 2, 3])
def test_machines_change_no_bit(desk, inputs, usual, cluster, machines):
    run = desk.gradient(inputs, ranks=RANKS, cluster=cluster, machines=machines, delays=machines)
    assert run.report["machines"] == machines
    assert run.bits() == usual.bits()


def test_kept_payloads_change_no_bit(desk, inputs, cluster):
    plain = {"ranks": RANKS, "plain_ranks": True}
    usual = desk.gradient(inputs, **plain)
    most = ask("plan", "coastal", inputs, cluster=cluster, **plain)["rank_bytes"]
    options = plain | {"cluster": cluster, "machines": 3, "memory": int(0.7 * most)}
    kept, none = (desk.gradient(inputs, **options, **disk) for disk in ({}, {"disk": 0}))
    assert kept.bits() == none.bits() == usual.bits()
    assert kept.report["offline_steps"] > 0 == none.report["offline_steps"]
    assert kept.report["peak_rank_bytes"] <= options["memory"]


def test_budgets_change_no_bit(desk, inputs, usual):
    refusal = desk.failure(inputs, status=2, ranks=RANKS, memory="1KiB")
    least = sorted(map(in_bytes, sizes(refusal)))[1]
    most, repeated = ask("plan", "coastal", inputs, ranks=RANKS)["rank_bytes"], []
    for share in (0.6, 0.3, 0):
        budget = math.ceil(least + share * (most - least))
        run = desk.gradient(inputs, ranks=RANKS, memory=budget, max_recompute=100)
        assert run.bits() == usual.bits()
        repeated.append(run.report["recomputed_steps"])
    assert usual.report["recomputed_steps"] < repeated[0] < repeated[1] < repeated[2]


def test_512_processes_give_the_bits_of_one(desk):
    inputs = desk.save(coastal(nx=96, ny=64, steps=20, seed=5))
    packed = desk.gradient(inputs, ranks=512)
    process = desk.start("gradient", "coastal", inputs, ranks=512, ranks_per_process=1)
    most = most_workers(process, desk.store)
    spread = desk.collect(process)
    assert spread.bits() == packed.bits()
    assert (most, spread.report["recoveries"]) == (512, 0)
