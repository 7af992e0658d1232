"""Custom rules and solvers give the whole gradient, or the job is refused."""

import numpy as np
import pytest
from complex_step import slopes
from plain_python import plain_loop

import ebbtide as eb

CELLS, RANKS = 6, 2
K, X = np.linspace(0.5, 1.0, CELLS), np.linspace(2.0, 1.0, CELLS)
INPUTS = {"k": K, "x": X}


def for_k(gradient, model, **options):
    options = {"wrt": "k", "interpret": True} | options
    return gradient(model, INPUTS, **options).gradient["k"].values


@pytest.mark.parametrize("steady", ["matrix", "right side"])
def test_a_solve_that_was_factored_before_the_loop(gradient, steady):
    difference = np.diff(np.eye(CELLS + 1), axis=0)[:, 1:]

    def run(loop, solver, k, x):
        weights = k if steady == "matrix" else x
        solve = solver(np.eye(CELLS) + difference.T @ (weights[:, None] * difference))
        source = k**2
        if steady == "matrix":
            return loop(lambda t, n: solve(t), x, 4) ** 2
        return loop(lambda t, n: 0.5 * t + solve(source) * (n + 1), x, 4) ** 2

    def factored(matrix):
        inverse = np.linalg.inv(matrix)
        ways = (lambda r: inverse @ r, lambda r: inverse.T @ r)
        return lambda b: eb.linear_solve(lambda x: matrix @ x, b, *ways)

    def model(comm, inputs):
        eb.add_misfit(run(eb.time_loop, factored, inputs["k"][...], inputs["x"][...]))

    expected = slopes(lambda k: run(plain_loop, lambda m: lambda b: np.linalg.solve(m, b), k, X), K)
    np.testing.assert_allclose(for_k(gradient, model, ranks=1), expected, rtol=1e-11)


@pytest.mark.parametrize("place", ["in the loop", "after the loop"])
def test_an_argument_that_only_the_rule_answers_for(gradient, place):
    tied = eb.custom_gradient(lambda _, result, c: (c, 3 * c))(lambda x, k: x)

    def model(comm, inputs):
        k, x = inputs["k"][...] ** 2, inputs["x"][...]
        if place == "in the loop":
            eb.add_misfit(eb.time_loop(lambda x, n: 2 * tied(x, k), x, 1))
        else:
            eb.add_misfit(2 * tied(eb.time_loop(lambda x, n: x + 1, x, 2), k))

    np.testing.assert_allclose(for_k(gradient, model, ranks=1), 12 * K)


def test_an_argument_that_only_the_rule_reads_may_be_trimmed_too(gradient):
    tied = eb.custom_gradient(lambda _, result, c: (0 * c, c))(lambda hard, soft: hard)

    def model(comm, inputs):
        k = np.exp(inputs["k"][...])
        eb.add_misfit(eb.time_loop(lambda x, n: x + tied(X * n, k).sum(), k[1:-1], 2))

    expected = np.exp(K) * (8 + np.pad(np.ones(CELLS - 2), 1))
    np.testing.assert_allclose(for_k(gradient, model, ranks=1), expected)


@pytest.mark.parametrize(("has_wall", "unit"), [(False, 1), (True, 1), (True, 1e-8)])
def test_a_matrix_that_is_not_symmetric_is_refused_but_for_its_walls(gradient, has_wall, unit):
    """The reverse solution is level, or is zero in the one cell whose row does not fit."""
    inside = np.arange(CELLS) > 0

    def apply(x):
        lost = np.diff(np.pad(0.3 * np.diff(x), 1))
        if has_wall:
            return np.where(inside, unit * (x - lost), x)
        return x - lost / (1 + 0.3 * K)

    def model(comm, inputs):
        b = inputs["k"][...] - K[0]
        eb.add_misfit((inside | (not has_wall)) * eb.conjugate_gradient(comm, apply, b))

    if has_wall:
        matrix = np.stack([apply(column) for column in np.eye(CELLS)])
        np.testing.assert_allclose(for_k(gradient, model, ranks=1), np.linalg.solve(matrix, inside))
    else:
        with pytest.raises(eb.RunError, match="need a symmetric matrix"):
            for_k(gradient, model, ranks=1)


def test_a_wall_whose_value_has_no_derivative_need_not_be_symmetric(gradient):
    inside = np.arange(CELLS) > 0

    def run(loop, solve, k):
        def apply(x):
            return x - inside * np.diff(np.pad(k[1:] * np.diff(x), 1))

        return inside * loop(lambda x, n: solve(apply, x), inside * k, 3) ** 2

    def model(comm, inputs):
        def solve(apply, b):
            return eb.conjugate_gradient(comm, apply, b)

        eb.add_misfit(run(eb.time_loop, solve, inputs["k"][...]))

    def plain_solve(apply, b):
        return np.linalg.solve(np.stack([apply(column) for column in np.eye(CELLS)], 1), b)

    expected = slopes(lambda k: run(plain_loop, plain_solve, k), K)
    np.testing.assert_allclose(for_k(gradient, model, ranks=1), expected, rtol=1e-9, atol=1e-14)


@pytest.mark.parametrize("penalty", [1e5, 1e8, 1e12, 1e20])
def test_a_penalty_does_not_hide_unsolved_rows(forward, penalty):
    weights = np.where(np.arange(CELLS) == 0, penalty, 1.0)

    def apply(x):
        return weights * x - np.diff(np.pad(np.diff(x), 1))

    def model(comm, inputs):
        eb.add_misfit(eb.conjugate_gradient(comm, apply, weights * inputs["k"][...]))

    matrix = np.stack([apply(column) for column in np.eye(CELLS)])
    misfit = forward(model, INPUTS, ranks=1, interpret=True).misfit
    assert misfit == pytest.approx(np.linalg.solve(matrix, weights * K).sum(), rel=1e-10)


def test_rows_of_zeros_on_land_are_no_lack_of_symmetry(gradient):
    wet = np.arange(CELLS) > 0

    def apply(x):
        return wet * (x - np.diff(np.pad(0.3 * np.diff(x), 1)))

    def model(comm, inputs):
        eb.add_misfit(wet * eb.conjugate_gradient(comm, apply, wet * inputs["k"][...]))

    matrix = np.stack([apply(column) for column in np.eye(CELLS)])[1:, 1:]
    expected = [0, *np.linalg.solve(matrix, np.ones(CELLS - 1))]
    np.testing.assert_allclose(for_k(gradient, model, ranks=1), expected, rtol=1e-10)


@pytest.mark.parametrize(
    ("term", "expected"),
    [
        (lambda x, two: x * two, X),
        (lambda x, two: x / two, -X / 4),
        (lambda x, two: two / x, 1 / X),
        (lambda x, two: 3 / two + 0 * x, -0.75 + 0 * X),
        (lambda x, two: x**two, X**2 * np.log(X)),
    ],
)
def test_a_constant_with_a_rule(gradient, term, expected):
    two = eb.custom_gradient(lambda _, result, c: (c,))(lambda k: np.full_like(k, 2.0))

    def model(comm, inputs):
        eb.add_misfit(term(inputs["x"][...], two(inputs["k"][...])))

    np.testing.assert_allclose(for_k(gradient, model, ranks=1), expected, rtol=1e-13)


@pytest.mark.parametrize("sign", [1, -1])
def test_a_rule_sees_the_same_zeros_in_kernels(gradient, sign):
    @eb.custom_gradient(lambda _, result, c: (np.copysign(np.maximum(abs(c), 1e-3), sign * c),))
    def floored(x):
        return x

    def model(comm, inputs):
        def step(t, n):
            return eb.shift(1 / (floored(t) + 3), 0, 1) * inputs["rate"]

        eb.add_misfit(eb.time_loop(step, inputs["start"][...], steps=2) ** 2)

    rng = np.random.default_rng(0)
    inputs = {"start": rng.random((3, 16, 24)), "rate": rng.normal(size=(3, 16, 24))}
    plain, compiled = (
        gradient(model, inputs, wrt="start", ranks=1, interpret=way).gradient["start"].values
        for way in (True, False)
    )
    np.testing.assert_array_equal(compiled, plain)


def times(factor):
    return eb.custom_gradient(lambda _, result, c: (c * factor,))(lambda x: x * factor)


def swap(comm, x):
    other = (comm.rank + 1) % comm.size
    return comm.sendrecv(x, dest=other, source=other)


def over_a_solution(comm, k, x):
    return times(eb.conjugate_gradient(comm, lambda v: (1 + k) * v, x))(x)


def through_a_sum(comm, k, x):
    rule = eb.custom_gradient(lambda _, result, c: (comm.allreduce(c) * k,))
    return x * rule(lambda x: comm.sum(k * x))(x)


def through_a_message(comm, k, x):
    rule = eb.custom_gradient(lambda _, result, c: (k * swap(comm, c),))
    return rule(lambda x: swap(comm, k * x))(x)


def over_an_open_sum(comm, k, x):
    total = comm.iallreduce(k.sum())
    rule = eb.custom_gradient(lambda given, result, c: (c * result / given[0],))
    return rule(lambda x: x * total.wait())(x)


def leaving_a_sum_open(comm, k, x):
    rule = eb.custom_gradient(lambda _, result, c: (2 * c[0],))
    twice, total = rule(lambda k: (2 * k, comm.iallreduce(k.sum())))(k)
    return twice * total.wait()


def over_a_loop_of_no_turns(comm, k, x):
    return times(eb.while_loop(lambda k: comm.sum(k) > 100, np.ones_like, k, most=1))(x)


def with_no_argument(comm, k, x):
    return eb.custom_gradient(lambda *_: ())(lambda: k * x)()


def in_an_inner_function(comm, k, x):
    return eb.custom_gradient(lambda _, result, c: (c * k,))(lambda x: times(k)(x))(x)


def over_a_received_value(comm, k, x):
    return times(swap(comm, k))(x)


def from_another_line(comm, k, x):
    factor = k if comm.rank == 0 else 1.0
    rule = eb.custom_gradient(lambda _, result, c: (factor * swap(comm, c),))
    couple = rule(lambda x: swap(comm, factor * x))
    if comm.rank == 0:
        return eb.stop_gradient(couple(x))
    return couple(x)


def squares_of(terms):
    def model(comm, inputs):
        mine = slice(CELLS * comm.rank // comm.size, CELLS * (comm.rank + 1) // comm.size)
        eb.add_misfit(terms(comm, inputs["k"][mine], inputs["x"][mine]) ** 2, own=True)

    return model


@pytest.mark.parametrize(
    "terms",
    [
        over_a_solution,
        through_a_sum,
        through_a_message,
        over_an_open_sum,
        leaving_a_sum_open,
        over_a_loop_of_no_turns,
        with_no_argument,
        in_an_inner_function,
        over_a_received_value,
        from_another_line,
    ],
)
def test_a_way_that_no_rule_covers_is_refused(gradient, terms):
    with pytest.raises(
        eb.Error, match=r"test_custom_rules.py:\d+: this function has a custom rule, but"
    ):
        for_k(gradient, squares_of(terms), ranks=RANKS)


def hidden_as_advised(comm, k, x):
    return times(eb.stop_gradient(eb.conjugate_gradient(comm, lambda v: (1 + k) * v, x)))(k)


def only_recorded(comm, k, x):
    eb.record("seen", comm.sum(times(k)(x)))
    return k * x


def beside_a_solver_with_the_same_tag(comm, k, x):
    def solve(b):
        return b / k + 0 * swap(comm, b / k)

    solution = eb.linear_solve(lambda v: k * v, x, solve, solve)
    rule = eb.custom_gradient(lambda _, result, c: (swap(comm, c),))
    return rule(lambda x: swap(comm, x))(solution)


@pytest.mark.parametrize(
    ("terms", "plain"),
    [
        (hidden_as_advised, lambda k: k * X / (1 + k.real)),
        (only_recorded, lambda k: k * X),
        (beside_a_solver_with_the_same_tag, lambda k: X / k),
    ],
)
def test_a_rule_that_hides_nothing_is_accepted(gradient, terms, plain):
    found = for_k(gradient, squares_of(terms), ranks=RANKS)
    np.testing.assert_allclose(found, slopes(lambda k: plain(k) ** 2, K), rtol=1e-9)


def test_a_film_beside_deep_water_is_solved(forward):
    noise = np.random.default_rng(0).random((12, 12))
    depth = np.pad(4000 * (0.5 + noise[1:-1, 1:-1]), 1, constant_values=1e-3)
    depth[4:6, 4:7] = 1e-3

    def apply(x):
        ways = [(shift, axis) for shift in (1, -1) for axis in (0, 1)]
        faces = {way: np.minimum(np.roll(depth, *way), depth) for way in ways}
        return depth * x + 1.5 * sum(h * (x - np.roll(x, *way)) for way, h in faces.items())

    def model(comm, inputs):
        eb.add_misfit(eb.conjugate_gradient(comm, apply, depth * noise)[2, 3])

    matrix = np.stack([apply(column.reshape(12, 12)).ravel() for column in np.eye(144)])
    expected = np.linalg.solve(matrix, (depth * noise).ravel()).reshape(12, 12)[2, 3]
    assert forward(model, {}, ranks=1, interpret=True).misfit == pytest.approx(expected, rel=1e-8)
