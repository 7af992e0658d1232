"""Land beyond the margin of the water, which a tiling may or may not cover."""

import numpy as np
import pytest

import ebbtide as eb

SIZE, STEPS = 48, 7
Y, X = np.mgrid[:SIZE, :SIZE]
WET = (Y < 20) | (X < 13) | ((Y > 40) & (X > 44))
INPUTS = {"wet": 1.0 * WET, "mask": 1.0 * WET, "depth": 4 + np.cos(Y / 5) + np.sin(X / 3)}


def smoothed(p, halo):
    around = (np.s_[halo + y :, halo + x :] for y, x in [(0, halo), (-halo, 0), (halo, -halo)])
    shape = np.s_[: p.shape[0] - 2 * halo, : p.shape[1] - 2 * halo]
    return 0.25 * sum((p[part][shape] for part in around), p[halo:, halo:][shape])


def terms(exchange, loop, wet, depth, halo, carries_halo):
    """The field spreads over land too, so the water depends on cells far inland."""
    depth = smoothed(exchange(smoothed(exchange(depth), halo)), halo)
    if carries_halo:
        last = loop(lambda p, n: exchange(smoothed(p, halo) + 0.1 * depth), exchange(depth), STEPS)
        return np.where(wet, smoothed(last, halo), 0) ** 2
    last = loop(lambda t, n: smoothed(exchange(t), halo) + 0.1 * depth, depth, STEPS)
    return np.where(wet, last, 0) ** 2


def plainly(depth, halo, periodic, carries_halo):
    def pad(x):
        return np.pad(x, halo, "wrap" if periodic else "constant")

    def loop(step, state, steps):
        for n in range(steps):
            state = step(state, n)
        return state

    near = np.lib.stride_tricks.sliding_window_view(pad(WET), (2 * halo + 1,) * 2).any((2, 3))
    return terms(lambda x: pad(near * x), loop, WET, depth, halo, carries_halo).sum()


@pytest.mark.parametrize(("ranks", "every"), [(1, 1), (1, 3), (4, 1), (4, 3), (7, 2)])
@pytest.mark.parametrize(
    ("halo", "periodic", "carries_halo"), [(1, False, False), (1, True, True), (2, False, True)]
)
def test_an_exchange_gives_zero_there(gradient, ranks, every, halo, periodic, carries_halo):
    def model(comm, inputs):
        options = {"halo": halo, "periodic": periodic, "exchange_every": every}
        grid = eb.Grid(comm, WET.shape, wet=inputs["wet"], **options)
        wet, depth = grid.read(inputs["mask"]) > 0, grid.read(inputs["depth"])
        squares = terms(grid.exchange, eb.time_loop, wet, depth, halo, carries_halo)
        eb.add_misfit(squares, own=halo > 1)

    way = np.random.default_rng(0).normal(size=WET.shape)
    expected = plainly(INPUTS["depth"] + 1e-30j * way, halo, periodic, carries_halo)
    found = gradient(model, INPUTS, wrt="depth", ranks=ranks, interpret=True)
    assert found.misfit == pytest.approx(expected.real, rel=1e-13)
    slope = (found.gradient["depth"].values * way).sum()
    assert slope == pytest.approx(expected.imag / 1e-30, rel=1e-11)
