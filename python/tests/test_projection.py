"""A pressure that is known but for a constant, as under a rigid lid."""

import numpy as np
import pytest
from complex_step import slopes
from plain_python import plain_loop

import ebbtide as eb

N = 6
U, V, SEEN, LOSS = np.random.default_rng(0).uniform(1, 2, (4, N, N))
OPEN = np.ones((N, N))
ISLAND = 1.0 * (np.arange(N * N).reshape(N, N) != 14)
UNDECLARED = r"seems singular.*`singular=True`.*test_projection\.py:\d+"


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


def gradients(gradient, misfit, wet, ranks, settings, singular=True):
    def model(comm, inputs):
        grid = eb.Grid(comm, (N, N), periodic=True)
        u, v, seen, loss, mask = (grid.read(inputs[name]) for name in given)
        basin = Basin(mask, lambda a, y, x: grid.at(grid.exchange(a), y=y, x=x))

        def solve(b, last):
            return eb.conjugate_gradient(comm, basin.matrix, b, singular=singular, **settings(last))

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


@pytest.mark.parametrize("misfit", MISFITS)
@pytest.mark.parametrize("settings", SETTINGS)
def test_a_singular_matrix_must_be_declared(gradient, settings, misfit):
    with pytest.raises(eb.RunError, match=UNDECLARED):
        gradients(gradient, MISFITS[misfit], ISLAND, 1, SETTINGS[settings], singular=False)


@pytest.mark.parametrize("settings", SETTINGS)
def test_a_misfit_may_read_the_level(gradient, settings):
    found, wanted = gradients(gradient, MISFITS["pressure"], ISLAND, 4, SETTINGS[settings])
    np.testing.assert_allclose(found, wanted, atol=1e-9 * abs(wanted).max())


@pytest.mark.parametrize("settings", SETTINGS)
def test_the_energy_of_a_projected_flow_has_a_gradient(gradient, settings):
    found, wanted = gradients(gradient, MISFITS["energy"], ISLAND, 1, SETTINGS[settings])
    np.testing.assert_allclose(found, wanted, atol=1e-9 * abs(wanted).max())


WAVE = np.sin(2 * np.pi * np.arange(8) / 8)
AREA = 1 + 0.8 * WAVE

# The diagonal of a ring, from the conductance, the leak and the area of each cell.
LEAKS = {
    "by area": lambda k, leak, area: 2 * k + leak * area,
    "in small units": lambda k, leak, area: 2 * k + 1e-20 * leak * area,
    "through a function": lambda k, leak, area: 2 * k * np.exp(leak * area),
    "from other cells": lambda k, leak, area: 2 * k + np.roll(leak * area, 1),
}


def ring_slope(gradient, diagonal, wrt="leak", leak=0.0, ranks=1, singular=False):
    """The slope that Ebbtide finds, and that by differences."""

    def model(comm, inputs):
        grid = eb.Grid(comm, (1, 8), periodic=True)
        k, own = inputs["k"][...], grid.tile[1]
        d = diagonal(k, inputs["leak"][own if np.ndim(leak) else ...], AREA[own])

        def matrix(p):
            padded = grid.exchange(p)
            return d * p - k * grid.at(padded, x=-1) - k * grid.at(padded, x=1)

        p = eb.conjugate_gradient(comm, matrix, grid.read(inputs["b"]), singular=singular)
        eb.add_misfit((p - grid.at(grid.exchange(p), x=-1)) ** 2)

    def plain(k, leak):
        one = np.eye(8)
        matrix = diagonal(k, leak, AREA) * one - k * np.roll(one, 1, 0) - k * np.roll(one, -1, 0)
        p = np.linalg.lstsq(matrix, WAVE, 1e-12)[0]
        return np.sum((p - np.roll(p, 1)) ** 2)

    given = {"k": 0.7, "leak": leak}
    result = gradient(model, given | {"b": WAVE[None]}, wrt=wrt, ranks=ranks, interpret=True)
    above, below = (plain(**given | {wrt: given[wrt] + step}) for step in (1e-5, -1e-5))
    return float(result.gradient[wrt].sum()), pytest.approx((above - below) / 2e-5, rel=1e-4)


@pytest.mark.parametrize("ranks", [1, 2])
@pytest.mark.parametrize("leak", [0.0, np.zeros(8)], ids=["one number", "a field"])
@pytest.mark.parametrize("name", LEAKS)
def test_a_leak_of_zero_gets_no_wrong_slope(gradient, name, leak, ranks):
    with pytest.raises(eb.RunError, match=UNDECLARED):
        ring_slope(gradient, LEAKS[name], leak=leak, ranks=ranks)


@pytest.mark.parametrize("ranks", [1, 2])
@pytest.mark.parametrize(
    "case",
    [
        {"diagonal": LEAKS["by area"], "wrt": "k", "singular": True},
        {"diagonal": LEAKS["by area"], "leak": 0.01},
        {"diagonal": lambda k, leak, area: 2 * k + leak + 0 * area, "singular": True},
    ],
    ids=["another input", "a small leak", "an even leak"],
)
def test_a_slope_that_the_level_does_not_touch_is_given(gradient, case, ranks):
    found, wanted = ring_slope(gradient, ranks=ranks, **case)
    assert found == wanted


def test_a_matrix_that_leaks_is_not_singular(gradient):
    with pytest.raises(eb.RunError, match="Leave `singular` out if the matrix is regular"):
        ring_slope(gradient, LEAKS["by area"], leak=1e-8, singular=True)


def rings_slope(gradient, pressure, wrt, ranks=1, singular=True, **given):
    """As `ring_slope`, for any `pressure(inputs, area, solve, loop)`, which calls `solve(d, k)`."""

    def model(comm, inputs):
        grid = eb.Grid(comm, (1, 8), periodic=True)

        def solve(d, k):
            def matrix(p):
                padded = grid.exchange(p)
                return d * p - k * grid.at(padded, x=-1) - k * grid.at(padded, x=1)

            return eb.conjugate_gradient(comm, matrix, grid.read(inputs["b"]), singular=singular)

        p = pressure(inputs, AREA[None, grid.tile[1]], solve, eb.time_loop)
        eb.add_misfit((p - grid.at(grid.exchange(p), x=-1)) ** 2)

    def solve(d, k):
        one = np.eye(8)
        matrix = d * one - k * np.roll(one, 1, 0) - k * np.roll(one, -1, 0)
        return np.linalg.lstsq(matrix, WAVE, 1e-12)[0]

    def plain(step):
        inputs = {name: np.asarray(x + step * (name == wrt)) for name, x in given.items()}
        p = pressure(inputs, AREA, solve, plain_loop)
        return np.sum((p - np.roll(p, 1)) ** 2)

    result = gradient(model, given | {"b": WAVE[None]}, wrt=wrt, ranks=ranks, interpret=True)
    wanted = (plain(1e-5) - plain(-1e-5)) / 2e-5
    return float(result.gradient[wrt].sum()), pytest.approx(wanted, rel=1e-4)


def diagonal_in_the_state(inputs, area, solve, loop):
    k, leak = inputs["k"][...], inputs["leak"][...]

    def step(state, n):
        d, depth, _ = state
        return 2 * k * (depth + 1), depth + 1, solve(d + leak * area, k * depth)

    return loop(step, (2 * k, 1.0, 0 * area), 2)[2]


@pytest.mark.parametrize("ranks", [1, 2])
def test_a_diagonal_in_the_state_is_no_leak(gradient, ranks):
    found, wanted = rings_slope(gradient, diagonal_in_the_state, "k", ranks, k=0.7, leak=0.0)
    assert found == wanted


def test_a_leak_is_seen_beside_a_diagonal_in_the_state(gradient):
    with pytest.raises(eb.RunError, match=UNDECLARED):
        rings_slope(gradient, diagonal_in_the_state, "leak", singular=False, k=0.7, leak=0.0)


@pytest.mark.parametrize("ranks", [1, 2])
@pytest.mark.parametrize(
    ("q", "ring"),
    [
        ([0.7, 0], lambda q: (2 * q[0] + q[1], q[0])),
        ([0.0], lambda q: (1.4 + q[...], 0.7)),
    ],
    ids=["one of two", "the only one"],
)
def test_an_even_leak_may_be_an_element(gradient, q, ring, ranks):
    def pressure(inputs, area, solve, loop):
        return solve(*ring(inputs["q"]))

    found, wanted = rings_slope(gradient, pressure, "q", ranks, q=np.array(q))
    assert found == wanted


@pytest.mark.parametrize("ranks", [1, 2])
def test_leaks_that_are_even_only_together_get_no_wrong_slopes(gradient, ranks):
    def pressure(inputs, area, solve, loop):
        return solve(2 + inputs["q"][0] * area + inputs["q"][1] * (2 - area), 1)

    with pytest.raises(eb.RunError, match=UNDECLARED):
        rings_slope(gradient, pressure, "q", ranks, singular=False, q=np.zeros(2))


def tiny_leak(inputs, area, solve, loop):
    dx = inputs["dx"][...]
    return dx * solve(2 + 1e-14 * area / dx, 1)


def diagonal_from_a_step(inputs, area, solve, loop):
    k = inputs["k"][...]

    def step(state, n):
        return 2 + k * area, 1.0, k * solve(state[0] - state[1] * k * area, 1)

    return loop(step, (2 + 0 * area, 0.0, 0 * area), 2)[2]


@pytest.mark.parametrize(("pressure", "wrt"), [(tiny_leak, "dx"), (diagonal_from_a_step, "k")])
def test_an_input_may_only_seem_to_leak(gradient, pressure, wrt):
    found, wanted = rings_slope(gradient, pressure, wrt, **{wrt: 3.7})
    assert found == wanted


def lakes(gradient, singular, *, outlet=0.0, ranks=1, scale=1.0, n=24, leak=0.0):
    """Three lakes between walls, with a pond of one cell. The last lake may have an outlet.
    Gives the gradients that Ebbtide finds, and those of the pseudo-inverse."""
    rng = np.random.default_rng(1)
    labels = np.repeat([1, 0, 2, 0, 3], [n // 3, 1, n // 3 - 2, 1, n // 3]) * np.ones((n, 1), int)
    labels[:2, :2], labels[0, 0] = 0, 4
    wet, drain = 1.0 * (labels > 0), np.zeros((n, n))
    drain[-1, -1] = outlet
    k, source, seen = rng.uniform(1, 2, (3, n, n))
    for label in range(1, 5):
        source[labels == label] -= source[labels == label].mean()
    closed = np.where((labels == 3) & (outlet > 0), 0, labels)
    given = {"k": k, "b": wet * source, "seen": seen, "wet": wet, "drain": drain + leak}
    given |= {"scale": scale * np.ones((n, n)), "closed": closed, "all": labels}

    def matrix(p, k, wet, drain, scale, shift):
        sides = (0, 1), (0, -1), (1, 0), (-1, 0)
        faces = [wet * shift(wet, *side) * (k + shift(k, *side)) for side in sides]
        p = scale * p
        flow = sum(face * (p - shift(p, *side)) for face, side in zip(faces, sides, strict=True))
        return scale * (flow + (drain + 1 - wet) * p)

    def model(comm, inputs):
        grid = eb.Grid(comm, (n, n))
        fields = [grid.read(inputs[name]) for name in ("k", "wet", "drain", "scale")]

        def apply(p):
            return matrix(p, *fields, lambda a, y, x: grid.at(grid.exchange(a), y=y, x=x))

        word = singular(lambda name: grid.read(inputs[name]))
        b = fields[3] * grid.read(inputs["b"])
        p = eb.conjugate_gradient(comm, apply, b, singular=word)
        eb.add_misfit(grid.read(inputs["seen"]) * p)

    def shift(a, y, x):
        padded = np.pad(a, [(0, 0)] * (a.ndim - 2) + [(1, 1)] * 2)
        return padded[..., 1 + y : n + 1 + y, 1 + x : n + 1 + x]

    def image(p, k):
        return matrix(p, k, wet, given["drain"], scale, shift)

    found = gradient(model, given, wrt=["k", "b"], ranks=ranks, interpret=True).gradient
    inverse = np.linalg.pinv(image(np.eye(n * n).reshape(-1, n, n), k).reshape(n * n, -1), 1e-11)
    p, adjoint = ((inverse @ x.ravel()).reshape(n, n) for x in (scale * given["b"], seen))
    wanted = [slopes(lambda k: -adjoint * image(p, k), k), scale * adjoint]
    return np.stack([found["k"], found["b"]]), np.stack(wanted)


@pytest.mark.parametrize("ranks", [1, 4, 5])
@pytest.mark.parametrize("outlet", [0.0, 1.0])
def test_each_basin_has_its_own_level(gradient, outlet, ranks):
    found, wanted = lakes(gradient, lambda read: read("closed"), outlet=outlet, ranks=ranks)
    np.testing.assert_allclose(found, wanted, atol=1e-9 * abs(wanted).max())


MISTAKES = {
    "no word beside a regular basin": (lambda read: False, 1, UNDECLARED),
    "one basin left out": (lambda read: read("closed") * (read("all") != 2), 1, UNDECLARED),
    "one word for all": (lambda read: True, 0, "give each its label"),
    "one word beside a regular basin": (lambda read: True, 1, "give it a label for each row"),
    "a regular basin": (lambda read: read("all"), 1, "does not leave free"),
    "one basin in two": (lambda read: read("all") + 4 * (read("k") > 1.5), 0, "not leave free"),
    "fractions": (lambda read: read("all") / 2, 0, "must be whole numbers"),
    "another shape": (lambda read: 1, 0, "the basins' labels are"),
}


@pytest.mark.parametrize("name", MISTAKES)
def test_wrong_labels_fail(gradient, name):
    singular, outlet, message = MISTAKES[name]
    with pytest.raises(eb.Error, match=message):
        lakes(gradient, singular, outlet=outlet)


AREAS = np.random.default_rng(2).uniform(1, 2, (24, 24))


def test_a_free_level_may_be_scaled_by_areas(gradient):
    with pytest.raises(eb.RunError, match=UNDECLARED):
        lakes(gradient, lambda read: False, scale=AREAS)


@pytest.mark.parametrize(
    "case", [{"scale": AREAS, "leak": 0.01}, {"leak": 1e-7}], ids=["scaled", "faint"]
)
def test_a_regular_matrix_needs_no_word_whatever_its_rows_add_up_to(gradient, case):
    found, wanted = lakes(gradient, lambda read: False, **case)
    np.testing.assert_allclose(found, wanted, atol=1e-6 * abs(wanted).max())


def test_a_step_may_send_what_it_makes_of_a_solution(gradient):
    def model(comm, inputs):
        k, other = inputs["k"][...], 1 - comm.rank

        def swap(p):
            return comm.sendrecv(p, dest=other, source=other)

        def step(b, n):
            return swap(k * k * eb.conjugate_gradient(comm, lambda p: k * (2 * p - swap(p)), b))

        eb.add_misfit(eb.time_loop(step, inputs["b"][comm.rank], 2), own=True)

    given = {"k": 0.7, "b": AREA.reshape(2, 4)}
    found = gradient(model, given, wrt="k", ranks=2, interpret=True).gradient["k"]
    assert float(found) == pytest.approx(2 * 0.7 * AREA.sum())


def chain_slope(gradient, matrix, leak, ranks, singular=False):
    """The slope for an uneven leak that Ebbtide finds, and that by differences. The right side and
    the misfit have no part in any null vector, so both solves converge."""
    size = len(matrix)
    area, b, seen = np.random.default_rng(3).uniform(1, 2, (3, size))
    b, seen = matrix @ b, matrix @ seen

    def model(comm, inputs):
        own = slice(size * comm.rank // comm.size, size * (comm.rank + 1) // comm.size)

        def apply(p):
            whole = comm.allgather(p).reshape(-1)
            return inputs["matrix"][own] @ whole + inputs["leak"][...] * area[own] * p

        p = eb.conjugate_gradient(comm, apply, inputs["b"][own], singular=singular)
        eb.add_misfit(seen[own] * p)

    def plain(leak):
        return seen @ np.linalg.solve(matrix + np.diag(leak * area), b)

    given = {"matrix": matrix, "b": b, "leak": leak}
    found = gradient(model, given, wrt="leak", ranks=ranks, interpret=True).gradient["leak"]
    return float(found), pytest.approx((plain(leak + 1e-5) - plain(leak - 1e-5)) / 2e-5, rel=1e-4)


def ring(weight, reach=1, size=12):
    one = np.eye(size)
    return 2 * one + weight * (np.roll(one, reach, 0) + np.roll(one, -reach, 0))


def chain_with_one_sign_changed():
    differences = np.diff(np.eye(12), axis=0) * np.repeat([1, -1], 6)
    return differences.T @ differences


PATTERNS = {
    "a chequerboard": (ring(1), False),
    "two halves": (chain_with_one_sign_changed(), False),
    "a chequerboard beside a free level": (ring(-1, reach=2), True),
}


@pytest.mark.parametrize("ranks", [1, 4])
@pytest.mark.parametrize("name", PATTERNS)
def test_a_null_vector_that_adds_up_to_zero_gets_no_wrong_slope(gradient, name, ranks):
    matrix, singular = PATTERNS[name]
    with pytest.raises(eb.RunError, match="seems to leave a pattern free"):
        chain_slope(gradient, matrix, 0.0, ranks, singular)


def test_a_null_vector_may_change_its_sign_between_equal_tiles(gradient):
    with pytest.raises(eb.RunError, match="seems to leave a pattern free"):
        chain_slope(gradient, ring(1, size=34), 0.0, 2)


@pytest.mark.parametrize("ranks", [1, 4])
@pytest.mark.parametrize("name", PATTERNS)
def test_a_small_leak_damps_a_free_pattern(gradient, name, ranks):
    found, wanted = chain_slope(gradient, PATTERNS[name][0], 1e-3, ranks)
    assert found == wanted
