"""Terms on a grid with land, which some rank counts leave out."""

import numpy as np
import pytest
from divided import INPUTS, WET, diffused, on_grid

import ebbtide as eb

ZERO_ON_LAND = []


@ZERO_ON_LAND.append
def a_field(comm, inputs):
    grid = eb.Grid(comm, (12, 12), wet=inputs["wet"])
    eb.add_misfit(grid.read(inputs["z"]))


@ZERO_ON_LAND.append
def its_sum_and_a_prior(comm, inputs):
    grid = eb.Grid(comm, (12, 12), wet=inputs["wet"])
    eb.add_misfit(2 * grid.read(inputs["z"]).sum() + inputs["k"] ** 2)


@ZERO_ON_LAND.append
def its_global_sum(comm, inputs):
    grid = eb.Grid(comm, (12, 12), wet=inputs["wet"])
    eb.add_misfit(comm.sum(grid.read(inputs["z"])) ** 2)


@ZERO_ON_LAND.append
def its_sum_in_a_loop(comm, inputs):
    grid = eb.Grid(comm, (12, 12), wet=inputs["wet"])
    z = grid.read(inputs["z"])
    eb.add_misfit(comm.allreduce(eb.time_loop(lambda t, n: t + z.sum(), 0.0, 2)) ** 2)


@pytest.mark.parametrize("model", ZERO_ON_LAND)
@pytest.mark.parametrize("ranks", [1, 4])
def test_land_has_no_derivative(gradient, model, ranks):
    slopes = gradient(model, INPUTS, wrt="z", ranks=ranks, interpret=True).gradient["z"]
    np.testing.assert_array_equal(np.asarray(slopes) != 0, WET > 0)


def test_a_term_by_the_coast_in_each_of_a_group_of_steps(gradient):
    def run(every, ranks):
        def model(comm, inputs):
            grid, f = on_grid(comm, inputs, wet=inputs["wet"], exchange_every=every)
            wet = grid.read(inputs["wet"])

            def step(f, n):
                f = wet * diffused(grid, f)
                eb.add_misfit(f)
                return f

            eb.time_loop(step, wet * f, 4)

        return np.asarray(
            gradient(model, INPUTS, wrt="f", ranks=ranks, interpret=True).gradient["f"]
        )

    np.testing.assert_allclose(run(2, 4), run(1, 1), rtol=1e-12)


def test_bilinear_is_told_what_to_do_with_land(forward):
    def at(x, wet):
        def model(comm, inputs):
            grid = eb.Grid(comm, WET.shape, wet=inputs["wet"])
            mask = grid.read(inputs["wet"])
            eb.add_misfit(eb.bilinear(3 * mask, 5.0, x, wet=mask if wet == "mask" else wet))

        return forward(model, INPUTS, interpret=True).misfit

    assert (at(6.5, "mask"), at(6.5, True)) == (3, 1.5)
    with pytest.raises(eb.Error, match="would mix in"):
        at(6.5, None)
    with pytest.raises(eb.Error, match="only land around it"):
        at(2.5, "mask")


def by_rows(comm, grid, v):
    rows = np.cumsum(np.stack([0 * v, v]).sum(-1), axis=0)
    return comm.allreduce(eb.zeros((2, 12)).at[:, grid.tile[0]].set(rows)).sum()


def at_faces(comm, grid, v):
    return comm.sum((1.0 * grid.exchange(v)[:, :-1])[1:-1, 1:])


def with_gauges(comm, grid, v):
    samples = grid.gauges([8], [3]).sample(v)
    return comm.sum(np.concatenate([v.ravel(), samples])) - comm.sum(samples)


@pytest.mark.parametrize("wind", [0.0, 1.0])
@pytest.mark.parametrize("ranks", [1, 4])
@pytest.mark.parametrize("total", [by_rows, at_faces, with_gauges])
def test_no_water_is_taken_for_land(gradient, total, ranks, wind):
    wet = np.ones((12, 12))
    wet[:7, :6] = 0

    def model(comm, inputs):
        grid = eb.Grid(comm, (12, 12), wet=wet)
        v = np.where(wet[grid.tile] > 0, grid.read(inputs["wind"]), 0.0)
        eb.add_misfit(total(comm, grid, v))

    result = gradient(model, {"wind": wind * wet}, wrt="wind", ranks=ranks, interpret=True)
    np.testing.assert_array_equal(result.gradient["wind"], wet)
