"""NumPy's arithmetic and reductions, spelt with the library's functions."""

import math
from functools import partial
from typing import Any

import numpy as np
from numpy.lib.array_utils import normalize_axis_tuple

from ebbtide import _native
from ebbtide.tracing.array import (
    FUNCTIONS,
    Array,
    Axes,
    Operand,
    asarray,
    implements,
    refuse,
    type_for,
    type_of,
    zeros,
)
from ebbtide.tracing.numpy_shapes import (
    along,
    astype,
    broadcast_to,
    concatenate,
    diagonal,
    ravel,
    reshape,
    take,
)

NATIVE_UFUNCS = """
positive negative absolute sign floor ceil trunc rint sqrt cbrt exp exp2 expm1 log log2 log10 log1p
sin cos tan sinh cosh tanh arcsin arccos arctan arcsinh arccosh arctanh isnan isinf isfinite invert
add subtract multiply divide floor_divide remainder power minimum maximum arctan2 hypot
less less_equal greater greater_equal equal not_equal bitwise_and bitwise_or bitwise_xor
signbit fmin fmax copysign heaviside logaddexp matmul
"""
for _name in NATIVE_UFUNCS.split():
    _ufunc = getattr(np, _name)
    FUNCTIONS[_ufunc] = partial(_native.unary if _ufunc.nin == 1 else _native.binary, _name)


def _truth(x: Any) -> Array:
    return astype(x, bool)


def _real(x: Any) -> Array:
    return astype(x, float)


def _number(x: Any) -> Array:
    x = asarray(x)
    return astype(x, int) if type_of(x) == np.bool_ else x


FUNCTIONS |= {
    np.square: lambda x: _number(x) ** 2,
    np.reciprocal: lambda x: astype(1 / x, _number(x).dtype),
    np.fabs: lambda x: abs(_real(x)),
    np.float_power: lambda a, b: _real(a) ** (_real(b) + 0.0),  # It takes no short cut by `sqrt`.
    np.deg2rad: lambda x: x * (math.pi / 180),
    np.radians: np.deg2rad,
    np.rad2deg: lambda x: x * (180 / math.pi),
    np.degrees: np.rad2deg,
    np.logical_not: lambda x: ~_truth(x),
    np.logical_and: lambda a, b: _truth(a) & _truth(b),
    np.logical_or: lambda a, b: _truth(a) | _truth(b),
    np.logical_xor: lambda a, b: _truth(a) ^ _truth(b),
    np.ptp: lambda a, axis=None: np.max(a, axis) - np.min(a, axis),
    np.trace: lambda a, offset=0: diagonal(a, offset).sum(-1),
}


@implements(np.where)
def where(condition: Any, *choices: Any) -> Array:
    if len(choices) != 2:
        refuse("`np.where(condition)` has no fixed size. Use `np.where(condition, a, b)`")
    condition = condition._as_mask() if isinstance(condition, Operand) else condition
    return _native.select(condition, *choices)


@implements(np.select)
def select(condlist: Any, choicelist: Any, default: Any = 0) -> Array:
    for condition, choice in reversed(list(zip(condlist, choicelist, strict=True))):
        if type_of(asarray(condition)) != np.bool_:
            refuse("the conditions of `np.select` must be booleans")
        default = where(condition, choice, default)
    return default


@implements(np.clip)
def clip(a: Any, a_min: Any = None, a_max: Any = None, *, min: Any = None, max: Any = None) -> Any:
    for function, *bounds in [(np.maximum, a_min, min), (np.minimum, a_max, max)]:
        for bound in bounds:
            a = a if bound is None else function(a, bound)
    return asarray(a)


@implements(np.round, np.around)
def round_to(a: Any, decimals: int = 0) -> Array:
    scale = 10.0 ** abs(decimals)
    a = asarray(a)
    quotient = _native.typed_like((np.rint(a * scale) if decimals > 0 else a) / scale, a)
    rounded = quotient if decimals > 0 else np.rint(quotient) * scale
    return astype(rounded, int) if type_of(a) == np.int64 else rounded


@implements(np.isclose)
def isclose(a: Any, b: Any, rtol: float = 1e-5, atol: float = 1e-8) -> Array:
    a, b = asarray(a), asarray(b)
    return (abs(a - b) <= atol + rtol * abs(b)) & np.isfinite(b) | (a == b)


@implements(np.allclose)
def allclose(a: Any, b: Any, rtol: float = 1e-5, atol: float = 1e-8) -> Array:
    return isclose(a, b, rtol, atol).all()


@implements(np.fmod)
def fmod(a: Any, b: Any) -> Array:
    a, b = asarray(a), abs(asarray(b))
    return a % where(a < 0, -b, b)


@implements(np.sinc)
def sinc(x: Any) -> Array:
    # Near 0 the quotient's derivative is lost to cancellation.
    angle = math.pi * x
    near = abs(angle) < 1e-2
    far = where(near, 1, angle)
    return where(near, polyval([-1 / 5040, 1 / 120, -1 / 6, 1], angle**2), np.sin(far) / far)


@implements(np.nan_to_num)
def nan_to_num(x: Any, *, nan: Any = 0.0, posinf: Any = None, neginf: Any = None) -> Array:
    x, greatest = asarray(x), np.finfo(float).max
    if {type_for(0 if it is None else it, x).kind for it in (nan, posinf, neginf)} != {"f"}:
        return x
    mended = where(x == np.inf, greatest if posinf is None else posinf, x)
    mended = where(x == -np.inf, -greatest if neginf is None else neginf, mended)
    return where(np.isnan(x), nan, mended)


def _reduce(
    name: str, a: Any, axis: Axes = None, *, dtype: Any = None, keepdims: bool = False
) -> Array:
    if dtype is not None:
        return astype(_reduce(name, astype(a, dtype), axis, keepdims=keepdims), dtype)
    a = _number(a) if axis == () and name in ("sum", "prod") else asarray(a)
    if axis is not None:
        return _native.reduce(name, a, normalize_axis_tuple(axis, a.ndim), keepdims)
    # Flattened, so that elements that tie for the least or the greatest get equal shares.
    whole = _native.reduce(name, ravel(a), [0], False)
    return reshape(whole, (1,) * a.ndim) if keepdims else whole


total, mean = partial(_reduce, "sum"), partial(_reduce, "mean")
FUNCTIONS |= {np.sum: total, np.mean: mean, np.prod: partial(_reduce, "prod")}
FUNCTIONS |= dict.fromkeys([np.min, np.amin], partial(_reduce, "min"))
FUNCTIONS |= dict.fromkeys([np.max, np.amax], partial(_reduce, "max"))


@implements(np.count_nonzero)
def count_nonzero(a: Any, axis: Axes = None, *, keepdims: bool = False) -> Array:
    return total(_truth(a), axis, keepdims=keepdims)


@implements(np.any)
def any_true(a: Any, axis: Axes = None, *, keepdims: bool = False) -> Array:
    return count_nonzero(a, axis, keepdims=keepdims) > 0


@implements(np.all)
def all_true(a: Any, axis: Axes = None, *, keepdims: bool = False) -> Array:
    return ~any_true(~_truth(a), axis, keepdims=keepdims)


FUNCTIONS |= {
    np.argmin: lambda a, axis=None: _native.along("argmin", *along(a, axis)),
    np.argmax: lambda a, axis=None: _native.along("argmax", *along(a, axis)),
    np.cumsum: lambda a, axis=None: _native.along("cumsum", *along(a, axis)),
    np.cumprod: lambda a, axis=None: _native.along("cumprod", *along(a, axis)),
}


def _sort(name: str, a: Any, axis: int | None = -1, kind: str | None = None) -> Array:
    """The order is stable, which serves for every `kind`."""
    return _native.along(name, *along(a, axis))


FUNCTIONS |= {np.sort: partial(_sort, "sort"), np.argsort: partial(_sort, "argsort")}


@implements(np.var)
def var(a: Any, axis: Axes = None, *, ddof: float = 0, keepdims: bool = False) -> Array:
    axes = range(a.ndim) if axis is None else normalize_axis_tuple(axis, a.ndim)
    return _native.var(a, list(axes), ddof, keepdims)


@implements(np.std)
def std(a: Any, axis: Axes = None, *, ddof: float = 0, keepdims: bool = False) -> Any:
    return np.sqrt(var(a, axis, ddof=ddof, keepdims=keepdims))


@implements(np.average)
def average(a: Any, axis: int | None = None, weights: Any = None) -> Array:
    a = asarray(a)
    if weights is None:
        return mean(a, axis)
    weights = asarray(weights)
    if weights.shape != a.shape:
        if axis is None or weights.shape != (a.shape[axis],):
            refuse(f"weights of shape {weights.shape} fit neither shape {a.shape} nor its `axis`")
        weights = _lined_up(weights, a, axis)
    return total(_real(a) * weights, axis) / total(broadcast_to(weights, a.shape), axis)


def _lined_up(line: Array, a: Array, axis: int) -> Array:
    """A 1-D array, turned to lie along an axis of `a`."""
    return reshape(line, [len(line) if i == axis % a.ndim else 1 for i in range(a.ndim)])


@implements(np.nansum)
def nansum(a: Any, axis: Axes = None, *, keepdims: bool = False) -> Array:
    return total(where(np.isnan(a), 0, a), axis, keepdims=keepdims)


@implements(np.nanmean)
def nanmean(a: Any, axis: Axes = None, *, keepdims: bool = False) -> Array:
    return nansum(a, axis, keepdims=keepdims) / total(~np.isnan(a), axis, keepdims=keepdims)


def _skipping_nan(
    name: str, worst: float, a: Any, axis: Axes = None, *, keepdims: bool = False
) -> Array:
    if type_of(a) != np.float64:
        return _reduce(name, a, axis, keepdims=keepdims)
    best = _reduce(name, where(np.isnan(a), worst, a), axis, keepdims=keepdims)
    return where(all_true(np.isnan(a), axis, keepdims=keepdims), np.nan, best)


FUNCTIONS[np.nanmin] = partial(_skipping_nan, "min", np.inf)
FUNCTIONS[np.nanmax] = partial(_skipping_nan, "max", -np.inf)


@implements(np.median)
def median(a: Any, axis: int | None = None) -> Array:
    a, axis = along(a, axis)
    ordered, n = np.sort(a, axis), a.shape[axis]
    middle = mean(take(ordered, slice((n - 1) // 2, n // 2 + 1), axis), axis)
    return where(np.isnan(take(ordered, -1, axis)), np.nan, middle)


@implements(np.linalg.norm)
def norm(x: Any, ord: Any = None, axis: Axes = None, keepdims: bool = False) -> Any:
    x = _real(x)
    axes = x.ndim if axis is None else np.size(axis)
    if axes not in (1, 2) and (ord, axis) != (None, None):
        refuse(f"a norm is over one axis or two, not {axes}")
    of_vectors = axes == 1
    if ord is None or ord == (2 if of_vectors else "fro"):
        return np.sqrt(total(x**2, axis, keepdims=keepdims))
    if not of_vectors or isinstance(ord, str) or ord <= 0:
        refuse("`np.linalg.norm` is traced with a positive `ord` for vectors, or else 'fro'")
    if ord == np.inf:
        return _reduce("max", abs(x), axis, keepdims=keepdims)
    return total(abs(x) ** ord, axis, keepdims=keepdims) ** (1 / ord)


@implements(np.diff)
def diff(a: Any, n: int = 1, axis: int = -1, prepend: Any = None, append: Any = None) -> Array:
    a, axis = along(a, axis)
    if n < 0:
        refuse(f"the order of a difference cannot be negative, as {n} is")
    if n == 0:
        return a
    edge = (*a.shape[:axis], 1, *a.shape[axis + 1 :])
    parts = [asarray(part) for part in (prepend, a, append) if part is not None]
    a = concatenate([part if part.ndim else broadcast_to(part, edge) for part in parts], axis)
    for _ in range(n):
        a = astype(_native.along("diff", a, axis), type_of(a))
    return a


@implements(np.gradient)
def gradient(f: Any, *spacing: Any, axis: Axes = None) -> Any:
    axes = range(f.ndim) if axis is None else normalize_axis_tuple(axis, f.ndim)
    spacing = spacing if len(spacing) > 1 else (spacing or (1.0,)) * len(axes)
    slopes = []
    for each, dx in zip(axes, spacing, strict=True):
        if f.shape[each] < 2:
            refuse("`np.gradient` needs two or more elements along each of its axes")
        part = partial(take, axis=each)
        steps = diff(_real(f), 1, each)
        before, after = part(f, slice(-2)), part(f, slice(2, None))
        centred = 0.5 * (after - before)
        if np.ndim(dx):
            widths = diff(_lined_up(_real(dx), f, each), 1, each)
            steps, dx = steps / widths, 1
            behind, ahead = part(widths, slice(-1)), part(widths, slice(1, None))
            weighted = (
                -ahead / (behind * (behind + ahead)) * before
                + (ahead - behind) / (behind * ahead) * part(f, slice(1, -1))
                + behind / (ahead * (behind + ahead)) * after
            )
            # On an even axis NumPy leaves out the middle cell, which shows if that is not finite.
            is_even = (widths == part(widths, slice(1))).all()
            centred = where(is_even & np.isnan(weighted), centred / ahead, weighted)
        ends = part(steps, slice(1)), part(steps, slice(-1, None))
        slopes.append(concatenate([ends[0], centred, ends[1]], each) / dx)
    return slopes[0] if len(slopes) == 1 else tuple(slopes)


@implements(np.trapezoid)
def trapezoid(y: Any, x: Any = None, dx: Any = 1.0, axis: int = -1) -> Array:
    y = asarray(y)
    if x is not None:
        x = asarray(x)
        dx = diff(_lined_up(x, y, axis) if x.ndim == 1 else x, 1, axis)
    return total(0.5 * dx * (take(y, slice(1, None), axis) + take(y, slice(-1), axis)), axis)


@implements(np.linspace)
def linspace(start: Any, stop: Any, num: int = 50, endpoint: bool = True) -> Array:
    start, stop = _real(start), _real(stop)
    steps = np.arange(num).reshape(-1, *(1,) * max(start.ndim, stop.ndim))
    parts = max(num - 1 if endpoint else num, 1)
    line = steps * ((stop - start) / parts) + start
    return where(steps == parts, stop, line)


@implements(np.polyval)
def polyval(p: Any, x: Any) -> Array:
    if not len(p):
        refuse("a polynomial needs a coefficient")
    # Not `zeros`, which could pass for a rank's own part of something.
    value = asarray(x) * False
    for coefficient in p:
        value = value * x + coefficient
    return value


@implements(np.bincount)
def bincount(x: Any, weights: Any = None, minlength: int = 0) -> Array:
    if not minlength:
        refuse("`np.bincount` needs `minlength`, which fixes its size")
    x = asarray(x)
    if x.ndim != 1 or (weights is not None and np.shape(weights) != x.shape):
        refuse("`np.bincount` takes a 1-D array, and one weight for each of its elements")
    _native.check(x >= 0, "`np.bincount` was given a negative number")
    counts = zeros(minlength, int if weights is None else float)
    return counts.at[x].add(1 if weights is None else weights)


@implements(np.searchsorted)
def searchsorted(a: Any, v: Any, side: str = "left") -> Array:
    if side not in ("left", "right"):
        refuse(f"`side` is 'left' or 'right', not {side!r}")
    return _native.searchsorted(a, v, side == "right")


@implements(np.interp)
def interp(x: Any, xp: Any, fp: Any, left: Any = None, right: Any = None) -> Array:
    x, xp = asarray(x), asarray(xp)
    y = _native.interp(x, xp, fp)
    y = y if left is None else where(x < xp[0], left, y)
    return y if right is None else where(x > xp[-1], right, y)
