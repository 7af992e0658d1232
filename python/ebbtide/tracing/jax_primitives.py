"""JAX's primitives in terms of NumPy's functions. Each gets at least one traced argument.

A rule's signature names the settings that it understands, and `KINDS` the types. All else is
refused, so that a setting which a later JAX adds cannot be passed over.
"""

from collections.abc import Callable, Sequence
from functools import cache, partial, reduce
from inspect import signature
from string import ascii_letters
from typing import Any

import numpy as np

from ebbtide import _native
from ebbtide.tracing.array import Function, Operand, asarray, refuse, type_of
from ebbtide.tracing.control import check
from ebbtide.tracing.numerics import tridiagonal

RULES: dict[str, Callable[..., Any]] = {}
#: By which a diagonal that was computed as the sum of its neighbours may fall short of that.
ROUNDING = 16 * float(np.finfo(float).eps)
#: These say how to compute a value, or where to keep it, and not what it is. The type that a result
#: is to have is checked on the result itself.
HINTS = {"accuracy", "precision", "sharding", "out_sharding", "weak_type", "name", "is_stable"}
HINTS |= {"unique_indices", "indices_are_sorted", "preferred_element_type", "index_dtype"}
HINTS |= {"in_shardings", "out_shardings", "in_layouts", "out_layouts", "donated_invars", "inline"}
HINTS |= {"ctx_mesh", "keep_unused", "compiler_options_kvs", "prevent_cse", "differentiated"}
HINTS |= {"policy", "unroll", "linear", "_split_transpose"}
#: By primitive, the kinds of operand that its rule takes, as NumPy's letters.
KINDS = {
    name: kinds
    for kinds, names in {
        "b": "and or xor not reduce_and reduce_or",
        "f": "floor ceil round sqrt rsqrt cbrt exp exp2 expm1 log log1p sin cos tan sinh cosh tanh "
        "asin acos atan atan2 asinh acosh atanh erf erfc logistic is_finite tridiagonal_solve",
        "fiu": "abs sign neg square add add_any sub mul div rem pow integer_pow clamp reduce_sum "
        "reduce_prod cumsum cumprod dot_general conv_general_dilated scatter-add scatter-mul "
        "scatter-min scatter-max",
        "fiub": "eq ne lt le gt ge min max reduce_min reduce_max argmin argmax sort select_n copy "
        "name stop_gradient convert_element_type squeeze transpose rev concatenate stack unstack "
        "split tile reshape slice broadcast_in_dim pad dynamic_slice dynamic_update_slice gather "
        "scatter",
    }.items()
    for name in names.split()
}


@cache
def _parameters(function: Callable[..., Any]) -> set[str]:
    return {*signature(function).parameters}


def understood(name: str, function: Callable[..., Any], settings: dict[str, Any]) -> dict[str, Any]:
    """The settings that a rule takes. Any other must be a hint, or not be in use."""
    known = _parameters(function)
    for setting, value in settings.items():
        if setting not in known and setting not in HINTS and value is not None:
            refuse(f"JAX's primitive `{name}` cannot be traced with its setting `{setting}`")
    return {setting: value for setting, value in settings.items() if setting in known}


def select(which: Any, *cases: Any) -> Any:
    if type_of(which).kind == "b":
        return np.where(which, *cases[::-1])
    return reduce(
        lambda rest, i: np.where(which == i, cases[i], rest), range(1, len(cases)), cases[0]
    )


def _divide(a: Any, b: Any) -> Any:
    return a / b if type_of(a).kind == "f" else np.sign(a) * np.sign(b) * (abs(a) // abs(b))


def in_32_bits(name: str, x: Sequence[Any], settings: dict[str, Any]) -> Any:
    """A primitive whose result is of int32. That wraps round, unless it is cast from a real."""
    half = 2**31
    if name == "convert_element_type" and type_of(x[0]).kind == "f":
        return np.clip(x[0], -half, half - 1).astype(int)
    if name == "mul":  # In two parts, since the whole product could pass 2^53.
        a, b = (asarray(each) for each in x)
        found = a * (b % 2**16) + a * (b // 2**16) % 2**16 * 2**16
    else:
        found = RULES[name](*x, **settings)

    def wrapped(y: Any) -> Any:
        return (asarray(y) + half) % (2 * half) - half

    return [*map(wrapped, found)] if isinstance(found, list | tuple) else wrapped(found)


def _abs(x: Any) -> Any:
    """At 0 it has JAX's slope, which is 1."""
    return np.where(x >= 0, x, -x) + 0.0 if type_of(x).kind == "f" else abs(x)


def _clamp(low: Any, x: Any, high: Any) -> Any:
    """As in JAX, it has no slope at a tie."""
    value = np.minimum(np.maximum(x, low), high)
    if type_of(value).kind != "f":
        return value
    at_low = np.where((x < low) & (low < high), low, _native.unary("stop_gradient", value))
    return np.where(high < x, high, np.where((low < x) & (x < high), x, at_low))


SAME_NAMES = "sign floor ceil sqrt cbrt square exp exp2 expm1 log log1p sin cos tan sinh cosh"
ELEMENTWISE: dict[str, Callable[..., Any]] = {
    **{name: getattr(np, name) for name in [*SAME_NAMES.split(), "tanh", "copy"]},
    **{f"a{name}": getattr(np, f"arc{name}") for name in ["sin", "cos", "tan", "tan2"]},
    **{f"a{name}": getattr(np, f"arc{name}") for name in ["sinh", "cosh", "tanh"]},
    **{name: partial(_native.unary, name) for name in ["erf", "erfc", "logistic", "stop_gradient"]},
    **{"add": np.add, "add_any": np.add, "sub": np.subtract, "mul": np.multiply, "div": _divide},
    **{"neg": np.negative, "max": np.maximum, "min": np.minimum, "rem": np.fmod, "pow": np.power},
    **{"eq": np.equal, "ne": np.not_equal, "lt": np.less, "le": np.less_equal, "gt": np.greater},
    **{"ge": np.greater_equal, "is_finite": np.isfinite, "select_n": select, "name": np.copy},
    **{"and": np.bitwise_and, "or": np.bitwise_or, "xor": np.bitwise_xor, "not": np.invert},
    "rsqrt": lambda x: 1 / np.sqrt(x),
    **{"abs": _abs, "clamp": _clamp},
}
REDUCTIONS = dict(sum=np.sum, prod=np.prod, min=np.min, max=np.max) | {"and": np.all, "or": np.any}


def _along(function: Any, x: Any, axis: int, reverse: bool) -> Any:
    return np.flip(function(np.flip(x, axis), axis), axis) if reverse else function(x, axis)


RULES |= {name: partial(lambda f, /, *x: f(*x), f) for name, f in ELEMENTWISE.items()}
RULES |= {
    f"reduce_{name}": partial(lambda f, x, axes: f(x, axes), f) for name, f in REDUCTIONS.items()
}
RULES |= {
    "argmin": lambda x, axes: np.argmin(x, *axes),
    "argmax": lambda x, axes: np.argmax(x, *axes),
    "cumsum": partial(_along, np.cumsum),
    "cumprod": partial(_along, np.cumprod),
    "integer_pow": lambda x, y: x**y,
    "convert_element_type": lambda x, new_dtype: x.astype(
        {"f": float, "i": int, "b": bool}[new_dtype.kind]
    ),
    "squeeze": lambda x, dimensions: np.squeeze(x, dimensions),
    "transpose": lambda x, permutation: x.transpose(permutation),
    "rev": lambda x, dimensions: np.flip(x, dimensions),
    "concatenate": lambda *x, dimension: np.concatenate(x, dimension),
    "stack": lambda *x, axis: np.stack(x, axis),
    "unstack": lambda x, axis: [*np.moveaxis(x, axis, 0)],
    "split": lambda x, sizes, axis: np.split(x, np.cumsum(sizes)[:-1], axis),
    "tile": lambda x, reps: np.tile(x, reps),
}


def rule(name: str) -> Callable[[Function], Function]:
    def register(function: Function) -> Function:
        RULES[name] = function
        return function

    return register


@rule("tridiagonal_solve")
def _tridiagonal(
    lower: Any, diagonal: Any, upper: Any, rhs: Any, perturb_singular: bool = False
) -> Any:
    """JAX pivots. A dominant diagonal makes that needless, in the transposed solve too."""
    if perturb_singular:
        refuse("JAX's `tridiagonal_solve` cannot be traced with `perturb_singular`")
    below, above = abs(lower[..., 1:]), abs(upper[..., :-1])
    others = [(0, 0)] * (diagonal.ndim - 1)

    def is_weak(before: Any, after: Any) -> Any:
        beside = np.pad(before, [*others, (1, 0)]) + np.pad(after, [*others, (0, 1)])
        return (abs(diagonal) < beside * (1 - ROUNDING)).any(-1)

    check(
        ~(is_weak(below, above) & is_weak(above, below)),
        "JAX's `tridiagonal_solve` is traced without pivoting, so its matrix must be diagonally "
        "dominant by rows or by columns. If yours needs no pivots, call `eb.tridiagonal`",
    )
    return tridiagonal(lower[..., None], diagonal[..., None], upper[..., None], rhs, rhs.ndim - 2)


def _require_mode(name: str, mode: Any, *known: str) -> None:
    if mode.name not in known:
        refuse(f"JAX's primitive `{name}` cannot be traced in the mode {mode.name}")


@rule("round")
def _round(x: Any, rounding_method: Any) -> Any:
    if rounding_method.name == "TO_NEAREST_EVEN":
        return np.rint(x)
    _require_mode("round", rounding_method, "AWAY_FROM_ZERO")
    return np.trunc(x) + np.sign(x) * (abs(x - np.trunc(x)) >= 0.5)


@rule("reshape")
def _reshape(x: Any, new_sizes: Any, dimensions: Any) -> Any:
    return (x.transpose(dimensions) if dimensions else x).reshape(new_sizes)


@rule("slice")
def _slice(x: Any, start_indices: Any, limit_indices: Any, strides: Any) -> Any:
    return x[tuple(map(slice, start_indices, limit_indices, strides or [1] * x.ndim))]


@rule("broadcast_in_dim")
def _broadcast(x: Any, shape: Any, broadcast_dimensions: Any) -> Any:
    return np.broadcast_to(_placed(x, broadcast_dimensions, len(shape)), shape)


def _placed(x: Any, axes: Sequence[int], count: int) -> Any:
    """`x` with its own axes at these rising places among so many."""
    sizes = dict(zip(axes, x.shape, strict=True))
    return x.reshape([sizes.get(axis, 1) for axis in range(count)])


@rule("sort")
def _sort(*x: Any, dimension: int, num_keys: int) -> Any:
    if num_keys > 1:
        refuse("JAX's `sort` can be traced only with one key")
    order = np.argsort(x[0], dimension)
    return [np.take_along_axis(asarray(each), order, dimension) for each in x]


@rule("dot_general")
def _dot(a: Any, b: Any, dimension_numbers: Any) -> Any:
    (summed_a, summed_b), (batch_a, batch_b) = dimension_numbers
    left, right = [*ascii_letters[: a.ndim]], [*ascii_letters[a.ndim : a.ndim + b.ndim]]
    for i, j in zip((*summed_a, *batch_a), (*summed_b, *batch_b), strict=True):
        right[j] = left[i]
    out = [left[i] for i in batch_a] + [c for c in left + right if (c in left) != (c in right)]
    return np.einsum(f"{''.join(left)},{''.join(right)}->{''.join(out)}", a, b)


@rule("pad")
def _pad(x: Any, fill: Any, padding_config: Any) -> Any:
    low, high, gaps = np.reshape(padding_config, (-1, 3)).T.tolist()
    x, fill = asarray(x), fill[()]
    if any(gaps):
        shape = [n + max(n - 1, 0) * gap for n, gap in zip(x.shape, gaps, strict=True)]
        spread = tuple(slice(None, None, gap + 1) for gap in gaps)
        x = asarray(np.broadcast_to(fill, shape)).at[spread].set(x)
    widths = np.array([low, high], int).T
    x = np.pad(x, np.maximum(widths, 0), constant_values=fill)
    trims = np.maximum(-widths, 0).tolist()
    return x[tuple(slice(a, n - b) for (a, b), n in zip(trims, x.shape, strict=True))]


@rule("conv_general_dilated")
def _convolve(
    x: Any,
    kernel: Any,
    dimension_numbers: Any,
    window_strides: Any,
    padding: Any,
    lhs_dilation: Any,
    rhs_dilation: Any,
    feature_group_count: int,
    batch_group_count: int,
) -> Any:
    x, kernel = (
        x.transpose(dimension_numbers.lhs_spec),
        kernel.transpose(dimension_numbers.rhs_spec),
    )
    edges = zip(padding, lhs_dilation, strict=True)
    x = _pad(x, np.zeros(()), [(0, 0, 0)] * 2 + [(*widths, gap - 1) for widths, gap in edges])
    spans = (np.array(kernel.shape[2:]) - 1) * rhs_dilation

    def term(x: Any, kernel: Any, tap: tuple[int, ...]) -> Any:
        starts = np.multiply(tap, rhs_dilation)
        stops = starts + np.maximum(x.shape[2:] - spans, 0)
        window = x[(..., *map(slice, starts.tolist(), stops.tolist(), window_strides))]
        return np.tensordot(kernel[(..., *tap)], window, (1, 1))

    features, batches = feature_group_count, batch_group_count
    parts = np.split(x, features, 1) if batches == 1 else np.split(x, batches, 0)
    groups = [
        reduce(np.add, (term(part, weights, tap) for tap in np.ndindex(kernel.shape[2:])))
        for part, weights in zip(parts, np.split(kernel, len(parts), 0), strict=True)
    ]
    order = np.argsort(dimension_numbers.out_spec).tolist()
    return np.swapaxes(np.concatenate(groups), 0, 1).transpose(order)


def _box(shape: Any, starts: Any, sizes: Any) -> tuple[Any, ...]:
    """The index of a window, which is moved so that it lies inside."""
    starts = [np.clip(a, 0, n - size) for a, n, size in zip(starts, shape, sizes, strict=True)]
    if not any(isinstance(start, Operand) for start in starts):
        return tuple(slice(int(a), int(a) + size) for a, size in zip(starts, sizes, strict=True))
    return tuple(
        a + offsets for a, offsets in zip(starts, np.indices(sizes, sparse=True), strict=True)
    )


@rule("dynamic_slice")
def _dynamic_slice(x: Any, *starts: Any, slice_sizes: Any) -> Any:
    return asarray(x)[_box(x.shape, starts, slice_sizes)]


@rule("dynamic_update_slice")
def _dynamic_update(x: Any, part: Any, *starts: Any) -> Any:
    return asarray(x).at[_box(x.shape, starts, part.shape)].set(part)


def _windows(shape: Any, at: Any, sizes: Any, numbers: Sequence[Any]) -> tuple[Any, Any]:
    """For each element of a gather's result, or of a scatter's updates, its flat position, and
    whether its window lay inside. `numbers` are the dimension numbers of either."""
    window_axes, collapsed, indexed, own_batch, at_batch = numbers
    count = len(window_axes) + at.ndim - 1
    others = [axis for axis in range(count) if axis not in window_axes]
    kept = [axis for axis in range(len(shape)) if axis not in (*collapsed, *own_batch)]
    position: Any = _placed(np.zeros(at.shape[:-1], int), others, count)
    inside: Any = np.True_
    for axis, (n, size) in enumerate(zip(shape, sizes, strict=True)):
        cell: Any = 0
        if axis in indexed:
            start = _placed(at[..., indexed.index(axis)], others, count)
            cell, inside = np.clip(start, 0, n - size), inside & (start >= 0) & (start <= n - size)
        if axis in own_batch:
            cell = _placed(np.arange(n), [others[at_batch[own_batch.index(axis)]]], count)
        if axis in kept:
            cell = cell + _placed(np.arange(size), [window_axes[kept.index(axis)]], count)
        position = position * n + cell
    return position, inside


MODES = "CLIP", "FILL_OR_DROP", "PROMISE_IN_BOUNDS"


@rule("gather")
def _gather(
    x: Any, at: Any, dimension_numbers: Any, slice_sizes: Any, mode: Any, fill_value: Any
) -> Any:
    _require_mode("gather", mode, *MODES)
    position, inside = _windows(x.shape, at, slice_sizes, dimension_numbers)
    found = asarray(x).ravel()[position]
    if mode.name != "FILL_OR_DROP" or (not isinstance(inside, Operand) and inside.all()):
        return found
    return np.where(inside, found, np.array(fill_value, type_of(found)))


def _scatter(
    name: str,
    x: Any,
    at: Any,
    y: Any,
    dimension_numbers: Any,
    mode: Any,
    update_jaxpr: Any,
    update_consts: Any,
) -> Any:
    _require_mode(name, mode, *MODES)
    steps = None if update_jaxpr is None else [each.primitive.name for each in update_jaxpr.eqns]
    if update_consts or steps != (name.split("-")[1:] or None):
        refuse(
            f"JAX's primitive `{name}` cannot be traced with a function of its own, as in "
            "`x.at[i].apply(f)`. Write `x.at[i].set(f(x[i]))`"
        )
    method = SCATTERS[name.removeprefix("scatter")]
    window_axes, collapsed, indexed, own_batch, _ = dimension_numbers
    extents = (y.shape[axis] for axis in window_axes)
    sizes = [1 if axis in (*collapsed, *own_batch) else next(extents) for axis in range(x.ndim)]
    position, inside = _windows(x.shape, at, sizes, dimension_numbers)
    if at.ndim == 1 and not isinstance(at, Operand) and inside.all():
        starts = [at[indexed.index(axis)] if axis in indexed else 0 for axis in range(x.ndim)]
        return getattr(asarray(x).at[_box(x.shape, starts, sizes)], method)(y.reshape(sizes))
    # What lies outside goes to spare cells. Only `set` and `add` can share one.
    spares = np.arange(y.size).reshape(y.shape) if method not in ("set", "add") else np.array(0)
    if mode.name != "CLIP":
        position = np.where(inside, position, x.size + spares)
    longer: Any = np.pad(asarray(x).ravel(), (0, spares.size))
    found = getattr(longer.at[position], method)(y)
    if method in ("min", "max") and type_of(x).kind == "f":
        found = _shared_among_ties(found, longer, position, asarray(y))
    return found[: x.size].reshape(x.shape)


def _shared_among_ties(extreme: Any, x: Any, position: Any, y: Any) -> Any:
    """JAX shares a slope equally among all that tie for a cell, and not pair by pair."""
    fixed = partial(_native.unary, "stop_gradient")
    stays, wins = x == extreme, y == extreme[position]
    count = (1.0 * stays).at[position].add(1.0 * wins)
    own: Any = np.where(stays, x - fixed(x), 0.0)
    moves = own.at[position].add(np.where(wins, y - fixed(y), 0.0))
    return np.where((count > 2) & np.isfinite(extreme), fixed(extreme) + moves / count, extreme)


SCATTERS = {"": "set", "-add": "add", "-mul": "multiply", "-min": "min", "-max": "max"}
RULES |= {f"scatter{name}": partial(_scatter, f"scatter{name}") for name in SCATTERS}
