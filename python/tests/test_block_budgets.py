"""A block's padding counts against its budget, and it saves as much in other ways."""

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


NARROW = [
    sea(16, 16, 64),
    plate(1000, 4, 4),
    plate(1, 100000),
    plate(100000, 1),
    plate(50, 3, 5000),
]


@pytest.mark.parametrize(("model", "inputs"), NARROW)
def test_a_grid_that_would_be_mostly_padding_runs_on_plain_ranks(model, inputs):
    assert "so narrow a grid" in eb.trace(model, inputs).blocks


TINY = pytest.mark.xfail(strict=True, raises=eb.Refused, reason="most of its fields is padding")


@pytest.mark.parametrize(
    ("job", "most"),
    [
        (sea(64, 32, 4), 2),
        (sea(32, 32, 16), 2),
        (sea(32, 32, 16), 50),
        (plate(128, 128), 2),
        (plate(128, 128), 50),
        (plate(50, 40, 40), 50),
        (plate(50, 64, 64), 0),
        pytest.param(plate(20, 16, 16), 2, marks=TINY),
    ],
)
def test_blocks_take_any_budget_that_plain_ranks_do(job, most):
    budget = least_budget(*job, plain_ranks=True, max_recompute=most)
    assert eb.trace(*job).blocks == "yes"
    eb.plan(*job, memory=budget, max_recompute=most)


def test_many_blocks_hold_no_tracers_whole():
    options = {"ranks": 16, "ranks_per_process": 1}
    tracers, layers = (
        float(least_budget(*plate(*axes, 400, 400), **options).removesuffix("MiB"))
        for axes in ([2, 10], [20])
    )
    assert tracers <= 1.1 * layers


@pytest.mark.parametrize(("ranks_per_process", "most"), [(1, 2), (1, 100), (4, 100)])
def test_several_blocks_take_the_budget_that_their_refusal_names(ranks_per_process, most):
    model, inputs = plate(4, 256, 256)
    traced = eb.trace(model, inputs, ranks=16)
    options = {"ranks_per_process": ranks_per_process, "max_recompute": most, "disk": 0}
    assert traced.blocks == "yes"
    eb.plan(traced, inputs, memory=least_budget(traced, inputs, **options), **options)


@pytest.mark.xfail(strict=True, raises=eb.Refused, reason="only the first figure is tried")
def test_and_the_least_that_it_names_for_any_repeats():
    model, inputs = plate(4, 256, 256)
    traced, options = eb.trace(model, inputs, ranks=16), {"ranks_per_process": 1, "disk": 0}
    with pytest.raises(eb.Refused) as refusal:
        eb.plan(traced, inputs, memory=1, **options)
    (least,) = re.findall(r"less than ([\d.]+\w+)", str(refusal.value))
    eb.plan(traced, inputs, memory=least, max_recompute=1e9, **options)
