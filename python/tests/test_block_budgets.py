"""Blocks take a small or narrow grid with any budget that does for plain ranks."""

import re
from functools import partial

import numpy as np
import pytest

import ebbtide as eb
from ebbtide.models.coastal_inputs import Case, make_inputs


def heat(comm, inputs):
    eb.default_wrt("k")
    grid = eb.Grid(comm, inputs["k"].shape[-2:])
    k = grid.read(inputs["k"])

    def step(t, n):
        at = partial(grid.at, grid.exchange(t))
        t = t + k * (at(x=1) + at(x=-1) + at(y=1) + at(y=-1) - 4 * t)
        for _ in range(8):
            t = t + 0.01 * np.tanh(t)
        return t

    eb.add_misfit(eb.time_loop(step, k, 200) ** 2)


def sea(nx, ny, nz):
    return "coastal", make_inputs(Case(nx=nx, ny=ny, nz=nz, steps=200, gauges=5))


def plate(*shape):
    return heat, {"k": np.full(shape, 0.1)}


def least_budget(model, inputs, **options):
    with pytest.raises(eb.Refused) as refusal:
        eb.plan(model, inputs, memory=1, **options)
    return re.findall(r"needs (\S+)", str(refusal.value))[0]


SMALL = [sea(16, 16, 2), sea(64, 32, 4), sea(64, 32, 16), sea(16, 1024, 16)]
SMALL += [plate(40, 40), plate(50, 40, 40), plate(128, 128)]
NARROW = [
    sea(16, 16, 64),
    plate(1000, 4, 4),
    plate(1, 100000),
    plate(100000, 1),
    plate(50, 3, 5000),
]


@pytest.mark.parametrize("ranks", [1, 2])
@pytest.mark.parametrize(("model", "inputs"), SMALL)
def test_blocks_take_a_small_grid_with_the_least_budget_of_plain_ranks(model, inputs, ranks):
    budget = least_budget(model, inputs, ranks=ranks, plain_ranks=True)
    assert eb.plan(model, inputs, ranks=ranks, memory=budget).block


@pytest.mark.parametrize(("model", "inputs"), NARROW)
def test_a_grid_that_would_be_mostly_padding_runs_on_plain_ranks(model, inputs):
    assert "so narrow a grid" in eb.trace(model, inputs).blocks


def test_padding_leaves_the_budget_only_if_it_must_and_changes_no_bit(gradient):
    job = sea(64, 32, 4)
    budget = least_budget(*job)
    plan = eb.plan(*job, memory=budget)
    assert "padding a rank outside the budget" in repr(plan)
    assert "padding" not in repr(eb.plan(*job, memory=plan.total_bytes))
    tight, ample = gradient(*job, memory=budget, fresh=True), gradient(*job, fresh=True)
    assert tight.checksum == ample.checksum
    assert 0 < tight.stats.peak_rank_bytes <= plan.budget_bytes


def test_at_most_eight_mebibytes_leave_the_budget():
    job = sea(256, 256, 16)
    plan = eb.plan(*job, ranks=4, memory=least_budget(*job, ranks=4))
    assert 7 * 2**20 < plan.total_bytes - 4 * plan.budget_bytes <= 8 * 2**20


@pytest.mark.xfail(strict=True, raises=eb.Refused, reason="its padding is over 8 MiB")
def test_blocks_take_any_budget_that_plain_ranks_do():
    job = plate(50, 64, 64)
    budget = least_budget(*job, plain_ranks=True, max_recompute=0)
    eb.plan(*job, memory=budget, max_recompute=0)
