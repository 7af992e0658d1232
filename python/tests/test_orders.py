"""A slope behind an infinity is given only where it is proved to be zero."""

import itertools

import numpy as np
import pytest
from complex_step import slopes
from plain_python import plain_loop

import ebbtide as eb

X, START = np.array([1.0, 0.8, 0.0, 1.2, 0.9, 0.7]), np.linspace(1.0, 2.0, 6)


def run(gradient, terms, x=X, **options):
    def model(comm, inputs):
        eb.add_misfit(terms(inputs["x"][...]))

    return gradient(model, {"x": x}, **{"wrt": "x", "ranks": 1, "interpret": True} | options)


def hill(x, n=2):
    return 1 / (1 + (0.5 / x) ** n)


def safe_hill(x, n=2):
    return x**n / (x**n + 0.5**n)


def before_a_loop(x):
    square = (0.5 / x) ** 2
    return eb.time_loop(lambda h, n: h + 1 / (h + square), START, 3)


def grazing(loop, uptake):
    return lambda x: loop(lambda h, n: h - 0.1 * np.sqrt(1 + h) * uptake(h), x, 3)


FLAT = {
    "a Hill function": (hill, safe_hill),
    "of a cube": (lambda x: hill(x, 3), lambda x: safe_hill(x, 3)),
    "of a fraction": (lambda x: hill(x, 1.75), lambda x: (X > 0) * safe_hill(x, 1.75)),
    "as a product": (lambda x: 1 / (1 + (0.5 / x) * (0.5 / x)), safe_hill),
    "divided twice": (lambda x: 1 / (1 + 0.25 / x / x), safe_hill),
    "by a negative power": (lambda x: 1 / (1 + (2 * x) ** -2.0), safe_hill),
    "by a logarithm": (lambda x: 1 / (1 + np.exp(-2 * np.log(2 * x))), safe_hill),
    "by powers of ten": (lambda x: 1 / (1 + 10 ** (-2 * np.log10(2 * x))), safe_hill),
    "with an active constant": (
        lambda x: 1 / (1 + (x[0] / x) ** 2),
        lambda x: x**2 / (x**2 + x[0] ** 2),
    ),
    "of a speed": (
        lambda x: hill(np.sqrt(x**2 + (x * x[0]) ** 2)),
        lambda x: safe_hill(x * np.sqrt(1 + x[0] ** 2)),
    ),
    "of a root that is not zero": (
        lambda x: hill(x * np.sqrt(x[0])),
        lambda x: safe_hill(x * np.sqrt(x[0])),
    ),
    "of a floor": (lambda x: hill(np.maximum(x, 0.0)), safe_hill),
    "of a Hill function": (lambda x: hill(hill(x, 1)), lambda x: safe_hill(safe_hill(x, 1))),
    "a squared sum": (lambda x: 1 / (1 + 0.5 / x) ** 2, lambda x: safe_hill(x, 1) ** 2),
    "a sum to the power -2": (lambda x: (1 + 0.5 / x) ** -2.0, lambda x: safe_hill(x, 1) ** 2),
    "a fourth power under a root": (
        lambda x: 1 / np.sqrt(1 + (1 / x) ** 4),
        lambda x: x**2 / np.sqrt(x**4 + 1),
    ),
    "beside a pole": (lambda x: 1 / (1 / x + (1 / x) ** 2), lambda x: x**2 / (x + 1)),
    "on faces": (
        lambda x: 1 / (((1 / x) ** 2)[1:] + ((1 / x) ** 2)[:-1]),
        lambda x: (x[1:] * x[:-1]) ** 2 / (x[1:] ** 2 + x[:-1] ** 2),
    ),
    "of a column": (lambda x: x[0] + 1 / np.sum((1 / x) ** 2), lambda x: x[0]),
    "an angle": (lambda x: np.arctan((1 / x) ** 2), lambda x: -np.arctan(x**2)),
    "a step": (lambda x: np.tanh(-np.log(x)), lambda x: (1 - x**2) / (1 + x**2)),
    "a power by logarithms": (lambda x: np.exp(3 * np.log(x)), lambda x: x**3),
    "a log-normal curve": (
        lambda x: np.exp(-(np.log(x) ** 2)),
        lambda x: np.exp(-(np.log(x[X > 0]) ** 2)),
    ),
    "a pole beside a logarithm": (
        lambda x: np.exp(np.log(1 + x) - 1 / x),
        lambda x: (1 + x[X > 0]) * np.exp(-1 / x[X > 0]),
    ),
    "a decay under a root": (
        lambda x: 1 / np.sqrt(1 + 1 / np.exp(-1 / x)),
        lambda x: 1 / np.sqrt(1 + np.exp(1 / x[X > 0])),
    ),
    "a growth under a root": (
        lambda x: 1 / np.sqrt(1 + 2 ** (1 / x)),
        lambda x: 1 / np.sqrt(1 + 2 ** (1 / x[X > 0])),
    ),
    "a power that decays under a root": (
        lambda x: 1 / np.sqrt(1 + 1 / 0.5 ** (1 / x)),
        lambda x: 1 / np.sqrt(1 + 2 ** (1 / x[X > 0])),
    ),
    "before a loop": (
        before_a_loop,
        lambda x: plain_loop(lambda h, n: h + x**2 / (h * x**2 + 0.25), START, 3),
    ),
    "in a loop": (grazing(eb.time_loop, hill), grazing(plain_loop, safe_hill)),
    "in a branch": (lambda x: eb.when(x[0] > 0, lambda: hill(x), lambda: x), safe_hill),
}
KERNELS = ["a Hill function", "a step", "on faces", "before a loop", "in a loop"]


@pytest.mark.parametrize(
    ("name", "interpret"), [(name, True) for name in FLAT] + [(name, False) for name in KERNELS]
)
def test_a_steep_infinity_hides_no_slope(gradient, name, interpret):
    terms, plain = FLAT[name]
    found = run(gradient, terms, interpret=interpret).gradient["x"].values
    np.testing.assert_allclose(found, slopes(plain, X), rtol=1e-12, atol=1e-15)


def squared_in_the_state(x):
    return eb.time_loop(lambda square, n: 1 / np.sqrt(1 + square), (0.5 / x) ** 2, 1)


SLOPED = {
    "a power of 1": lambda x: hill(x, 1.0),
    "a square under a root": lambda x: 1 / np.sqrt(1 + (0.5 / x) ** 2),
    "a cube under its root": lambda x: 1 / np.cbrt(1 + (0.5 / x) ** 3),
    "a root under the square": lambda x: hill(np.sqrt(x)),
    "a root in a difference": lambda x: hill(1 - np.exp(-np.sqrt(x))),
    "a root of a neighbour": lambda x: hill(np.sqrt(x)[1:] * x[0]),
    "a root of an infinity": lambda x: hill(1 / np.sqrt(1 + 1 / x)),
    "a pole beside a finite square": lambda x: 1 / (1 / x + (1 / (1 + x)) ** 2),
    "a pole times a finite one": lambda x: 1 / (1 + (1 / x) * (1 / (x - 3))),
    "a pole that is chosen": lambda x: 1 / np.where(X > 0, (1 / x) ** 2, 1 / x),
    "the lesser of two poles": lambda x: 1 / np.minimum((1 / x) ** 2, 1 / x),
    "a pole next to a square": lambda x: 1 / (((1 / x) ** 2)[1:] + (1 / x)[:-1]),
    "a gentle step": lambda x: np.tanh(-0.5 * np.log(x)),
    "a squared logarithm": lambda x: 1 / (1 + np.log(x) ** 2),
    "a pole beside a softplus": lambda x: 1 / (1 / x + np.log1p(np.exp(1 / x))),
    "a decay undone": lambda x: 1 / np.log(0.9 * np.exp(-1 / x)),
    "a square in the state": squared_in_the_state,
}


@pytest.mark.parametrize(
    ("name", "interpret"), [(name, True) for name in SLOPED] + [("a root under the square", False)]
)
def test_any_other_still_fails(gradient, name, interpret):
    with pytest.raises(eb.RunError, match="gradient for `x` is not finite"):
        run(gradient, SLOPED[name], interpret=interpret)


@pytest.mark.parametrize("interpret", [True, False])
def test_a_hill_function_may_be_calibrated_at_zero(gradient, interpret):
    def model(comm, inputs):
        eb.add_misfit(1 / (1 + (inputs["k"][...] / inputs["x"][...]) ** inputs["n"][...]))

    def result(n):
        inputs = {"x": X, "k": 0.5, "n": n}
        return gradient(model, inputs, wrt=["x", "k", "n"], interpret=interpret).gradient

    n, x = np.where(X > 0, 0.5, 2.0), np.where(X > 0, X, 1.0)
    found, slope = result(n), (X > 0) * safe_hill(x, n) * (1 - safe_hill(x, n))
    np.testing.assert_allclose(found["x"], slope * n / x, rtol=1e-12)
    np.testing.assert_allclose(found["n"], slope * np.log(2 * x), rtol=1e-12)
    np.testing.assert_allclose(found["k"], -np.sum(slope * n) / 0.5, rtol=1e-12)
    with pytest.raises(eb.RunError, match="gradient for `x` is not finite"):
        result(np.where(X > 0, 2.0, 1.0))


@pytest.mark.xfail(strict=True, raises=eb.RunError, reason="orders are not carried in the state")
def test_an_infinity_in_the_state_keeps_its_order(gradient):
    result = run(gradient, lambda x: eb.time_loop(lambda r, n: 1 / (1 + r**2), 0.5 / x, 1))
    np.testing.assert_allclose(result.gradient["x"], slopes(safe_hill, X), atol=1e-15)


POWERS = {
    "a growth": lambda x: 2 * np.exp(1 / x),
    "a softplus": lambda x: 1 + np.exp(1 / x),
    "by expm1": lambda x: np.expm1(1 / x),
    "a power of two": lambda x: 2 ** (1 / x),
    "a power of a half": lambda x: 0.5 ** (1 / x),
    "a negative power": lambda x: 0.9 * 10 ** (-1 / x),
}


@pytest.mark.parametrize("interpret", [True, False])
@pytest.mark.parametrize("name", POWERS)
def test_an_exponential_that_a_logarithm_undoes_fails(gradient, name, interpret):
    with pytest.raises(eb.RunError, match="gradient for `x` is not finite"):
        run(gradient, lambda x: 1 / np.log(POWERS[name](x)), interpret=interpret)


@pytest.mark.parametrize("name", POWERS)
def test_a_mask_still_hides_such_an_exponential(gradient, name):
    def terms(x):
        return 1 / np.log(POWERS[name](np.where(X > 0, x, 0.0)))

    found = run(gradient, terms).gradient["x"].values
    wanted = slopes(lambda x: 1 / np.log(POWERS[name](x)), X[X > 0])
    np.testing.assert_allclose(found, np.insert(wanted, 2, 0.0), rtol=1e-12)


def test_an_angle_between_two_infinities_is_a_kink(gradient):
    assert run(gradient, lambda x: np.arctan2(1 / x**2, (1 + x) / x**2)).kinks == 1
    assert run(gradient, lambda x: np.arctan2(1 / x**2, 1 / (1 + x))).kinks == 0


def test_a_root_of_a_flat_zero_is_a_kink_as_for_a_speed(gradient):
    assert run(gradient, lambda x: np.sqrt(hill(x))).kinks == 1


def test_a_tracer_may_decay_through_the_least_numbers(gradient):
    x = np.array([1e-100, 1e-200, 1e-305, 1e-320, 0.0])
    np.testing.assert_allclose(run(gradient, hill, x).gradient["x"], 0.0, atol=1e-98)


def test_three_powers_give_a_slope_only_if_their_product_is_above_one(gradient):
    def model(comm, inputs):
        a, b, c = inputs["n"][...]
        eb.add_misfit(1 / (1 + (1 + 1 / inputs["x"][...] ** a) ** b) ** c)

    traced = eb.trace(model, {"x": 0.0, "n": np.ones(3)})
    for n in itertools.product([0.25, 1.0, 2.0], repeat=3):
        try:
            found = gradient(traced, {"x": 0.0, "n": np.array(n)}, wrt="x", interpret=True)
        except eb.RunError:
            assert np.prod(n) <= 1, n
        else:
            assert np.prod(n) > 1 and found.gradient["x"] == 0, n


STEEP = {
    "a root of an infinity": lambda x: 1 / np.sqrt(1 + 1 / x),
    "a Hill function of a half": lambda x: hill(x, 0.5),
    "a root by logarithms": lambda x: np.exp(0.5 * np.log(x)),
    "a law of the wall": lambda x: 0.4 / np.log(x / 2),
}


@pytest.mark.parametrize("name", STEEP)
def test_a_square_of_a_steep_zero_is_a_kink(gradient, name):
    steep = STEEP[name]
    assert run(gradient, lambda x: steep(x) ** 2).kinks == 1
    assert run(gradient, lambda x: np.where(X > 0, steep(x) ** 2, 0.0)).kinks == 0
    assert run(gradient, lambda x: steep(np.where(X > 0, x, 0.0)) ** 2).kinks == 0
