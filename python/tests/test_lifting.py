"""Which models have a whole-grid program. The model library's own tests run those programs."""

import numpy as np
import pandas as pd
import pytest

import ebbtide as eb
from ebbtide.models.coastal_inputs import Case, make_inputs

SEA = make_inputs(Case(nx=32, ny=32, nz=3, steps=40, gauges=5))
PLATE = {"start": np.random.default_rng(0).random((12, 14))}


def heat(comm, inputs, exchanges=True):
    grid = eb.Grid(comm, inputs["start"].shape, halo=1)

    def step(temperature, n):
        if exchanges:
            east = grid.at(grid.exchange(temperature), x=1)
        else:
            east = eb.shift(temperature, 0, 1)
        eb.record("heat", comm.sum(temperature))
        return temperature + 0.2 * (east - temperature)

    eb.add_misfit(eb.time_loop(step, grid.read(inputs["start"]), steps=5) ** 2)


@pytest.mark.parametrize("ranks", [1, 12])
def test_the_coastal_model_lifts_with_all_its_outputs(ranks):
    inputs = SEA | {"final_fields": True, "gauge_series": True}
    assert eb.trace("coastal", inputs, ranks=ranks, blocks=True).blocks == "one"


@pytest.mark.parametrize("mean_over", [0, "200s"])
@pytest.mark.parametrize("ranks", [1, 12])
def test_the_coastal_model_lifts_with_a_table_of_gauges(ranks, mean_over):
    maps = {name: x for name, x in SEA.items() if not name.startswith(("gauge", "observe"))}
    table = {"y": np.repeat(SEA["gauge_y"], 4), "x": np.repeat(SEA["gauge_x"], 4)}
    # Two readings of one step take an inner loop, but means may not overlap.
    times = [600, 800, 1000 if mean_over else 801, 1400]
    table |= {"time (s)": np.tile(times, 5), "eta": 0.1, "salt": 30.0}
    inputs = eb.with_gauges(maps, pd.DataFrame(table | {"sigma_eta": 0.1}), mean_over=mean_over)
    assert eb.trace("coastal", inputs, ranks=ranks, blocks=True).blocks == "one"


def test_a_saved_program_keeps_its_blocks_and_gains_none(tmp_path):
    eb.trace(heat, PLATE, ranks=4, blocks=True).save(tmp_path / "heat.program")
    assert eb.trace(tmp_path / "heat.program", PLATE).blocks == "one"
    plain = eb.trace(heat, PLATE, ranks=4)
    assert plain.blocks == ""
    with pytest.raises(eb.InputError, match="traced without blocks"):
        eb.plan(plain, PLATE, blocks=True)


@pytest.mark.parametrize("ranks", [1, 4])
def test_an_obstacle_names_its_line(ranks):
    model = eb.trace(lambda *given: heat(*given, exchanges=False), PLATE, ranks=ranks, blocks=True)
    assert f"test_lifting.py:{heat.__code__.co_firstlineno + 7}: " in model.blocks
    assert model.blocks in repr(model)
