"""`error.outputs` has what a failed run had recorded."""

import pickle
from collections import Counter

import numpy as np
import pytest
import xarray as xr

import ebbtide as eb

START = xr.DataArray(np.ones((16, 16)), {"y": np.arange(16.0), "x": np.arange(16.0)})


def doubling(limits):
    """Each loop has eight steps, and the last limit is checked after them all."""

    def model(comm, inputs):
        grid = eb.Grid(comm, (16, 16))
        level = grid.read(inputs["start"])
        grid.record("first", level)
        for number, limit in enumerate(limits[:-1]):

            def step(level, n, number=number, limit=limit):
                grid.record(f"level{number}", level)
                eb.check(level < limit, "it blew up")
                return 2 * level

            level = eb.time_loop(step, level, 8)
        eb.check(level < limits[-1], "it blew up")
        eb.add_misfit(level)

    return model


@pytest.mark.parametrize("plain_ranks", [False, True])
@pytest.mark.parametrize(
    ("limits", "rows"),
    [
        ((2**5, 1e9), [5]),
        ((1, 1e9), []),
        ((2**3, 1e9, 1e9), [3]),
        ((1e9, 2**11, 1e9), [8, 3]),
        ((1e9, 1e9, 1), [8, 8]),
    ],
)
def test_they_end_before_the_failing_step(tmp_path, limits, rows, plain_ranks):
    options = {"ranks": 2, "plain_ranks": plain_ranks, "wrt": "start", "progress": False}
    with pytest.raises(eb.RunError, match="it blew up") as caught:
        eb.gradient(doubling(limits), {"start": START}, dir=tmp_path, **options)
    outputs = dict(caught.value.outputs)
    assert outputs.pop("first").equals(START)
    assert [len(x) for x in outputs.values()] == rows
    levels = [row for x in outputs.values() for row in x.values]
    assert all((row == 2**n).all() for n, row in enumerate(levels))


def test_a_failure_of_the_reverse_pass_leaves_them_whole(tmp_path):
    def model(comm, inputs):
        eb.record("root", root := np.sqrt(inputs["x"][...]))
        eb.add_misfit(root)

    with pytest.raises(eb.RunError) as caught:
        eb.gradient(model, {"x": [0.0, 4.0]}, wrt="x", dir=tmp_path, progress=False)
    copy = pickle.loads(pickle.dumps(caught.value))
    assert str(copy) == str(caught.value) and not hasattr(copy, "outputs")
    assert caught.value.outputs["root"].values.tolist() == [0, 2]


def recorded(forward, model, inputs, **options):
    with pytest.raises(eb.RunError) as caught:
        forward(model, inputs, interpret=True, **options)
    return {name: x.values.tolist() for name, x in caught.value.outputs.items()}


@pytest.mark.parametrize("plain_ranks", [False, True])
@pytest.mark.parametrize("steps", [9, 10, 11])
def test_so_they_do_amid_a_group_of_steps(forward, steps, plain_ranks):
    def channel(comm, inputs):
        grid = eb.Grid(comm, (16, 16), halo=1, exchange_every=3)

        def step(heat, n):
            eb.record("step", n)
            eb.when(n % 2 == 0, lambda: eb.record("even", n))
            eb.check(n < inputs["last"], "it blew up")
            return heat + grid.at(grid.exchange(heat), x=1)

        eb.add_misfit(eb.time_loop(step, grid.read(inputs["start"]), steps))

    program = eb.trace(channel, {"start": START, "last": 0}, ranks=2, plain_ranks=plain_ranks)
    assert not plain_ranks or "later 2" in program.text()
    for last in range(1, 9):
        found = recorded(forward, program, {"start": START, "last": last})
        assert found == {"step": [*range(last)], "even": [*range(0, last, 2)]}


FAULTS = {
    "a check": lambda x: eb.check(x > 0, "it fell dry"),
    "a term": lambda x: eb.add_misfit(np.log(x)),
}


@pytest.mark.parametrize("plain_ranks", [False, True])
@pytest.mark.parametrize("fault", FAULTS)
def test_they_end_wherever_the_failure_is(forward, fault, plain_ranks):
    def seasons(comm, inputs):
        grid = eb.Grid(comm, (16, 16))

        def ebb(name, level):
            FAULTS[fault](level)
            eb.record(name, grid.max(level))
            return level - 1

        level = ebb("start", grid.read(inputs["start"]))
        level = eb.time_loop(lambda level, n: ebb("winter", level), level, 2)
        level = ebb("may", ebb("april", level))
        ebb("end", eb.time_loop(lambda level, n: ebb("summer", level), level, 2))

    order = ["start", "winter", "winter", "april", "may", "summer", "summer"]
    program = eb.trace(seasons, {"start": START}, ranks=2, plain_ranks=plain_ranks)
    for depth in range(len(order) + 1):
        found = recorded(forward, program, {"start": depth * START})
        assert {name: np.size(x) for name, x in found.items()} == Counter(order[:depth])


@pytest.mark.parametrize("ranks", [1, 2])
@pytest.mark.parametrize("again", [False, True])
@pytest.mark.parametrize("waits", [False, True])
@pytest.mark.parametrize("all_check", [False, True])
def test_they_have_what_any_rank_recorded_first(forward, ranks, again, waits, all_check):
    def model(comm, inputs):
        x = inputs["x"][2 * comm.rank // comm.size : 2 * (comm.rank + 1) // comm.size]
        x = eb.time_loop(lambda x, n: 2 * x, x, 2)
        energy = comm.sum(x**2)
        if comm.rank == 0:
            eb.record("energy", energy)
        if waits:
            comm.barrier()
        if all_check or comm.rank == comm.size - 1:
            eb.check(x > 0, "it fell dry")
        if comm.rank == 0:
            eb.record("late", energy)
        if again:
            eb.record("energy", energy / 2)

    found = recorded(forward, model, {"x": [1.0, -1]}, ranks=ranks)
    assert found == {"energy": 32}
