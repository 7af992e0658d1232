"""A block knows its fields and the grid's axes by their types, whatever the extents."""

import numpy as np
import pytest

import ebbtide as eb

NY, NX, STEPS = 24, 80, 4
#: A grid with a halo of 1 has a frame of so many more rows and columns.
MARGINS = 6


def around(grid, x):
    p = grid.exchange(x)
    return grid.at(p, x=1) + grid.at(p, x=-1) + grid.at(p, y=1) + grid.at(p, y=-1) - 4 * x


def biology(c, rates, from_above):
    grow, die, sink, half = (rates[i][:, :, None, None] for i in range(4))
    flux = sink * c
    return c + grow * c / (1 + half + c) - die * c * c - flux + from_above(flux)


def plankton(comm, inputs):
    grid, rates = eb.Grid(comm, (NY, NX)), inputs["rates"][...]

    def step(c, n):
        return biology(c + 0.1 * around(grid, c), rates, lambda flux: eb.shift(flux, -1, 0, 0))

    eb.add_misfit(eb.time_loop(step, grid.read(inputs["start"]), STEPS) ** 2)


def serial_plankton(c, rates):
    def from_above(flux):
        return np.pad(flux, ((0, 0), (1, 0), (0, 0), (0, 0)))[:, :-1]

    for _ in range(STEPS):
        p = np.pad(c, ((0, 0), (0, 0), (1, 1), (1, 1)))
        near = p[..., 1:-1, 2:] + p[..., 1:-1, :-2] + p[..., 2:, 1:-1] + p[..., :-2, 1:-1]
        c = biology(c + 0.1 * (near - 4 * c), rates, from_above)
    return np.sum(c**2)


@pytest.mark.parametrize("layers", [NY + MARGINS, NX + MARGINS])
def test_layers_may_be_as_many_as_the_frames_rows_or_columns(gradient, layers):
    random = np.random.default_rng(0).random
    start, rates = random((2, layers, NY, NX)), 0.2 * random((4, 2, layers))
    inputs, direction = {"start": start, "rates": rates}, random(rates.shape)
    traced = eb.trace(plankton, inputs, ranks=4)
    assert traced.blocks == "yes"
    result = gradient(traced, inputs, wrt="rates")
    stepped = serial_plankton(start, rates + 1e-30j * direction)
    assert result.misfit == pytest.approx(stepped.real, rel=1e-12)
    slope = np.sum(result.gradient["rates"].values * direction)
    assert slope == pytest.approx(stepped.imag * 1e30, rel=1e-11)


def nested(comm, inputs):
    """Every rank holds the whole of an outer domain."""
    grid = eb.Grid(comm, inputs["start"].shape[1:])

    def step(state, n):
        t, outer = state
        near = sum(eb.shift(outer, by, 0, 0) + eb.shift(outer, by, 0) for by in (1, -1))
        outer = outer + 0.1 * (near - 4 * outer) - 0.01 * np.tanh(outer) ** 3
        return t + 0.1 * np.tanh(around(grid, t)), outer

    t, outer = eb.time_loop(step, (grid.read(inputs["start"]), inputs["outer"][...]), STEPS)
    eb.add_misfit((t - outer[1, 1, 1]) ** 2)


@pytest.mark.parametrize("outer", [(66, 76, 10), (10, 66, 76)])
def test_another_array_may_have_the_frames_extents(gradient, outer):
    random = np.random.default_rng(0).random
    inputs = {"start": random((10, 60, 70)), "outer": random(outer)}
    plain = gradient(nested, inputs, wrt="outer", ranks=1, plain_ranks=True, interpret=True)
    traced = eb.trace(nested, inputs, ranks=4)
    assert traced.blocks == "yes"
    result = gradient(traced, inputs, wrt="outer")
    assert result.misfit == pytest.approx(plain.misfit, rel=1e-12)
    np.testing.assert_allclose(result.gradient["outer"], plain.gradient["outer"], rtol=1e-10)
