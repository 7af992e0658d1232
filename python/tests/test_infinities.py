"""No slope hides behind an infinity, and every kink is counted."""

import numpy as np
import pytest
from complex_step import slopes
from plain_python import plain_loop

import ebbtide as eb

K, HEAD = np.array([1.0, 0.8, 0.0, 1.2, 0.9, 0.7]), np.linspace(3.0, 0.5, 6) ** 2
WET = K > 0


def harmonic(k):
    return 2 / (1 / k[:-1] + 1 / k[1:])


def safe_harmonic(k):
    return 2 * k[:-1] * k[1:] / (k[:-1] + k[1:])


def heads(loop, flux):
    return loop(lambda h, n: h + 0.1 * np.diff(np.pad(flux(h), 1)), HEAD, 4) ** 2


def resisted(k):
    """The infinity is made before the loop, and meets its division inside."""
    resistance = 1 / k[:-1] + 1 / k[1:]
    return heads(eb.time_loop, lambda h: np.diff(h) / (resistance + h[1:] ** 2))


def safe_resisted(k):
    mean = safe_harmonic(k) / 2
    return heads(plain_loop, lambda h: np.diff(h) * mean / (1 + mean * h[1:] ** 2))


def run(gradient, terms, k=K, **options):
    def model(comm, inputs):
        eb.add_misfit(terms(inputs["k"][...]))

    return gradient(model, {"k": k}, **{"wrt": "k", "ranks": 1, "interpret": True} | options)


HIDDEN = {
    "a harmonic mean": harmonic,
    "by powers": lambda k: (k[:-1] ** -1.0 + k[1:] ** -1.0) ** -1.0,
    "of a whole column": lambda k: 1 / np.sum(1 / k),
    "an uptake": lambda k: 1 / (1 + 0.5 / k),
    "a logarithm undone": lambda k: np.exp(np.log(k) + 1),
    "an angle": lambda k: np.arctan(1 / k),
    "across a loop's edge": resisted,
    "in the state": lambda k: 1 / eb.time_loop(lambda r, n: r + 1, 1 / k, 3),
    "in a branch": lambda k: 1 / eb.when(k[0] > 0, lambda: 1 / k, lambda: k),
    "under a root": lambda k: 1 / np.sqrt(1 / k**2 + 0.25),
    "under a cube root": lambda k: 1 / np.cbrt(1 / (k * k * k) + 0.25),
    "under a power": lambda k: (k**-3.0 + 0.25) ** (-1 / 3),
    "under a logarithm": lambda k: np.exp(-np.log1p(2 / k)),
    "a logarithm of a cube": lambda k: np.exp(np.log(k**3) / 3),
    "a root in a loop": lambda k: heads(eb.time_loop, lambda h: 1 / np.hypot(1 / k, h)[1:]),
    "on a diagonal": lambda k: eb.tridiagonal(-0.1, 1 + 1 / k, -0.1, HEAD + 0 * k)[0],
}


@pytest.mark.parametrize("name", HIDDEN)
def test_a_slope_behind_an_infinity_fails_the_job(gradient, name):
    with pytest.raises(eb.RunError, match="gradient for `k` is not finite") as error:
        run(gradient, HIDDEN[name])
    assert error.match(r"test_infinities.py:\d+") and error.match("mask those cells")


def test_it_fails_in_kernels_too(gradient):
    with pytest.raises(eb.RunError, match="gradient for `k` is not finite"):
        run(gradient, resisted, interpret=False)


def test_it_fails_across_ranks(gradient):
    def model(comm, inputs):
        other = 1 - comm.rank
        resistance = comm.sendrecv(1 / inputs["k"][comm.rank + 1], dest=other, source=other)
        eb.add_misfit(1 / (1 + resistance), own=True)

    with pytest.raises(eb.RunError, match="gradient for `k` is not finite"):
        gradient(model, {"k": K}, wrt="k", ranks=2, interpret=True)


FACES = WET[:-1] & WET[1:]
HARMLESS = {
    "masked afterwards": (
        lambda k: np.where(FACES, harmonic(k), 0.0),
        lambda k: FACES * safe_harmonic(k),
    ),
    "multiplied by a mask": (lambda k: FACES * harmonic(k), lambda k: FACES * safe_harmonic(k)),
    "masked beforehand": (lambda k: harmonic(k * WET), lambda k: safe_harmonic(k * WET)),
    "masked before a loop": (
        lambda k: resisted(np.where(WET, k, 0.0)),
        lambda k: safe_resisted(k * WET),
    ),
    "a masked column": (lambda k: k[0] + 1 / np.sum(1 / (k * WET)), lambda k: k[0]),
    "masked under a root": (
        lambda k: 1 / np.sqrt(1 / (k * WET) ** 2 + 0.25),
        lambda k: WET * k / np.sqrt(1 + 0.25 * k**2),
    ),
    "a root of what is finite again": (
        lambda k: np.sqrt(0.1 + 1 / (1 + 1 / k**2)) + np.log(0.1 + 1 / (1 + 1 / k**2)),
        lambda k: np.sqrt(0.1 + k**2 / (1 + k**2)) + np.log(0.1 + k**2 / (1 + k**2)),
    ),
    "a square with no root": (lambda k: 1 / (1 + 1 / k**2), lambda k: k**2 / (1 + k**2)),
    "a constant infinity beside the state": (
        lambda k: heads(eb.time_loop, lambda h: 1 / (np.where(WET, 1, np.inf) + h / (1 + k))[1:]),
        lambda k: heads(plain_loop, lambda h: (WET / (1 + h / (1 + k)))[1:]),
    ),
    "a constant infinity in a state": (
        lambda k: eb.time_loop(lambda h, n: 1 / (np.where(WET, 1, np.inf) + h), 1 / (1 + k), 2),
        lambda k: WET / (1 + 1 / (1 + 1 / (1 + k))),
    ),
    "a masked infinity in a state": (
        lambda k: eb.time_loop(lambda s, n: (s[0], 1 / (s[0] + s[1])), (1 / (k * WET), k), 2)[1],
        lambda k: WET * k / (1 + k * k / (1 + k * k)),
    ),
    "limited": (lambda k: 1 / np.minimum(1 / k, 5.0), lambda k: k * WET),
    "a constant zero": (lambda k: 1 / (1 + (k + 1) / K), lambda k: K / (K + k + 1)),
    "flattened": (lambda k: np.exp(-1 / k), lambda k: np.exp(-1 / k[WET])),
    "an overflow": (
        lambda k: 1 / (k[0] + np.exp(800 * ~WET / (1 + k))),
        lambda k: WET / (k[0] + 1),
    ),
}


@pytest.mark.parametrize("name", HARMLESS)
def test_an_infinity_that_hides_nothing_is_harmless(gradient, name):
    terms, plain = HARMLESS[name]
    found = run(gradient, terms).gradient["k"].values
    np.testing.assert_allclose(found, slopes(plain, K), rtol=1e-12, atol=1e-15)


def test_masked_infinities_may_be_exchanged(gradient):
    wet = np.arange(144).reshape(12, 12) % 5 > 0
    k = np.linspace(1, 2, 144).reshape(12, 12)

    def model(comm, inputs):
        grid = eb.Grid(comm, k.shape, periodic=True)
        resistance = grid.exchange(1 / np.where(wet[grid.tile], grid.read(inputs["k"]), 0.0))
        eb.add_misfit(1 / grid.interior(resistance + eb.shift(resistance, 0, 1)))

    def plain(k):
        return (wet & np.roll(wet, -1, 1)) / (1 / k + np.roll(1 / k, -1, 1))

    found = gradient(model, {"k": k}, wrt="k", ranks=4, interpret=True).gradient["k"].values
    np.testing.assert_allclose(found, slopes(plain, k), rtol=1e-12)


def test_a_root_of_an_infinity_whose_square_is_out_of_sight_is_a_kink(gradient):
    def terms(k):
        return eb.time_loop(lambda square, n: 1 / np.sqrt(1 / square + 0.25), k * k, 1)

    assert run(gradient, terms).kinks == 1


def test_masked_land_is_harmless_in_kernels_too(gradient):
    terms, plain = HARMLESS["masked before a loop"]
    found = run(gradient, terms, interpret=False).gradient["k"].values
    np.testing.assert_allclose(found, slopes(plain, K), rtol=1e-12, atol=1e-15)


@pytest.mark.parametrize(
    "step",
    [
        lambda h, root, wet: h - (root * h) * root,
        lambda h, root, wet: h - wet * (root * h) * root,
        lambda h, root, wet: np.where(wet, h - root * h, 0.0),
        lambda h, root, wet: np.where(~eb.shift(wet, 1), (root * h) * root, h),
        lambda h, root, wet: np.where(eb.shift(wet, 1), (root * h) * root, h),
    ],
)
def test_a_root_before_a_loop_is_no_kink_if_the_loop_discards_or_squares_it(gradient, step):
    def terms(k):
        root, wet = np.sqrt(k), k > 0
        return eb.time_loop(lambda h, n: step(h, root, wet), HEAD, 3)

    result = run(gradient, terms)
    assert result.kinks == 0 and "kinks" not in repr(result)


def test_a_speed_at_rest_before_a_loop_is_a_kink(gradient):
    def terms(k):
        speed = np.sqrt(k * k)
        return eb.time_loop(lambda h, n: h - (k > 0) * speed * h, HEAD, 3)

    result = run(gradient, terms)
    assert result.kinks == 1 and "kinks" in repr(result)


def test_a_root_before_a_loop_hides_no_slope_in_its_square(gradient):
    def terms(k):
        root = np.sqrt(k)
        return eb.time_loop(lambda h, n: h - (root * h) * root, HEAD, 3)

    np.testing.assert_allclose(run(gradient, terms).gradient["k"], -3 * HEAD * (1 - K) ** 2)


def test_mixing_with_no_shear_whose_exponent_is_an_input(gradient):
    def model(comm, inputs):
        eb.add_misfit(0.1 / (1 + 0.05 / inputs["shear"] ** 2) ** inputs["n"])

    found = gradient(model, {"shear": 0.0, "n": 2.0}, wrt="shear", interpret=True)
    assert found.gradient["shear"] == 0


def outcome(gradient, law, exponent, *, as_data, interpret=True):
    """The gradient and the kinks, or that the job fails."""

    def model(comm, inputs):
        eb.add_misfit(law(inputs["k"][...], inputs["n"][...] if as_data else exponent))

    try:
        found = gradient(model, {"k": K, "n": exponent}, wrt="k", ranks=1, interpret=interpret)
    except eb.RunError as error:
        assert "gradient for `k` is not finite" in str(error)
        return "fails"
    return found.gradient["k"].values.round(12).tolist(), found.kinks


def richardson(k):
    return 1 + 0.05 / k**2


def in_a_loop(k, n):
    stability = richardson(k)
    return eb.time_loop(lambda h, _: h + 0.1 / (stability + h * h) ** n, HEAD, 2)


LAWS = {
    "a quotient": lambda k, n: 0.1 / (1 + richardson(k) ** n),
    "a negative power": lambda k, n: richardson(k) ** -abs(n),
    "under a root": lambda k, n: np.sqrt(0.1 + richardson(k) ** -abs(n)),
    "over a root": lambda k, n: 1 / np.sqrt(1 + richardson(k) ** abs(n)),
    "on faces": lambda k, n: 1 / (richardson(k)[1:] + richardson(k)[:-1]) ** abs(n),
    "in a loop": lambda k, n: in_a_loop(k, abs(n)),
    "in a branch": lambda k, n: eb.when(k[0] > 0, lambda: richardson(k) ** -abs(n), lambda: k),
    "of a zero": lambda k, n: (k * k) ** abs(n),
}


@pytest.mark.parametrize("exponent", [-2.0, 0.0, 0.5, 1.0, 1.5, 2.0])
@pytest.mark.parametrize("law", LAWS)
def test_an_exponent_from_data_acts_as_a_written_one(gradient, law, exponent):
    written = outcome(gradient, LAWS[law], exponent, as_data=False)
    assert outcome(gradient, LAWS[law], exponent, as_data=True) == written


@pytest.mark.parametrize("interpret", [True, False])
def test_each_cell_has_its_own_exponent(gradient, interpret):
    def law(k, n):
        return 0.1 / richardson(k) ** n

    harmless = np.where(WET, 0.5, 2.0)
    slope, kinks = outcome(gradient, law, harmless, as_data=True, interpret=interpret)
    expected = 0.1 * 0.05 * WET / (K**2 + 0.05) ** 1.5
    assert kinks == 0 and slope == pytest.approx(expected, abs=1e-11)
    assert outcome(gradient, law, 2.5 - harmless, as_data=True, interpret=interpret) == "fails"


def test_an_exponent_that_is_calibrated_too(gradient):
    def model(comm, inputs):
        eb.add_misfit(0.1 / richardson(inputs["k"][...]) ** inputs["n"])

    found = gradient(model, {"k": K, "n": 2.0}, wrt=["k", "n"], ranks=1, interpret=True).gradient
    base = richardson(K[WET])
    assert found["n"] == pytest.approx(-np.sum(0.1 * np.log(base) / base**2), rel=1e-12)
    assert found["k"].values[~WET] == 0


def test_a_root_whose_exponent_is_out_of_sight_still_fails(gradient):
    def terms(k):
        stability = richardson(k)
        return stability ** -eb.time_loop(lambda n, _: n / 2, 2.0, 2)

    with pytest.raises(eb.RunError, match="gradient for `k` is not finite"):
        run(gradient, terms)


@pytest.mark.parametrize(
    "zero",
    [
        lambda k: 1 / (1 + 1 / k**2),
        lambda k: (1 + 1 / k**2) ** -1.0,
        lambda k: 2 * np.minimum(1 / (1 + abs(1 / k**2)), 3.0),
    ],
)
@pytest.mark.parametrize("root", [np.sqrt, np.cbrt, lambda x: x**0.5])
def test_a_root_of_the_zero_that_an_infinity_made_is_a_kink(gradient, root, zero):
    assert run(gradient, lambda k: root(zero(k))).kinks == 1


def far_behind(k):
    return 1 / np.cbrt(sum([0.1] * 12, 1 / k**3))


def far_behind_in_the_state(k):
    def step(state, n):
        return 1 / k**3, state[1] + 1 / np.cbrt(1 + 0.5 * (2 * state[0] + 1))

    return eb.time_loop(step, (eb.ones(6), eb.zeros(6)), 3)[1]


@pytest.mark.parametrize("interpret", [True, False])
@pytest.mark.parametrize("terms", [far_behind, far_behind_in_the_state])
def test_the_root_of_an_infinity_is_a_kink_however_far_its_cause(gradient, terms, interpret):
    assert run(gradient, terms, interpret=interpret).kinks > 0
    assert run(gradient, terms, k=K + 1, interpret=interpret).kinks == 0


def test_a_gap_that_is_only_recorded_is_not_blamed_for_a_later_check(forward):
    def model(comm, inputs):
        def step(level, n):
            eb.record("error", comm.sum(level) - inputs["observed"][n])
            eb.check(level < 40, "too deep")
            return level + inputs["rain"][comm.rank]

        eb.add_misfit(eb.time_loop(step, 0.0, 50), own=True)

    inputs = {"rain": np.ones(2), "observed": np.where(np.arange(50) == 15, np.nan, 1)}
    with pytest.raises(eb.RunError, match=r"too deep \(rank 0, step 40"):
        forward(model, inputs, ranks=2, interpret=True)
