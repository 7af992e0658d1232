"""Traced NumPy against NumPy itself, and its derivatives against central differences."""

import numpy as np
import pytest

import ebbtide as eb
from ebbtide.tracing.array import FUNCTIONS

rng = np.random.default_rng(1)
ARRAYS = {
    "a": rng.uniform(-2, 2, (3, 4, 5)),
    "b": rng.uniform(-2, 2, (4, 5)),
    "p": rng.uniform(0.1, 0.9, (4, 5)),
    "v": rng.uniform(-2, 2, 5),
    "knots": np.cumsum(rng.uniform(0.3, 1, 5)) - 2,
    "s": np.float64(0.7),
    "i": np.array([3, 0, -1, 3, 1]),
    "j": rng.integers(0, 4, (4, 5)),
    "k": np.int64(2),
    "m": rng.uniform(size=(4, 5)) > 0.5,
    "odd": np.array([np.nan, -np.inf, np.inf, 0.0, -1.5]),
}
WRT = ["a", "b", "p", "v", "knots", "s"]

UNARY = """negative positive absolute fabs sign floor ceil trunc rint round around square reciprocal
cbrt exp exp2 expm1 sin cos tan sinh cosh tanh arctan arcsinh deg2rad rad2deg radians degrees copy
ravel transpose squeeze flip flipud fliplr zeros_like ones_like sum prod mean var std min max amin
amax ptp argmin argmax cumsum cumprod diff ndim shape size atleast_1d atleast_2d linalg.norm average
signbit any all"""
ON_FRACTIONS = "sqrt log log2 log10 log1p arcsin arccos arctanh"
BINARY = """add subtract multiply divide floor_divide mod minimum maximum fmin fmax arctan2 hypot
copysign logaddexp heaviside less less_equal greater greater_equal equal not_equal"""
EXPRESSIONS = """
a + b; 1 - a; a * 2; 3 / p; a // p; a % p; 7 // p; 7 % p; -a; +a; abs(a); divmod(a, p)[1]
a ** 2; a ** 3; a ** -2; p ** 0.5; p ** 1.7; 2 ** a; p ** b; a ** 0; np.power(p, s); i ** 2
np.float_power(p, 2); np.arccosh(1 + p); i // 2; i % 3; i / 2; i * k; i + s; -i; abs(i); m * b
m + m; m * m; m & (b > 0); m | (b > 0); m ^ (b > 0); ~m; True & m; b >= 0; 0 < b; j == 2; j != 2
np.logical_and(m, j); np.logical_or(j, m); np.logical_xor(m, j); np.logical_not(j); +i
np.invert(m); np.bitwise_and(m, b > 0); np.bitwise_or(m, b > 0); np.bitwise_xor(m, b > 0)
np.arange(5.0) * v; np.float64(2) * v; v - np.arange(5); v * [1, 2, 3, 4, 5]; np.float32(0.5) * v
np.isnan(odd); np.isinf(odd); np.isfinite(odd); np.nan_to_num(odd); np.nansum(odd[::4])
np.nan_to_num(odd, nan=1.0, posinf=2.0, neginf=3.0); np.nanmean(odd[::4]); np.sign(odd)
np.minimum(odd, 0); np.maximum(0, odd); np.fmin(odd, 0); np.fmax(0, odd); np.heaviside(odd, 0.5)
b.astype(int); b.astype(bool); j.astype(float); m.astype(int); np.astype(m, float); b.round(1)
np.where(m, a, 0); np.where(j, 1, 2); np.where(b > 0, b, v); np.select([m, b > 0], [b, p], 3.0)
np.clip(a, -1, 1); a.clip(None, p); np.clip(a, min=0); np.clip(i, 0, 2); np.isclose(b, p, atol=0.5)
a[1]; a[-1, 2]; a[..., 1]; a[1, 2, 3]; a[:, None]; a[::-1, 1:, ::2]; a[:, 5:9]; a[-2:, :-1]; a[()]
a[k]; a[:, k]; a[k, k - 1]; v[i]; b[:, i]; a[:, j, i]; a[k, :, i]; a[[0, 2], :, [1, 3]]; v[j]
a[np.int64(1)]; b[np.array([True, False, True, True])]; a[:, np.eye(4, 5, dtype=bool)]; v[[]]
b[np.ix_([0, 2], [1, 3])]; v[k + np.arange(2)]; v[np.int64(1) : np.int64(4)]; list(b)[2]; a[:, -k]
np.take(a, i, axis=2); b.take(i); np.take_along_axis(b, j, axis=1); np.repeat(b, 2, axis=0)
v.repeat([1, 0, 2, 1, 1]); np.tile(v, (2, 2)); np.delete(b, 1, axis=0); np.diagonal(b); np.trace(b)
a.reshape(-1, 5); a.reshape((5, 12)); np.reshape(a, 60); a.flatten(); a.T; a.transpose(1, 0, 2)
np.moveaxis(a, 0, -1); a.swapaxes(0, 1); np.expand_dims(b, 1); np.squeeze(a[:1], 0); np.flip(a, 1)
np.broadcast_to(v, (2, 5)); np.broadcast_arrays(v, a)[0]; np.full_like(b, s); np.full_like(j, 2.5)
np.zeros_like(b, dtype=int); np.ones_like(b, shape=(2, 3)); np.empty_like(b).shape
np.concatenate([a, a[:1]]); np.concatenate([b, j], axis=-1); np.stack([b, p], 1); np.append(v, s)
np.hstack([v, s]); np.hstack([b, p]); np.vstack([v, b]); np.column_stack([v, v]); np.split(b, 2)[1]
np.array_split(v, 2)[0]; np.split(v, [1, 3])[1]; np.meshgrid(v, i)[0]; np.roll(a, 7)
np.meshgrid(v, v[:2], indexing="ij")[1]; np.roll(a, -1, 1); np.roll(a, (1, 2), (0, 2))
np.pad(b, 1); np.pad(b, ((0, 2), (1, 0)), constant_values=3); np.pad(b, 2, mode="edge")
np.pad(v, (1, 2), mode="wrap"); np.pad(b, 2, mode="reflect"); np.pad(b, 1, mode="symmetric")
a.sum(1); a.sum((0, 2), keepdims=True); m.sum(); j.sum(0); a.prod(-1); a.mean(0); j.mean(); a.max(1)
a.min((0, 1)); a.var(1, ddof=1); a.std(0); m.any(0); m.all(); j.all(1); np.count_nonzero(j, axis=0)
a.argmax(1); j.argmin(0); j.argmax(); a.cumsum(1); m.cumsum(); a.cumprod(0); m.max(); s.sum()
np.linalg.norm(a, axis=1); np.average(b, axis=0, weights=p); np.average(b, axis=1, weights=p[0])
np.diff(a, 2, axis=1); np.diff(v, prepend=0.0, append=s); np.diff(m); a.max(keepdims=True)
np.gradient(b, 0.5, axis=1); np.gradient(b)[0]; np.trapezoid(b, dx=0.5); np.trapezoid(b, knots)
b @ v; v @ v; v @ b.T; a @ b.T; np.dot(b, v); b.dot(p.T); np.dot(s, v); np.outer(v, b[0])
np.ones((2, 4)) @ b; np.matmul(b, p.T); np.polyval([1.0, -2.0, 0.5], b); np.polyval(v, p)
np.interp(b, knots, v); np.interp(s, [0, 1, 2], [5, 3, 4]); np.interp(a, knots, v, left=9, right=-9)
np.searchsorted(knots, b); np.searchsorted(np.array([0, 1, 1, 3]), j, side="right")
np.linspace(s, 2, 4); np.linspace(v, b, 3, endpoint=False); round(s[()]); round(s[()], 0)
m @ m.T; abs(m); np.fmod(a, -p); np.fmod(-i, 2); np.allclose(b, b); np.allclose(b, p); np.sinc(a)
np.sinc(s - 0.7); np.sinc(b / 500); np.nanmin(odd); np.nanmax(odd[:1]); np.nanmax(a, 1)
np.nanmin(j); np.median(a); np.median(a, 1); np.median(i); np.median(odd); np.sum(m, dtype=float)
np.diag(v, 1); np.diag(b); np.tril(a); np.triu(m, -1); np.rot90(a, 3)
np.lib.stride_tricks.sliding_window_view(v, 2); a.reshape(6, -1, order="F"); a.ravel("F")
np.roll(a, +k, 1); np.roll(b, -k); np.take(v, i + 3, mode="wrap"); np.take(b, i + 2, 0, mode="clip")
np.meshgrid(v, i, sparse=True)[1]; np.add.reduce(a); np.maximum.reduce(a, axis=None)
np.multiply.accumulate(b, 1); np.subtract.outer(v, b); np.linalg.norm(v, 1)
np.linalg.norm(v, np.inf); np.linalg.norm(a, 3, 1); np.linalg.norm(b, "fro")
np.gradient(b, knots, axis=1); np.gradient(b, [0, 1, 3, 7], s)[0]; np.vdot(b, p); np.inner(a, b)
np.inner(s, v); np.tensordot(a, b); np.tensordot(a, b.T, ([2, 1], [0, 1])); np.tensordot(v, i, 0)
np.dot(b.T, a); np.einsum("kij,ij", a, b); np.einsum("ji", b); np.einsum("ii", b[:, 1:])
np.einsum("...j,j", a, v); np.einsum("k...,...->...k", a, v); np.einsum("ij,kj,kl->li", b, p, j)
np.einsum("iji->ij", a[..., :3]); np.einsum("ij,ij->i", b, p[:, :1]); np.einsum("ij->j", m)
np.cross(b[:, :3], v[:3]); np.cross(b[:3], p[1:], axis=0); np.convolve(v, [1, 2])
np.correlate(v, p[0]); np.convolve(v[:2], v, "same"); np.convolve(v, v[1:], "same")
np.convolve(v, i[:3], "valid"); np.correlate(v, v[1:], "same"); np.correlate(v[:2], p[0], "same")
np.correlate(v[:4], p[0], "full"); np.linalg.solve(a[..., 1:], v[1:]); np.linalg.solve(b[:, 1:], a)
np.linalg.inv(b[:, :4]); np.linalg.solve([[0, 1], [2, 0]], v[:2]); np.linalg.solve(b[:1, :1], v[:1])
np.argsort(j, kind="stable")
np.sort(v); np.sort(b, axis=0); np.argsort(v); np.sort(odd); np.bincount(j[0], v, minlength=4)
"""
CASES = [
    *(f"np.{name}(a)" for name in UNARY.split()),
    *(f"np.{name}(p)" for name in ON_FRACTIONS.split()),
    *(f"np.{name}(a, b)" for name in BINARY.split()),
    *(case.strip() for line in EXPRESSIONS.split("\n") for case in line.split(";") if case),
]


def evaluate(case, arrays):
    return eval(compile(case, case.replace("/", "÷"), "eval"), {"np": np, **arrays})


def as_inputs(inputs):
    return {name: inputs[name] for name in ARRAYS}


def as_arrays(inputs):
    return {name: inputs[name][...] for name in ARRAYS}


@pytest.mark.filterwarnings("ignore:All-NaN")
@pytest.mark.parametrize("read", [as_arrays, as_inputs])
def test_values_shapes_and_types_are_numpys(forward, read):
    types = {}

    def model(comm, inputs):
        arrays = read(inputs)
        for number, case in enumerate(CASES):
            value = eb.asarray(evaluate(case, arrays))
            types[case] = value.dtype
            eb.record(f"case{number}", value)

    traced = eb.trace(model, ARRAYS)
    assert traced.shaped_by == [], "NumPy computed something outside the trace"
    outputs = forward(traced, ARRAYS, interpret=read is as_inputs).outputs
    wrong = []
    for number, case in enumerate(CASES):
        expected, got = np.asarray(evaluate(case, ARRAYS)), outputs[f"case{number}"].values
        alike = (got.shape, types[case]) == (expected.shape, expected.dtype)
        if not (alike and np.allclose(got, expected, rtol=1e-12, atol=1e-15, equal_nan=True)):
            wrong.append(case)
    assert wrong == []


def test_derivatives_match_central_differences(gradient):
    """Each case moves its own distance, so one gradient holds every case's derivative."""
    rng = np.random.default_rng(2)
    cases = [case for case in CASES if "odd" not in case]
    directions = {name: rng.normal(size=np.shape(ARRAYS[name])) for name in WRT}

    def score(case, arrays, distance):
        moved = {name: arrays[name] + distance * directions[name] for name in WRT}
        value = evaluate(case, arrays | moved)
        return np.sum(np.cos(np.arange(np.size(value))).reshape(np.shape(value)) * value)

    def model(comm, inputs):
        arrays = as_arrays(inputs)
        for number, case in enumerate(cases):
            eb.add_misfit(score(case, arrays, inputs["distance"][number]))

    inputs = ARRAYS | {"distance": np.zeros(len(cases))}
    slopes = gradient(model, inputs, wrt="distance", interpret=True).gradient["distance"].values
    for case, slope in zip(cases, slopes, strict=True):
        expected = (score(case, ARRAYS, 1e-7) - score(case, ARRAYS, -1e-7)) / 2e-7
        assert slope == pytest.approx(expected, rel=1e-5, abs=1e-5), case


def test_every_supported_function_has_a_case(monkeypatch):
    used = set()

    class Spy(dict):
        def __getitem__(self, function):
            used.add(function)
            return super().__getitem__(function)

    monkeypatch.setattr("ebbtide.tracing.array.FUNCTIONS", Spy(FUNCTIONS))
    eb.trace(lambda comm, inputs: [evaluate(c, as_arrays(inputs)) for c in CASES].clear(), ARRAYS)
    assert set(FUNCTIONS) - used == set()


@pytest.mark.parametrize(
    "index",
    [
        "1",
        "-1, 2",
        "..., 1:3",
        "::-2",
        "k",
        ":, k",
        "[0, 2], 1",
        ":, j[0], i",
        "None, 0",
        "1, 2, 3",
    ],
)
def test_updates_are_numpys_assignments(forward, index):
    def model(comm, inputs):
        arrays = as_arrays(inputs)
        part = evaluate(f"a.at[{index}]", arrays)
        eb.record("set", part.set(arrays["s"]))
        eb.record("add", part.add(evaluate(f"a[{index}]", arrays)))

    outputs = forward(model, ARRAYS, interpret=True).outputs
    where = evaluate(f"np.s_[{index}]", ARRAYS)
    replaced, added = ARRAYS["a"].copy(), ARRAYS["a"].copy()
    replaced[where] = ARRAYS["s"]
    np.add.at(added, where, ARRAYS["a"][where])
    np.testing.assert_array_equal(outputs["set"], replaced)
    np.testing.assert_array_equal(outputs["add"], added)


@pytest.mark.parametrize("index", ["1", "..., 1:3", "::-2", ":, k", "[0, 2, 0, 0], 1", ":, i[1:]"])
def test_products_and_extremes_are_those_of_ufunc_at(forward, index):
    ufuncs = {"multiply": np.multiply, "min": np.minimum, "max": np.maximum}
    where = evaluate(f"np.s_[{index}]", ARRAYS | {"i": np.array([0, 3, 0, 1])})
    values = np.random.default_rng(2).uniform(-2, 2, ARRAYS["a"][where].shape)

    def model(comm, inputs):
        part = evaluate(f"a.at[{index}]", as_arrays(inputs) | {"i": inputs["unique"][:]})
        for name in ufuncs:
            eb.record(name, getattr(part, name)(values))

    outputs = forward(model, ARRAYS | {"unique": np.array([0, 3, 0, 1])}, interpret=True).outputs
    for name, ufunc in ufuncs.items():
        expected = ARRAYS["a"].copy()
        ufunc.at(expected, where, values)
        np.testing.assert_array_equal(outputs[name], expected)


def test_a_traced_index_that_repeats_cannot_multiply(forward):
    def model(comm, inputs):
        eb.record("product", eb.ones(5).at[inputs["i"][:]].multiply(2.0))

    with pytest.raises(eb.RunError, match="may repeat only"):
        forward(model, ARRAYS, interpret=True)
