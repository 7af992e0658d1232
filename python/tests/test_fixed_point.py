"""Equations that are solved by iteration, against closed forms and dense linear algebra."""

import warnings
from dataclasses import dataclass

import numpy as np
import pytest
from complex_step import slopes
from plain_python import plain_loop

import ebbtide as eb


def by_a_loop(comm, residual, improve, start):
    return eb.while_loop(
        lambda h: comm.sum(residual(h) ** 2) > 1e-20, improve, start, most=20, slopes="turns"
    )


def by_the_equation(comm, residual, improve, start):
    return eb.fixed_point(comm, improve, start)


def lakes(gradient, solve, start, ranks=2):
    """Implicit steps of lakes that gain q = 1 and lose k h², and so settle at h = 2."""

    def model(comm, inputs):
        grid = eb.Grid(comm, (2, 2))
        k, q = grid.read(inputs["k"]), grid.read(inputs["q"])

        def step(old, n):
            def residual(h):
                return h - old - (q - k * h * h)

            return solve(comm, residual, lambda h: h - residual(h) / (1 + 2 * k * h), old)

        eb.add_misfit(0.5 * (eb.time_loop(step, grid.read(inputs["start"]), 60) - 2.5) ** 2)

    given = {name: np.full((2, 2), x) for name, x in {"k": 0.25, "q": 1.0, "start": start}.items()}
    result = gradient(model, given, wrt=[*given], ranks=ranks)
    return result, [float(result.gradient[name][0, 0]) for name in given]


def test_an_idle_loop_that_is_far_from_its_limit_only_warns(gradient):
    def by_a_sign(comm, residual, improve, start):
        return eb.while_loop(
            lambda h: comm.sum(residual(h)) > 1, improve, start, most=20, slopes="turns"
        )

    with pytest.warns(UserWarning, match=r"point\.py:\d+ never took a turn.*`fixed_point`"):
        result, found = lakes(gradient, by_a_sign, 2.0)
    assert found == [0, 0, -0.5]
    assert result.kinks == 60


def test_a_loop_that_comes_to_rest_counts_kinks_with_no_warning(gradient):
    with warnings.catch_warnings(action="error"):
        result, found = lakes(gradient, by_a_loop, 1.0, ranks=1)
    assert found == pytest.approx([2, -0.5, 0], abs=1e-8)
    assert 0 < result.kinks < 60 and "took no turn at times" in repr(result)


def test_a_loop_that_only_counts_makes_no_kink(gradient):
    def model(comm, inputs):
        state = inputs["x"][...], inputs["turns"][...]
        x, _ = eb.while_loop(lambda s: s[1] > 0, lambda s: (s[0] ** 2, s[1] - 1), state, most=3)
        eb.add_misfit(x)

    result = gradient(model, {"x": 3.0, "turns": 0}, wrt="x", ranks=1, interpret=True)
    assert (result.gradient["x"], result.kinks) == (1, 0)


@pytest.mark.parametrize("ranks", [1, 2, 4])
@pytest.mark.parametrize("start", [1.0, 2.0])
def test_newton_has_the_equations_slopes_from_any_start(gradient, start, ranks):
    result, found = lakes(gradient, by_the_equation, start, ranks)
    assert found == pytest.approx([2, -0.5, 0], abs=1e-12)
    assert result.kinks == 0


N = 6
SOURCE, LOSS, SEEN = np.random.default_rng(0).uniform(1, 2, (3, N, N))
SIDES = (0, 1), (0, -1), (1, 0), (-1, 0)


def imbalance(h, old, source, loss, around, mean):
    """An implicit step of diffusion, with a loss that also feels the mean of the whole field."""
    return h - old + 4 * h - around(h) + loss * h**3 + 0.1 * mean(h) * h - source


def jacobi(comm, f, h, loss, around):
    return h - f(h) / (5.2 + 3 * loss * h**2)


def newton(comm, f, h, loss, around):
    def matrix(x):
        return (5.1 + 3 * loss * h**2) * x - around(x)

    return h - eb.conjugate_gradient(comm, matrix, f(h))


def nested(comm, f, h, loss, around):
    b, diagonal = f(h), 5.1 + 3 * loss * h**2
    return h - eb.fixed_point(comm, lambda x: (b + around(x)) / diagonal, 0 * h)


def diffusion(method):
    def model(comm, inputs):
        grid = eb.Grid(comm, (N, N), periodic=True)
        source, loss, seen = (grid.read(inputs[name]) for name in ("source", "loss", "seen"))

        def around(h):
            padded = grid.exchange(h)
            return sum(grid.at(padded, y=y, x=x) for y, x in SIDES)

        def step(old, n):
            def f(h):
                return imbalance(h, old, source, loss, around, lambda h: grid.sum(h) / N**2)

            return eb.fixed_point(comm, lambda h: method(comm, f, h, loss, around), old, most=200)

        eb.add_misfit((eb.time_loop(step, 0 * seen, 3) - seen) ** 2)

    return model


def plain_diffusion(loss):
    def around(h):
        return sum(np.roll(h, side, (0, 1)) for side in SIDES)

    def step(old, n):
        def f(h):
            return imbalance(h, old, SOURCE, loss, around, np.mean)

        return plain_loop(lambda h, _: jacobi(None, f, h, loss, around), old, 120)

    return (plain_loop(step, 0 * SEEN, 3) - SEEN) ** 2


GIVEN = {"source": SOURCE, "loss": LOSS, "seen": SEEN}


@pytest.mark.parametrize("ranks", [1, 3, 4])
@pytest.mark.parametrize("method", [jacobi, newton, nested])
def test_an_update_may_exchange_sum_and_solve(gradient, method, ranks):
    found = gradient(diffusion(method), GIVEN, wrt="loss", ranks=ranks, interpret=True)
    np.testing.assert_allclose(found.gradient["loss"], slopes(plain_diffusion, LOSS), rtol=1e-8)


def test_the_bits_do_not_depend_on_how_the_job_runs(gradient):
    ways = [{"interpret": True}, {}, {"delays": 1}, {"delays": 2, "ranks_per_process": 1}]
    runs = [
        gradient(diffusion(jacobi), GIVEN, wrt="loss", ranks=4, fresh=True, **way) for way in ways
    ]
    assert len({run.checksum for run in runs}) == 1


@dataclass
class Ocean:
    heat: eb.Array
    level: eb.Array


@pytest.mark.parametrize("ranks", [1, 3, 5])
def test_unknowns_may_differ_in_units_and_be_shared(gradient, ranks):
    def model(comm, inputs):
        q = inputs["q"][4 * comm.rank // comm.size : 4 * (comm.rank + 1) // comm.size]

        def update(now):
            return Ocean(0.1 * now.heat + 1e12 * q, 0.9 * now.level + 1e-24 * comm.sum(now.heat))

        end = eb.fixed_point(comm, update, Ocean(np.zeros(q.shape), 0))
        eb.add_misfit(1e12 * end.level)

    result = gradient(model, {"q": np.arange(4.0)}, wrt="q", ranks=ranks, interpret=True)
    assert result.misfit == pytest.approx(6 / 0.09, rel=1e-8)
    np.testing.assert_allclose(result.gradient["q"], 1 / 0.09, rtol=1e-8)


def scalar(run, update, guess, p, **options):
    def model(comm, inputs):
        p = inputs["p"][...]
        eb.add_misfit(eb.fixed_point(comm, lambda x: update(x, p), guess * p, **options))

    return run(model, {"p": p}, ranks=1, interpret=True)


@pytest.fixture
def slope(gradient):
    def run(*given, **options):
        return float(gradient(*given, wrt="p", **options).gradient["p"])

    return run


def test_an_update_may_ignore_its_argument(slope):
    assert scalar(slope, lambda x, p: p * p, 1, 3.0) == 6


def test_a_guess_has_no_derivative(slope):
    assert scalar(slope, lambda x, p: np.cos(x), 1, 3.0) == 0


def test_an_update_may_hold_a_loop_and_a_branch(slope):
    def update(x, p):
        heron = eb.for_loop(lambda x, _: (x + p / x) / 2, x, 2)
        return eb.when(p > 0, lambda: heron, lambda: x)

    assert scalar(slope, update, 0.5, 4.0) == pytest.approx(0.25, rel=1e-12)


LINE = r".*test_fixed_point\.py:\d+"


def test_a_solve_that_does_not_converge_fails(forward):
    with pytest.raises(eb.RunError, match=f"the fixed point did not converge.* in 50 turns{LINE}"):
        scalar(forward, lambda x, p: p - x, 0, 1.0, most=50)
    with pytest.raises(eb.RunError, match=f"fixed point gave a number that is not finite{LINE}"):
        scalar(forward, lambda x, p: p + x * x, 0, 1.0)


@pytest.mark.parametrize("growth", [0.9999, 1.0, -1.0, 1.5, 1e9])
def test_an_adjoint_that_does_not_converge_fails(slope, forward, growth):
    def update(x, p):
        return p + growth * (x - p)

    assert scalar(forward, update, 1, 2.0).misfit == 2
    with pytest.raises(eb.RunError, match=f"the adjoint of the fixed point did not converge{LINE}"):
        scalar(slope, update, 1, 2.0)


def test_a_solution_of_zero_needs_an_absolute_tolerance(slope):
    def update(x, p):
        return x / 2 + (p - 1)

    with pytest.raises(eb.RunError, match="needs `absolute`"):
        scalar(slope, update, 1, 1.0, most=100)
    assert scalar(slope, update, 1, 1.0, most=100, absolute=1e-12) == pytest.approx(2, rel=1e-9)


REFUSED = {
    "must return the structure": (lambda x, p: (x, x), {}),
    "cannot be in a custom function": (lambda x, p: eb.add_misfit(x) or x, {}),
    "is not in": (lambda x, p: p, {"tolerance": 0}),
    "`absolute` cannot be": (lambda x, p: p, {"absolute": -1}),
    "`most` cannot be 0": (lambda x, p: p, {"most": 0}),
}


@pytest.mark.parametrize("message", REFUSED)
def test_a_mistake_is_refused(slope, message):
    update, options = REFUSED[message]
    with pytest.raises(eb.Error, match=message):
        scalar(slope, update, 1, 1.0, **options)


def with_a_sum(overlaps):
    def model(comm, inputs):
        q = inputs["q"][comm.rank :: comm.size]
        request = comm.isum(q) if overlaps else None
        eb.add_misfit(eb.fixed_point(comm, lambda x: q + comm.isum(x).wait() / 9, q))
        if overlaps:
            eb.add_misfit(0 * request.wait())

    return model


def test_an_update_may_make_a_non_blocking_sum(gradient):
    result = gradient(with_a_sum(False), {"q": np.ones(2)}, wrt="q", ranks=2, interpret=True)
    np.testing.assert_allclose(result.gradient["q"], 9 / 7, rtol=1e-9)


def test_but_not_while_another_is_open(gradient):
    with pytest.raises(eb.Error, match="starts a sum"):
        gradient(with_a_sum(True), {"q": np.ones(2)}, wrt="q", ranks=2, interpret=True)


@pytest.mark.xfail(strict=True, raises=eb.RunError, reason="its adjoint's series grows")
def test_a_guess_may_lie_on_a_solution_that_repels(gradient):
    def model(comm, inputs):
        eb.add_misfit(eb.fixed_point(comm, lambda x: 2 * x - inputs["q"][...], eb.ones(2)))

    result = gradient(model, {"q": np.ones(2)}, wrt="q", ranks=1, interpret=True)
    np.testing.assert_allclose(result.gradient["q"], 1)
