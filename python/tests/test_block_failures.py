"""Blocks fail where plain ranks do, and start again only where those would."""

import re

import numpy as np
import pytest

import ebbtide as eb

SHAPE = 24, 40
ONES = np.ones(SHAPE)
ISLAND = np.pad(np.zeros((6, 7)), ((5, 13), (5, 28)), constant_values=1)
MASKED = [
    lambda h, wet: np.where(wet > 0, h, 1) > 0,
    lambda h, wet: (wet == 0) | (h > 0),
    lambda h, wet: ~((wet > 0.5) & (h <= 0)),
]


def depths(holds, cell):
    def model(comm, inputs):
        grid = eb.Grid(comm, SHAPE, wet=inputs["wet"])
        h = grid.read(inputs["h"])
        eb.check(holds(h, grid.read(inputs["wet"])), "a depth is not positive")
        eb.add_misfit(grid.sum(h))

    inputs = {"wet": ISLAND, "h": ONES.copy()}
    inputs["h"][cell] = -1
    return eb.trace(model, inputs, ranks=4), inputs


@pytest.mark.parametrize(
    "holds", [lambda h, wet: h > 0, lambda h, wet: np.where(wet > 0, h, 0) > 0]
)
def test_a_check_fails_on_an_island(forward, holds):
    traced, inputs = depths(holds, (8, 8))
    with pytest.raises(eb.RunError, match="a depth is not positive"):
        forward(traced, inputs, interpret=True)
    assert "far inland" in traced.blocks


@pytest.mark.parametrize("holds", MASKED)
def test_a_check_that_masks_the_land_runs_on_blocks(forward, holds):
    traced, inputs = depths(holds, (8, 8))
    assert (traced.blocks, forward(traced, inputs, interpret=True).misfit) == ("yes", ISLAND.sum())
    with pytest.raises(eb.RunError, match="a depth is not positive"):
        forward(*depths(holds, (2, 2)), interpret=True)


@pytest.mark.parametrize(("records", "last_step"), [(30, 99), (40, 3)])
def test_the_first_failure_is_reported(forward, tmp_path, records, last_step):
    def model(comm, inputs):
        grid = eb.Grid(comm, SHAPE)

        def step(t, n):
            p = grid.exchange(t)
            t = 0.9 * t + 0.05 * (grid.at(p, x=1) + grid.at(p, y=1)) + grid.read(inputs["heat"], n)
            eb.check(t < 3.2, "too hot")
            eb.check(n <= last_step, "too late")
            return t

        eb.add_misfit(eb.time_loop(step, grid.read(inputs["t"]), 40))

    inputs = {"t": ONES, "heat": np.full((records, *SHAPE), 0.5)}
    traced = eb.trace(model, inputs, ranks=4)
    assert traced.blocks == "yes"
    # The client cannot run a saved program again on plain ranks.
    traced.save(tmp_path / "model.program")
    with pytest.raises(eb.RunError, match=r"too hot .*step 4\b"):
        forward(tmp_path / "model.program", inputs, ranks_per_process=2)


@pytest.mark.parametrize("has_land", [False, True])
def test_only_a_cell_of_the_grid_sets_off_the_second_start(gradient, has_land):
    def model(comm, inputs):
        grid = eb.Grid(comm, SHAPE, wet=inputs["wet"] if has_land else None)
        drag = (0.4 / np.log(grid.read(inputs["h"]) / 0.01)) ** 2

        def step(u, n):
            p = grid.exchange(u)
            slope = grid.at(p, x=1) - grid.at(p, x=-1)
            for _ in range(10):
                slope = slope / (1 + (slope / (2 + u)) ** 2) - 0.1 * u / (3 + slope * slope)
            return u - 0.1 * slope - 0.01 * (u * abs(u) * drag)

        eb.add_misfit(grid.sum(eb.time_loop(step, grid.read(inputs["u"]), 10) ** 2))

    (y, x), random = np.indices(SHAPE), np.random.default_rng(0).random
    inputs = {"wet": np.hypot(y - 12, x - 20) < 5, "h": 1 + random(SHAPE), "u": 1 + random(SHAPE)}
    traced = eb.trace(model, inputs, ranks=4)
    assert traced.blocks == "yes"
    runs = [gradient(traced, inputs, wrt=["h", "u"], interpret=way) for way in (True, False)]
    assert [(run.checksum, run.stats.recoveries) for run in runs] == 2 * [(runs[0].checksum, 0)]
    inputs["h"][12, 20] = 0
    assert gradient(traced, inputs, wrt=["h", "u"], interpret=True).stats.recoveries == 1


@pytest.mark.slow
def test_no_halo_is_written_into_a_snapshot_on_its_way_to_disk(gradient):
    """The step reaches further than a halo, so a sweep begins within it."""
    shape, steps = (16, 200, 200), 80

    def model(comm, inputs):
        grid = eb.Grid(comm, shape[1:], halo=2)
        u, v, k = (grid.read(inputs[name]) for name in "uvk")

        def slope(c):
            p = grid.exchange(c)
            x, y = ([grid.at(p, **{axis: by}) for by in range(-2, 3)] for axis in "xy")
            along = [(a[0] - 8 * a[1] + 8 * a[3] - a[4]) / 12 for a in (x, y)]
            return -u * along[0] - v * along[1] + k * (x[1] + x[3] + y[1] + y[3] - 4 * c)

        def advance(c):
            return c + slope(c + slope(c) / 2)

        def step(c, n):
            c = advance(c)
            for start in 2, 3:
                c = eb.when(n >= start, lambda c=c: advance(c), lambda c=c: c)
            return c

        eb.add_misfit(eb.time_loop(step, grid.read(inputs["c"]), steps) ** 2)

    def queues_its_work(memory):
        try:
            return "a kernel at a time" not in str(
                eb.plan(traced, inputs, memory=memory, **options)
            )
        except eb.Refused:
            return False

    random = np.random.default_rng(0).random
    inputs = {"c": random(shape), **{name: 0.03 * random(shape[1:]) for name in "uvk"}}
    traced = eb.trace(model, inputs, ranks=2)
    options = {"wrt": "k", "ranks_per_process": 1, "threads": 2}
    options["memory"] = next(filter(queues_its_work, (f"{mib}MiB" for mib in range(40, 400, 2))))
    assert re.search(
        "2, each on.*on disk|on disk.*2, each on", str(eb.plan(traced, inputs, **options)), re.S
    )
    for _ in range(2):
        stats = gradient(traced, inputs, **options).stats
        assert stats.recoveries == 0 and stats.recomputed_steps <= 2 * steps
