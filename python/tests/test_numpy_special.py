"""The whole table of traced functions against NumPy, at special values.

`test_numpy.py` has a case for each function, and fails if one has none. Here each case meets each
set of awkward arrays, and each ufunc meets every pair of special numbers. A function must give
NumPy's value, or be refused.
"""

import itertools
import warnings

import numpy as np
import pytest
from test_numpy import ARRAYS, CASES, evaluate

import ebbtide as eb
from ebbtide.tracing.array import FUNCTIONS

POSITIVE = [0.0, 1e-300, 1e-170, 1e-9, 0.1, 0.5, 1, 1.5, 2, 2.5, 3, 710.2, 1e17, 1e200, 1.7e308]
NUMBERS = {
    "float": np.array([*POSITIVE, np.inf, *-np.array(POSITIVE), -np.inf, np.nan]),
    "int": np.array([0, 1, 2, 3, 7, -1, -2, -7]),
    "bool": np.array([False, True]),
}
UFUNCS = sorted(f.__name__ for f in FUNCTIONS if isinstance(f, np.ufunc) and not f.signature)
# Arguments that NumPy reads in a way of its own.
CORNERS = """
np.floor(np.log10(tens)); np.ceil(np.log10(tens)); np.ceil(np.log2(twos)); np.floor(np.log2(twos))
np.floor(np.linspace(k - 2, 49, 50)); np.linspace(s, 3, 1); np.linspace(s, 3, 0)
np.roll(b, i[:3], 1); np.roll(b, +i[:2], (0, 1)); np.roll(b, +i[:2]); np.roll(b, +k, (0, 1))
np.roll(v, 1.5); np.take(v, np.array([True, False, True, True, False])); np.take(v, m[0])
np.take(v, [True, False]); np.take(v, (0, 1)); np.take(v, True); v[True]; v[np.True_]
np.take(v, i - 9, mode="clip"); np.var(v, ddof=5); np.std(v, ddof=7); np.round(i * 5, -1)
np.round(b, 400); np.round(b, -400); np.round(b, 15); np.round(m); np.clip(b, 1, -1)
np.clip(j, 0.5, 2); np.clip(m, 0, 1); np.nan_to_num(j); np.nan_to_num(m)
np.nan_to_num(odd, nan=np.inf); np.nan_to_num(odd, posinf=np.nan)
np.nan_to_num(odd, posinf=-np.inf); 1 / -(i * 0); np.signbit(0 * -i); np.arctan2(0 * -i, -1)
np.mean(b, dtype=int); np.sum(b, dtype=int); np.sum(j, dtype=bool); np.mean(j, dtype=bool)
np.sum(b, ()); np.sum(m, ()); np.max(b[:0]); np.sum(b[:0]); np.prod(b[:0], 0); np.mean(b[:0])
np.ptp(m); np.argmax(b[:0]); np.median(b[:0]); np.any(b[:0]); np.all(b[:0]); np.cumsum(s)
np.cumprod(m); np.add.reduce(m); np.multiply.reduce(m); np.add.accumulate(m); np.add.reduce(s)
np.nansum(m); np.diff(m, 2); np.diff(v, 0, prepend=1.0); np.diff(v, -1); np.diff(v, 9)
np.diff(j, prepend=0.5); np.gradient(j, axis=0); np.gradient(m, axis=0); np.gradient(v[:2])
np.gradient(v[:1]); np.trapezoid(m); np.gradient(v, i * 0 + [0, 1, 3, 6, 7])
np.gradient(v, [1.0, 2.0]); np.trapezoid(v, v[:2]); np.trapezoid(j); np.average(b, weights=p[0])
np.average(b, 0, p[:, :1]); np.average(v, weights=0 * i); np.average(m, weights=m)
np.average(b[:, :4], weights=p[0, :4]); np.linalg.norm(a); np.linalg.norm(a, "fro")
np.linalg.norm(s); np.linalg.norm(a, axis=(0, 1, 2)); np.linalg.norm(b, 2); np.linalg.norm(v, 0.5)
np.linalg.norm(v, 2, keepdims=True); np.bincount(i, minlength=5); np.bincount(j[0], minlength=1)
np.bincount(j[0], j[1], 4); np.bincount(j, minlength=4); np.bincount(m[0], minlength=2)
np.bincount(j[0], v[:1], 4); np.polyval([], b); np.polyval(i, j); np.polyval(m[0], m)
np.interp(b, [0, 1, 1, 2], [1, 2, 3, 4]); np.interp(b, [0], [3])
np.interp(j, [0, 1, 2], [1, np.inf, 2]); np.interp(p, [0, 1], [np.inf, np.inf])
np.floor(np.interp(np.arange(50) + 0 * k, [0, 49], [0, 49]))
np.interp(p, [0, 1], [0.3, 0.3]) == 0.3; np.searchsorted(knots[::-1], b); np.searchsorted(v[:0], b)
np.select([m], [j]); np.select([m], [m]); np.select([j], [b]); np.where(m, m, False)
np.where(odd, 1, 0); np.isclose(odd, odd); np.isclose(m, m); np.isclose(j, 1, 0.5)
np.full_like(m, 2); np.full_like(j, -s); np.pad(j, 1, constant_values=2.5); np.pad(v, 7, "reflect")
np.pad(v, 7, "symmetric"); np.pad(v, 7, "wrap"); np.pad(v[:1], 2, "reflect"); np.pad(b, (1, 2))
np.pad(b, ((1,), (2,))); np.pad(v, 1.5); np.pad(m, 1)
np.delete(v, [True, False, True, False, False]); np.delete(v, (0, 1)); np.repeat(v, 0)
np.tile(s, 2); np.split(v, [3, 1])[1]; np.split(v, [-2])[1]; np.diag(m); np.trace(m); np.trace(a)
np.tril(v); np.rot90(m); np.dot(m, m.T); np.dot(j, j.T); np.inner(m, m); np.outer(m, m)
np.vdot(m, m); np.tensordot(m, m); m[0] @ m[1]; np.einsum("ij,ij", m, m)
np.einsum("ij,j,j", m, m[0], v); np.einsum("ij,ij,j", m, m, v); np.einsum("ij,j", m, v)
np.convolve(m[0], m[1]); np.convolve(i, i); np.convolve(s, v); np.cross(j[:, :3], i[:3])
np.cross(b[:, :3], a[..., :3]); np.cross(b[:3], v[:3], axis=0); np.linalg.inv(j[:2, :2] * 0)
np.linalg.solve(np.ones((2, 2)), v[:2]); np.sort(m); np.argsort(m, kind="stable"); np.sort(b, None)
np.median(m); np.median(j, 0); np.nanmean(j); np.take_along_axis(b, j[:1], 0)
np.take_along_axis(b, i[:2], 0); np.take_along_axis(b, m, 1); np.stack([m, j])
np.concatenate([m, m]); np.append(j, []); np.hstack([m, b]); np.meshgrid(b, s)[0]; i ** -1; i ** i
2 ** i; m ** 2; m ** m; b ** 0.5; b ** -2; b ** -1; b ** 4; b ** 3; 0 ** b; b ** i; b // 2
b // -0.3; b % 2; b % -2; j // 0; j % 0; b // 0; b % 0; np.reciprocal(j); round(s); np.fmod(j, 0)
np.broadcast_to(b[:1], 5); np.squeeze(s); np.flip(s); np.count_nonzero(odd); np.nanmax(m); np.var(m)
"""
EVERY_CASE = CASES + [case.strip() for case in CORNERS.replace("\n", ";").split(";") if case]
POWERS = {
    "tens": np.array([float(f"1e{n}") for n in range(-22, 23)]),
    "twos": 2.0 ** np.arange(-999, 999),
}


def sprinkled(*values):
    """The ordinary arrays, with these values in a third of their places."""
    rng, arrays = np.random.default_rng(3), dict(ARRAYS)
    for name in "abpv":
        shape = ARRAYS[name].shape
        chosen = rng.permutation(ARRAYS[name].size).reshape(shape) % 3 == 0
        arrays[name] = np.where(chosen, rng.choice(values, shape), ARRAYS[name])
    return arrays | {"s": np.float64(values[0])}


AWKWARD = {
    "ordinary": ARRAYS,
    "zeros": sprinkled(0.0, -0.0),
    "ties": sprinkled(1.0, -1.0, 0.5),
    "nan": sprinkled(np.nan),
    "infinite": sprinkled(np.inf, -np.inf),
    "large": sprinkled(1e100, 3e100),
    "tiny": sprinkled(1e-170, -2e-170),
}


def in_numpy(case, arrays):
    with warnings.catch_warnings(action="ignore"):
        try:
            return np.asarray(evaluate(case, arrays))
        except (ValueError, TypeError, IndexError, ArithmeticError):
            return None


def is_about_booleans(case, arrays):
    """NumPy will not subtract or negate booleans. Here they count as 0 and 1."""
    counted = {name: x.astype(int) if x.dtype == bool else x for name, x in arrays.items()}
    return in_numpy(case, counted) is not None


def traced_values(forward, cases, arrays):
    """By case, its type and value. A case that is refused, at once or as it runs, is left out."""
    types = {}

    def model(comm, inputs):
        given = {name: inputs[name][...] for name in arrays}
        for number, case in enumerate(cases):
            try:
                value = eb.asarray(evaluate(case, given))
            except eb.TraceError:
                continue
            types[number] = value.dtype
            eb.record(f"case{number}", value)

    try:
        outputs = forward(model, arrays, interpret=True).outputs
    except eb.RunError as error:
        rest = [case for case in cases if f"{case.replace('/', '÷')}:1" not in str(error)]
        assert len(rest) < len(cases), error
        return traced_values(forward, rest, arrays)
    return {cases[n]: (dtype, outputs[f"case{n}"].values) for n, dtype in types.items()}


def differences(forward, cases, arrays, atol=0):
    found = {}
    for case, (dtype, got) in traced_values(forward, cases, arrays).items():
        wanted = in_numpy(case, arrays)
        if wanted is None:
            if np.isfinite(got).all() and not is_about_booleans(case, arrays):
                found[case] = "NumPy refuses it"
            continue
        kinds = [kind.replace("u", "i") for kind in (dtype.kind, wanted.dtype.kind)]
        if got.shape != wanted.shape or kinds[0] != kinds[1]:
            found[case] = f"{dtype} {got.shape}, not {wanted.dtype} {wanted.shape}"
            continue
        # NumPy works out the functions of booleans in half precision.
        rtol = 2e-3 if wanted.dtype == np.float16 else 1e-12
        with np.errstate(all="ignore"):
            wrong = ~np.isclose(got, wanted, rtol, atol, equal_nan=True)
        if wrong.any():
            where = [tuple(map(int, at)) for at in np.argwhere(np.atleast_1d(wrong))[:4]]
            found[case] = f"{got[wrong][:4]}, not {wanted[wrong][:4]}, at {where}"
    return found


@pytest.mark.parametrize(("first", "second"), list(itertools.product(NUMBERS, repeat=2)))
def test_every_ufunc_at_every_pair_of_special_numbers(forward, first, second):
    x, y = np.meshgrid(NUMBERS[first], NUMBERS[second], indexing="ij")
    cases = [f"np.{name}({'x, y' if getattr(np, name).nin == 2 else 'x'})" for name in UFUNCS]
    assert differences(forward, cases, {"x": x, "y": y}, atol=1e-307) == {}


@pytest.mark.parametrize("kind", AWKWARD)
def test_every_case_with_awkward_arrays(forward, kind):
    # NumPy takes this case's broadcast factor out of its sum, so infinities meet in another order.
    cases = [case for case in EVERY_CASE if kind != "infinite" or '"ij,ij->i", b, p[:' not in case]
    assert differences(forward, cases, AWKWARD[kind] | POWERS, atol=1e-14) == {}


@pytest.mark.parametrize("number", ["0", "0.0", "0.5", "-1", "-2.0", "3", "4", "np.inf", "np.nan"])
def test_every_ufunc_beside_a_plain_number(forward, number):
    """A number that is known while tracing may get a formula of its own."""
    names = [name for name in UFUNCS if getattr(np, name).nin == 2]
    pairs = [pair for x in ("x", "n") for pair in (f"{x}, {number}", f"{number}, {x}")]
    cases = [f"np.{name}({pair})" for name in names for pair in pairs]
    arrays = {"x": NUMBERS["float"], "n": NUMBERS["int"]}
    assert differences(forward, cases, arrays, atol=1e-307) == {}


def test_logarithms_and_lengths_keep_their_derivatives_at_the_extremes(gradient):
    def model(comm, inputs):
        x = inputs["x"][:]
        eb.add_misfit([np.log10(x[0]), np.log2(x[1]), np.arcsinh(x[2]), np.arccosh(x[3])])
        eb.add_misfit(np.hypot(x[4], x[5]))

    x = np.array([100, 8, 1e200, 1e200, 3e-170, 4e-170])
    slopes = gradient(model, {"x": x}, wrt="x", interpret=True).gradient["x"]
    wanted = [0.01 / np.log(10), 0.125 / np.log(2), 1e-200, 1e-200, 0.6, 0.8]
    np.testing.assert_allclose(slopes, wanted, rtol=1e-14)
