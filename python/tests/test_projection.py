"""A pressure that is known but for a constant, as under a rigid lid."""

import numpy as np
import pytest
from complex_step import plain_loop, slopes

import ebbtide as eb

N = 6
U, V, SEEN, LOSS = np.random.default_rng(0).uniform(1, 2, (4, N, N))
OPEN = np.ones((N, N))
ISLAND = 1.0 * (np.arange(N * N).reshape(N, N) != 14)


def roll(a, y, x):
    return np.roll(a, (-y, -x), (-2, -1))


class Basin:
    def __init__(self, wet, shift):
        self.wet, self.shift = wet, shift
        self.faces = wet * shift(wet, 0, 1), wet * shift(wet, 1, 0)

    def slopes(self, p):
        return self.faces[0] * (self.shift(p, 0, 1) - p), self.faces[1] * (self.shift(p, 1, 0) - p)

    def divergence(self, u, v):
        return u - self.shift(u, 0, -1) + v - self.shift(v, -1, 0)

    def matrix(self, p):
        return (1 - self.wet) * p - self.divergence(*self.slopes(p))

    def flow(self, start, loss, total, solve, loop):
        def step(state, n):
            u, v = (x * face * (1 - loss) for x, face in zip(state, self.faces, strict=False))
            b = self.divergence(u, v)
            p = solve(self.wet * (total(b) / total(self.wet) - b), state[2])
            east, north = self.slopes(p)
            return u - east, v - north, p

        return loop(step, (*start, 0 * start[0]), 3)


def gradients(gradient, misfit, wet, ranks, settings):
    def model(comm, inputs):
        grid = eb.Grid(comm, (N, N), periodic=True)
        u, v, seen, loss, mask = (grid.read(inputs[name]) for name in given)
        basin = Basin(mask, lambda a, y, x: grid.at(grid.exchange(a), y=y, x=x))

        def solve(b, last):
            return eb.conjugate_gradient(comm, basin.matrix, b, **settings(last))

        eb.add_misfit(misfit(*basin.flow((u, v), loss, comm.sum, solve, eb.time_loop), seen))

    def plain(loss):
        def solve(b, _):
            return (inverse @ b.ravel()).reshape(N, N)

        return misfit(*basin.flow((U, V), loss, np.sum, solve, plain_loop), SEEN)

    given = {"u": U, "v": V, "seen": SEEN, "loss": 1e-5 * LOSS, "wet": wet}
    basin = Basin(wet, roll)
    inverse = np.linalg.pinv(basin.matrix(np.eye(N * N).reshape(-1, N, N)).reshape(N * N, -1), 1e-9)
    found = gradient(model, given, wrt="loss", ranks=ranks, interpret=True).gradient["loss"]
    return found.values, slopes(plain, given["loss"])


MISFITS = {
    "currents": lambda u, v, p, seen: (u - seen) ** 2,
    "energy": lambda u, v, p, seen: u**2 + v**2,
    "pressure": lambda u, v, p, seen: seen * p,
}
SETTINGS = {
    "plain": lambda last: {},
    "a guess": lambda last: {"guess": last},
    "preconditioned": lambda last: {"precondition": lambda r: r * (1 + abs(last) / 9)},
}


@pytest.mark.parametrize(("wet", "ranks"), [(OPEN, 1), (ISLAND, 4)], ids=["open", "island"])
@pytest.mark.parametrize("settings", SETTINGS)
def test_a_projection_has_a_gradient(gradient, settings, wet, ranks):
    found, wanted = gradients(gradient, MISFITS["currents"], wet, ranks, SETTINGS[settings])
    np.testing.assert_allclose(found, wanted, atol=1e-9 * abs(wanted).max())


@pytest.mark.parametrize("settings", SETTINGS)
def test_a_level_that_the_method_chose_has_none(gradient, settings):
    with pytest.raises(eb.RunError, match="take the mean out of the solution"):
        gradients(gradient, MISFITS["pressure"], OPEN, 1, SETTINGS[settings])


ROUNDING = pytest.mark.xfail(strict=True, raises=eb.RunError, reason="its cotangent is rounding")


@pytest.mark.parametrize("settings", ["plain", pytest.param("a guess", marks=ROUNDING)])
def test_the_energy_of_a_projected_flow_has_a_gradient(gradient, settings):
    found, wanted = gradients(gradient, MISFITS["energy"], ISLAND, 1, SETTINGS[settings])
    np.testing.assert_allclose(found, wanted, atol=1e-9 * abs(wanted).max())


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the level jumps at a leak of 0")
def test_a_leak_may_be_fitted_from_zero(gradient):
    wave = np.sin(2 * np.pi * np.arange(8) / 8)

    def matrix(p, leak):
        return 2 * p - np.roll(p, 1, -1) - np.roll(p, -1, -1) + leak * (1 + 0.8 * wave) * p

    def model(comm, inputs):
        p = eb.conjugate_gradient(comm, lambda p: matrix(p, inputs["leak"]), eb.asarray(wave))
        eb.add_misfit((p - np.roll(p, 1)) ** 2)

    def plain(leak):
        p = np.linalg.solve(matrix(np.eye(8), leak), wave)
        return np.sum((p - np.roll(p, 1)) ** 2)

    found = gradient(model, {"leak": 0.0}, wrt="leak", ranks=1, interpret=True).gradient["leak"]
    assert float(found) == pytest.approx((plain(1e-5) - plain(-1e-5)) / 2e-5, rel=1e-4)
