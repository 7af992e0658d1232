"""NumPy's functions that move elements about, spelt with the library's few.

Where a function only rearranges, NumPy itself works out the shape or the indices.
"""

from functools import partial
from typing import Any

import numpy as np
from numpy.lib.array_utils import normalize_axis_index, normalize_axis_tuple
from numpy.lib.stride_tricks import sliding_window_view

from ebbtide import _native
from ebbtide.tracing.array import (
    FUNCTIONS,
    Array,
    Axes,
    Operand,
    as_shape,
    asarray,
    element_type,
    full,
    implements,
    refuse,
    type_for,
    type_of,
)


def shape_of(a: Any) -> tuple[int, ...]:
    """An input's shape is had without reading it."""
    return a.shape if hasattr(a, "shape") else asarray(a).shape


def _stand_in(a: Any) -> Any:
    """A plain array of the same shape, which takes no memory."""
    return np.broadcast_to(False, shape_of(a))


def _measuring(function: Any) -> Any:
    return lambda a, *args, **options: function(_stand_in(a), *args, **options)


def _reshaping(function: Any) -> Any:
    return lambda a, *args, **options: reshape(a, function(_stand_in(a), *args, **options).shape)


FUNCTIONS |= {function: _measuring(function) for function in (np.shape, np.ndim, np.size)}
FUNCTIONS |= {function: _reshaping(function) for function in (np.squeeze, np.expand_dims)}


@implements(np.reshape)
def reshape(a: Any, shape: Any, order: str = "C") -> Array:
    shape = _stand_in(a).reshape(shape).shape
    if order not in ("C", "F"):
        refuse(f"a traced array has no layout in memory, so `order` is 'C' or 'F', not {order!r}")
    return _native.reshape(a, shape) if order == "C" else reshape(a.T, shape[::-1]).T


@implements(np.ravel)
def ravel(a: Any, order: str = "C") -> Array:
    return reshape(a, -1, order)


@implements(np.atleast_1d)
def atleast_1d(a: Any) -> Array:
    return reshape(a, np.atleast_1d(_stand_in(a)).shape)


@implements(np.atleast_2d)
def atleast_2d(a: Any) -> Array:
    return reshape(a, np.atleast_2d(_stand_in(a)).shape)


def along(a: Any, axis: int | None) -> tuple[Array, int]:
    """With no axis, NumPy works along the flattened array."""
    a = asarray(a)
    return (ravel(a), 0) if axis is None else (a, normalize_axis_index(axis, a.ndim))


@implements(np.copy)
def copy(a: Any) -> Array:
    return asarray(a)


@implements(np.astype)
def astype(a: Any, dtype: Any) -> Array:
    return _native.cast(a, element_type(dtype))


@implements(np.full_like)
def full_like(a: Any, fill_value: Any, dtype: Any = None, *, shape: Any = None) -> Array:
    made = full(a.shape if shape is None else shape, fill_value, dtype or type_for(fill_value, a))
    has_its_floats = dtype is None and isinstance(a, Array) and type_of(a) == np.float64
    return _native.typed_like(made, a) if has_its_floats else made


@implements(np.zeros_like, np.empty_like)
def zeros_like(a: Any, dtype: Any = None, *, shape: Any = None) -> Array:
    return full_like(a, 0, dtype, shape=shape)


@implements(np.ones_like)
def ones_like(a: Any, dtype: Any = None, *, shape: Any = None) -> Array:
    return full_like(a, 1, dtype, shape=shape)


@implements(np.broadcast_to)
def broadcast_to(array: Any, shape: Any) -> Array:
    return full(shape, array)


@implements(np.broadcast_arrays)
def broadcast_arrays(*arrays: Any) -> tuple[Array, ...]:
    shape = np.broadcast_shapes(*map(shape_of, arrays))
    return tuple(full(shape, a) for a in arrays)


@implements(np.meshgrid)
def meshgrid(*lines: Any, indexing: str = "xy", sparse: bool = False) -> tuple[Array, ...]:
    turned = np.meshgrid(*map(_stand_in, lines), indexing=indexing, sparse=True)  # type: ignore[call-overload]
    lines = tuple(reshape(a, to.shape) for a, to in zip(lines, turned, strict=True))
    return lines if sparse else broadcast_arrays(*lines)


@implements(np.transpose)
def transpose(a: Any, axes: Any = None) -> Array:
    return _native.transpose(a, list(range(a.ndim)[::-1] if axes is None else axes))


@implements(np.moveaxis)
def moveaxis(a: Any, source: Any, destination: Any) -> Array:
    numbered = np.empty(range(a.ndim))  # Each axis is as long as its number.
    return transpose(a, np.moveaxis(numbered, source, destination).shape)


@implements(np.swapaxes)
def swapaxes(a: Any, axis1: int, axis2: int) -> Array:
    return transpose(a, np.empty(range(a.ndim)).swapaxes(axis1, axis2).shape)


@implements(np.flip)
def flip(m: Any, axis: Axes = None) -> Array:
    axes = range(m.ndim) if axis is None else normalize_axis_tuple(axis, m.ndim)
    return m[tuple(slice(None, None, -1 if i in axes else 1) for i in range(m.ndim))]


FUNCTIONS[np.flipud] = lambda m: flip(m, 0)
FUNCTIONS[np.fliplr] = lambda m: flip(m, 1)


@implements(np.roll)
def roll(a: Any, shift: Any, axis: Axes = None) -> Array:
    if axis is None:
        return reshape(roll(ravel(a), shift, 0), a.shape)
    traced = shift if isinstance(shift, Array) else None
    if traced is not None:
        shift = _numbered(traced)
    for cells, each in np.broadcast(shift, axis):
        if traced is None:
            a = _native.roll(a, cells, each)
        else:
            length = a.shape[normalize_axis_index(each, a.ndim)]
            by = ravel(traced)[cells] if traced.ndim else traced
            a = take(a, (np.arange(length) - by) % length, each)
    return a


@implements(np.concatenate)
def concatenate(arrays: Any, axis: int | None = 0) -> Array:
    if axis is None:
        arrays, axis = map(ravel, arrays), 0
    return _native.concatenate(list(arrays), axis)


@implements(np.stack)
def stack(arrays: Any, axis: int = 0) -> Array:
    return concatenate([_native.along("expand_dims", a, axis) for a in arrays], axis)


@implements(np.hstack)
def hstack(tup: Any) -> Array:
    arrays = [atleast_1d(a) for a in tup]
    return concatenate(arrays, 0 if arrays[0].ndim == 1 else 1)


@implements(np.vstack)
def vstack(tup: Any) -> Array:
    return concatenate(map(atleast_2d, tup))


@implements(np.column_stack)
def column_stack(tup: Any) -> Array:
    return concatenate([a if len(shape_of(a)) > 1 else reshape(a, (-1, 1)) for a in tup], 1)


@implements(np.append)
def append(arr: Any, values: Any, axis: int | None = None) -> Array:
    return concatenate([arr, values], axis)


@implements(np.take)
def take(a: Any, indices: Any, axis: int | None = None, *, mode: str = "raise") -> Array:
    a, axis = along(a, axis)
    if isinstance(indices, list | tuple | np.ndarray | Operand) and 0 not in shape_of(indices):
        indices = indices if isinstance(indices, np.ndarray) else asarray(indices)
        indices = (
            indices.astype(int) if type_of(indices) == np.bool_ else indices
        )  # They are no mask.
    if mode == "wrap":
        indices = np.mod(indices, a.shape[axis])
    elif mode == "clip":
        indices = np.clip(indices, 0, a.shape[axis] - 1)
    elif mode != "raise":
        refuse(f"`mode` is 'raise', 'wrap' or 'clip', not {mode!r}")
    return a[(slice(None),) * axis + (indices,)]


@implements(np.take_along_axis)
def take_along_axis(arr: Any, indices: Any, axis: int | None = -1) -> Array:
    arr, axis = along(arr, axis)
    index: list[Any] = list(np.indices(arr.shape, sparse=True))
    index[axis] = indices
    return arr[tuple(index)]


def _split(function: Any, ary: Any, indices_or_sections: Any, axis: int = 0) -> list[Array]:
    pieces = function(np.arange(ary.shape[axis]), indices_or_sections)
    return [take(ary, slice(p[0], p[-1] + 1) if len(p) else slice(0), axis) for p in pieces]


FUNCTIONS |= {function: partial(_split, function) for function in (np.split, np.array_split)}


@implements(np.repeat)
def repeat(a: Any, repeats: Any, axis: int | None = None) -> Array:
    a, axis = along(a, axis)
    return take(a, np.repeat(np.arange(a.shape[axis]), np.asarray(repeats)), axis)


@implements(np.delete)
def delete(arr: Any, obj: Any, axis: int | None = None) -> Array:
    arr, axis = along(arr, axis)
    unwanted = obj if isinstance(obj, slice | int | list) else np.asarray(obj)
    return take(arr, np.delete(np.arange(arr.shape[axis]), unwanted), axis)


def _numbered(a: Any) -> Any:
    """Each element's position in the flattened array."""
    return np.arange(a.size).reshape(a.shape)


@implements(np.tile)
def tile(A: Any, reps: Any) -> Array:
    return take(A, np.tile(_numbered(A), as_shape(reps)))


@implements(np.diagonal)
def diagonal(a: Any, offset: int = 0, axis1: int = 0, axis2: int = 1) -> Array:
    return take(a, _numbered(a).diagonal(offset, axis1, axis2))


def _rearranging(function: Any) -> Any:
    """For a function that only moves one array's elements, and puts zeros among them."""

    def rearrange(a: Any, *args: Any, **options: Any) -> Array:
        sources = function(_numbered(a) + 1, *args, **options)
        return _native.select(
            sources > 0, take(a, np.maximum(sources - 1, 0)), astype(0, type_of(a))
        )

    return rearrange


FUNCTIONS |= {
    function: _rearranging(function)
    for function in (np.diag, np.tril, np.triu, np.rot90, sliding_window_view)
}


@implements(np.pad)
def pad(array: Any, pad_width: Any, mode: Any = "constant", *, constant_values: Any = 0) -> Array:
    widths = [as_shape([*pair]) for pair in np.broadcast_to(pad_width, (array.ndim, 2))]
    if mode == "constant" and not shape_of(constant_values):
        return _native.pad(array, widths, astype(constant_values, type_for(constant_values, array)))
    if mode not in ("edge", "wrap", "reflect", "symmetric"):
        refuse("`np.pad` is traced with one constant, or as edge, wrap, reflect or symmetric")
    return _native.extend(array, widths, mode)
