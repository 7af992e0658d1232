"""A NaN is blamed on its own cell of the model's array, however the compiler has laid that out."""

import re

import numpy as np
import pytest

import ebbtide as eb


def running_down(comm, inputs):
    def step(x, n):
        if "area" in inputs:
            x = x * inputs["area"][...][:, :, None]
        return x - 1 + 1e-3 * np.log(x - 1)

    eb.add_misfit(eb.time_loop(step, inputs["x"][...], 4))


@pytest.mark.parametrize("interpret", [False, True])
@pytest.mark.parametrize(
    ("shape", "cell", "others"),
    [
        ((64, 3), (40, 1), {}),
        ((40, 30, 5), (20, 10, 2), {}),
        ((12, 20, 30, 40), (7, 3, 4, 5), {}),
        ((32, 32, 32), (20, 10, 2), {"area": np.ones((32, 32))}),
    ],
)
def test_the_cell_is_that_of_the_models_array(forward, shape, cell, others, interpret):
    x = np.full(shape, 9.0)
    x[cell] = 2.5
    with pytest.raises(eb.RunError, match=re.escape(f"cell {cell} of an array of shape {shape}")):
        forward(running_down, {"x": x, **others}, interpret=interpret)


@pytest.mark.parametrize("is_padded", [False, True])
@pytest.mark.parametrize("cell", [(1, 2), (10, 15), (8, 3)])
def test_a_tiles_cell_is_also_given_in_the_grids_numbers(forward, cell, is_padded):
    def model(comm, inputs):
        grid = eb.Grid(comm, (12, 18), halo=2)
        depth = grid.read(inputs["depth"])
        eb.add_misfit(grid.interior(np.log(1 + (grid.exchange(depth) if is_padded else depth))))

    depth = np.ones((3, 12, 18))
    depth[1, *cell] = -2
    with pytest.raises(eb.RunError, match="row {} and column {} of the grid".format(*cell)):
        forward(model, {"depth": depth}, ranks=6, interpret=True)
