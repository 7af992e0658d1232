"""Traced arrays: they have a shape and a type, but no numbers until the job runs."""

import inspect
import math
import operator
from collections.abc import Callable, Iterator
from functools import partial
from types import MethodType
from typing import TYPE_CHECKING, Any, NoReturn, TypeVar

import numpy as np

from ebbtide import _native
from ebbtide.errors import InputError
from ebbtide.files.values import is_masked
from ebbtide.tracing.cuts import note_arithmetic, note_cut
from ebbtide.tracing.looks import TRACING
from ebbtide.tracing.positions import SYMMETRIC, note_index, note_plain, note_position

Axes = int | tuple[int, ...] | None
Function = TypeVar("Function", bound=Callable[..., Any])
# NumPy's functions and their traced forms. The `numpy_` modules fill it.
FUNCTIONS: dict[Any, Callable[..., Any]] = {}

# What to write in place of a function that cannot be traced, by the start of its name.
COMPLEX = (
    "There are no complex numbers: carry real and imaginary parts as two arrays, and transform "
    "them with matrices of sines and cosines"
)
UNSIZED = "Its size would depend on the numbers. Keep the whole array, and mask it with `np.where`"
ADVICE = {
    "fft.": COMPLEX,
    **dict.fromkeys(["nonzero", "flatnonzero", "argwhere", "unique", "compress"], UNSIZED),
}
# By their names, so that SciPy need not be imported.
SPECIAL = {"erf": "erf", "erfc": "erfc", "expit": "logistic"}
# The reductions and running totals that are also methods of a ufunc.
UFUNC_METHODS: dict[tuple[Any, str], Any] = {
    (np.add, "reduce"): np.sum,
    (np.multiply, "reduce"): np.prod,
    (np.minimum, "reduce"): np.min,
    (np.maximum, "reduce"): np.max,
    (np.add, "accumulate"): np.cumsum,
    (np.multiply, "accumulate"): np.cumprod,
}


def implements(*functions: Any) -> Callable[[Function], Function]:
    def register(traced: Function) -> Function:
        FUNCTIONS.update(dict.fromkeys(functions, traced))
        return traced

    return register


def refuse(message: str) -> NoReturn:
    """Raises a `TraceError` that names the model's current line."""
    raise _native.trace_error(message)


def _operator(ufunc: np.ufunc) -> Callable[["Operand", Any], "Array"]:
    """A method with no Python frame of its own, since operators are most of a trace's calls."""
    bind: Any = property(partial(MethodType, partial(_native.binary, ufunc.__name__)))
    return bind


def _comparison(ufunc: np.ufunc) -> Callable[["Operand", Any], "Array"]:
    name = ufunc.__name__
    return lambda self, other: _native.binary(name, self._as_mask(), other)


def _reflected(ufunc: np.ufunc) -> Callable[["Operand", Any], "Array"]:
    name = ufunc.__name__
    return lambda self, other: _native.binary(name, other, self)


def _in_place(symbol: str) -> Callable[["Operand", Any], "Array"]:
    def rebind_scalar(self: "Operand", other: Any) -> "Array":
        if self.shape:
            refuse(
                f"`x {symbol}= y` changes an array under all its names, and a traced array never "
                f"changes. Write `x = x {symbol} y`; for a part, `x = x.at[index].add(y)`"
            )
        return NotImplemented  # Python then rebinds the name, as it does for a NumPy scalar.

    return rebind_scalar


def _method(function: Any) -> Callable[..., "Array"]:
    return lambda self, *args, **options: function(self, *args, **options)


def _missing(name: str) -> Callable[..., NoReturn]:
    return lambda self, *args, **options: self._lacks(f"ndarray.{name}")


class Operand:
    """NumPy's interface, for whatever stands for a traced value."""

    __slots__ = ()

    @property
    def shape(self) -> tuple[int, ...]:
        raise NotImplementedError

    @property
    def dtype(self) -> np.dtype[Any]:
        raise NotImplementedError

    @property
    def ndim(self) -> int:
        return len(self.shape)

    @property
    def size(self) -> int:
        return math.prod(self.shape)

    @property
    def T(self) -> "Array":
        return self.transpose()

    @property
    def at(self) -> "Updater":
        """`x.at[index].set(y)`, `.add`, `.multiply`, `.min` and `.max` give a changed copy."""
        return Updater(self)

    def __len__(self) -> int:
        if not self.shape:
            raise TypeError("a scalar has no length")
        return self.shape[0]

    def __iter__(self) -> Iterator["Array"]:
        return (self[i] for i in range(len(self)))

    def __getitem__(self, index: Any) -> "Array":
        note_index(index)
        return _native.get(self, index)

    def __setitem__(self, index: Any, value: Any) -> NoReturn:
        refuse("a traced array cannot be changed in place. Write `x = x.at[index].set(y)`")

    __add__, __radd__, __iadd__ = _operator(np.add), _reflected(np.add), _in_place("+")
    __sub__, __rsub__, __isub__ = _operator(np.subtract), _reflected(np.subtract), _in_place("-")
    __mul__, __rmul__, __imul__ = _operator(np.multiply), _reflected(np.multiply), _in_place("*")
    __truediv__, __rtruediv__ = _operator(np.divide), _reflected(np.divide)
    __floordiv__, __rfloordiv__ = _operator(np.floor_divide), _reflected(np.floor_divide)
    __itruediv__, __ifloordiv__ = _in_place("/"), _in_place("//")
    __mod__, __rmod__, __imod__ = _operator(np.mod), _reflected(np.mod), _in_place("%")
    __pow__, __rpow__, __ipow__ = _operator(np.power), _reflected(np.power), _in_place("**")
    __matmul__, __rmatmul__ = _operator(np.matmul), _reflected(np.matmul)
    __and__, __rand__ = _operator(np.bitwise_and), _reflected(np.bitwise_and)
    __or__, __ror__ = _operator(np.bitwise_or), _reflected(np.bitwise_or)
    __xor__, __rxor__ = _operator(np.bitwise_xor), _reflected(np.bitwise_xor)
    __imatmul__, __iand__, __ior__, __ixor__ = map(_in_place, "@&|^")
    __lt__, __le__ = _comparison(np.less), _comparison(np.less_equal)
    __gt__, __ge__ = _comparison(np.greater), _comparison(np.greater_equal)
    __eq__, __ne__ = _comparison(np.equal), _comparison(np.not_equal)  # type: ignore[assignment]

    def __divmod__(self, other: Any) -> tuple["Array", "Array"]:
        return self // other, self % other

    def __round__(self, decimals: int | None = None) -> "Array":
        return self.round().astype(int) if decimals is None else self.round(decimals)

    def __neg__(self) -> "Array":
        return _native.unary("negative", self)

    def __pos__(self) -> "Array":
        return _native.unary("positive", self)

    def __abs__(self) -> "Array":
        return _native.unary("absolute", self)

    def __invert__(self) -> "Array":
        return _native.unary("invert", self)

    sum, prod, mean, var, std = map(_method, (np.sum, np.prod, np.mean, np.var, np.std))
    min, max, argmin, argmax = map(_method, (np.min, np.max, np.argmin, np.argmax))
    any, all, cumsum, cumprod = map(_method, (np.any, np.all, np.cumsum, np.cumprod))
    clip, round, dot, take, repeat = map(_method, (np.clip, np.round, np.dot, np.take, np.repeat))
    ravel, flatten, copy = map(_method, (np.ravel, np.ravel, np.copy))
    squeeze, swapaxes = map(_method, (np.squeeze, np.swapaxes))

    nonzero, sort, fill, put, view, resize = map(
        _missing, ["nonzero", "sort", "fill", "put", "view", "resize"]
    )

    def astype(self, dtype: Any) -> "Array":
        return FUNCTIONS[np.astype](self._as_mask(), dtype)

    def _as_mask(self) -> "Operand":
        """For a use in which booleans give what floats do."""
        return self

    def reshape(self, *shape: Any, order: str = "C") -> "Array":
        return _method(np.reshape)(self, shape[0] if len(shape) == 1 else shape, order=order)

    def transpose(self, *axes: Any) -> "Array":
        return _method(np.transpose)(self, axes[0] if len(axes) == 1 else axes or None)

    def __array_ufunc__(self, ufunc: np.ufunc, method: str, *args: Any, **options: Any) -> Any:
        if "out" in options or method == "at":
            refuse(
                "a traced value cannot be stored into an existing array. "
                "Write `x = x + y`, or `x = eb.asarray(x).at[index].add(y)`"
            )
        if (ufunc, method) in UFUNC_METHODS and len(args) == 1:
            return UFUNC_METHODS[ufunc, method](*args, **{"axis": 0} | options)
        if method == "outer":
            a, b = map(asarray, args)
            return ufunc(a[(..., *[None] * b.ndim)], b, **options)
        if method != "__call__":
            self._lacks(f"{ufunc.__name__}.{method}")
        if options:
            self._lacks(f"{ufunc.__name__}({', '.join(name + '=...' for name in options)})")
        if ufunc.__name__ in SPECIAL:
            return _native.unary(SPECIAL[ufunc.__name__], *args)
        if ufunc not in FUNCTIONS:
            self._lacks(ufunc.__name__)
        return FUNCTIONS[ufunc](*args)

    def __array_function__(self, function: Any, types: Any, args: Any, options: Any) -> Any:
        if function not in FUNCTIONS:
            self._lacks(_name_of(function))
        if function not in SYMMETRIC:
            note_position(f"`np.{function.__name__}`")
        try:
            return FUNCTIONS[function](*args, **options)
        except (TypeError, ValueError, OverflowError) as error:
            cause = _misuse(FUNCTIONS[function], args, options) or error
        refuse(f"`np.{_name_of(function)}` cannot be traced with these arguments: {cause}")

    @property
    def __jax_array__(self) -> NoReturn:
        refuse("JAX cannot take a traced array. In place of `f(x)`, write `eb.from_jax(f)(x)`")

    @property
    def ctypes(self) -> NoReturn:
        refuse(
            "compiled code cannot take a traced array, which has no numbers yet. Trace its source "
            "with `eb.Fortran`, or write it with NumPy's functions"
        )

    _as_parameter_ = ctypes

    def _lacks(self, name: str) -> NoReturn:
        advice = (text for start, text in ADVICE.items() if name.startswith(start))
        listed = "docs/numpy.md lists the functions that can"
        refuse(f"`np.{name}` cannot be traced. {next(advice, listed)}")


def _name_of(function: Any) -> str:
    return f"{function.__module__}.{function.__name__}".removeprefix("numpy.")


def _misuse(function: Any, args: Any, options: Any) -> str | None:
    """Why a function cannot take these arguments, without the names of this package's own."""
    signature = inspect.signature(function)
    try:
        signature.bind(*args, **options)
    except TypeError as error:
        return f"{error}. It takes only {', '.join(f'`{name}`' for name in signature.parameters)}"
    return None


class Array(Operand):
    """An array of float64, int64 or bool that a model computes. NumPy's functions accept it."""

    __slots__ = ("_handle", "_of_input")
    _of_input: tuple[str, "Array"] | None

    def __init__(self, handle: Any) -> None:
        self._handle, self._of_input = handle, None

    def _noting_arithmetic(self, name: str) -> "Array":
        """For a part of this input. It has no handle of its own, so each use has to ask for one."""
        part = Array.__new__(Array)
        part._of_input = name, self
        return part

    if not TYPE_CHECKING:  # A checker would accept any attribute.

        def __getattr__(self, name: str) -> Any:
            if name != "_handle" or not self._of_input:
                return object.__getattribute__(self, name)
            note_arithmetic(self._of_input[0])
            return self._of_input[1]._handle

    def _as_mask(self) -> "Array":
        return self._of_input[1] if self._of_input else self

    def __repr__(self) -> str:
        return f"<traced {type_of(self)} {self.shape}>"

    @property
    def shape(self) -> tuple[int, ...]:
        return self._as_mask()._handle.shape

    @property
    def dtype(self) -> np.dtype[Any]:
        note_cut(self._handle)
        return type_of(self)

    def __bool__(self) -> NoReturn:
        refuse(
            "a traced value is not known until the job runs, so `if`, `while`, `and`, `or`, `min` "
            "and `max` cannot test it. Use `np.where(test, a, b)` for values, `eb.when(test, ...)` "
            "for actions, `eb.while_loop` to repeat, `&` and `|` for logic, or `np.minimum`. "
            'An input that shapes the model is read as `int(inputs["nz"])`'
        )

    def __float__(self) -> NoReturn:
        refuse(
            "a traced value cannot become a Python number, since it is not known until the job "
            "runs. Use NumPy's functions (`np.sqrt`, not `math.sqrt`), `x.astype(int)` to round, "
            "`eb.asarray(x).at[index].set(y)` to write it into a plain array, and "
            "`eb.record(name, x)` to see it"
        )

    __int__ = __complex__ = item = __float__

    def __format__(self, spec: str) -> str:
        return format(float(self), spec) if spec else repr(self)

    def __index__(self) -> NoReturn:
        refuse(
            "a traced integer cannot set a size, a slice or a `range`, or index a list. Use "
            "`eb.asarray(table)[i]` to look up, `x[i + np.arange(length)]` for a moving slice, "
            "or `eb.while_loop` to repeat"
        )

    def __hash__(self) -> NoReturn:
        if self.shape:
            raise TypeError("an array is unhashable")
        refuse(
            "a traced value cannot be a key of a dict, a set or a cache, since it is not known "
            "until the job runs. Use `eb.asarray(table)[i]` to look up"
        )

    def __array__(self, *args: Any, **options: Any) -> NoReturn:
        refuse(
            "a traced array cannot become a plain NumPy array, since its numbers are not known "
            "until the job runs. Use `np.stack` in place of `np.array`, `eb.asarray(table)[i]` to "
            "index a plain array, `eb.asarray(x).at[index].set(y)` to write into one, and "
            "`eb.record(name, x)` to see the numbers"
        )

    tolist = __array__


class Updater:
    """`x.at`, and `x.at[index]`."""

    def __init__(self, array: Operand, index: Any = ...) -> None:
        self._array, self._index = array, index

    def __getitem__(self, index: Any) -> "Updater":
        note_index(index)
        return Updater(self._array, index)

    def set(self, value: Any) -> Array:
        """The array with this part replaced. Where an index repeats, the last value stays."""
        return _native.set(self._array, self._index, value)

    def add(self, value: Any) -> Array:
        """The array with `value` added to this part. An index that repeats adds each time."""
        return _native.add_at(self._array, self._index, value)

    def multiply(self, value: Any) -> Array:
        """The array with this part multiplied by `value`. As in `min` and `max`, a constant index
        that repeats counts each time, and a traced one that repeats fails the job."""
        return _native.combine_at(self._array, self._index, "mul", value)

    def min(self, value: Any) -> Array:
        """The array with this part no greater than `value`."""
        return _native.combine_at(self._array, self._index, "min", value)

    def max(self, value: Any) -> Array:
        """The array with this part no less than `value`."""
        return _native.combine_at(self._array, self._index, "max", value)


def type_of(x: Any) -> np.dtype[Any]:
    """`x.dtype`, for a use that gives the same numbers if whole floats become integers."""
    return np.dtype((x._handle if isinstance(x, Array) else x).dtype)


def type_for(fill: Any, x: Any) -> np.dtype[Any]:
    """`x.dtype`, for a number that is to be stored in it."""
    is_whole = isinstance(fill, int | float | np.number) and float(fill).is_integer()
    return type_of(x) if is_whole else np.dtype(x.dtype)


def element_type(dtype: Any) -> str:
    """The name of one of the three types that traced arrays have."""
    name = np.dtype(dtype).name
    if name not in ("float64", "int64", "bool"):
        refuse(f"traced arrays hold float64, int64 or bool, not {name}")
    return name


def as_shape(shape: Any) -> tuple[int, ...]:
    extents = tuple(map(operator.index, shape if isinstance(shape, tuple | list) else [shape]))
    if any(extent < 0 for extent in extents):
        refuse(f"a shape cannot be negative, as {extents} is")
    return extents


def asarray(values: Any) -> Array:
    """Numbers, a NumPy array, an input or a list of traced values, as a traced array."""
    return _native.unary("positive", values)


def full(shape: Any, fill: Any, dtype: Any = None) -> Array:
    """A traced array of one value. Unlike NumPy's, it takes `.at[index].set(...)`."""
    fill = fill if dtype is None else _native.cast(fill, element_type(dtype))
    return _native.broadcast_to(fill, as_shape(shape))


def zeros(shape: Any, dtype: Any = float) -> Array:
    return full(shape, 0, dtype)


def ones(shape: Any, dtype: Any = float) -> Array:
    return full(shape, 1, dtype)


def require_laid_out(values: Any) -> None:
    """An array that is no input may be from the inputs' own file, and stored as that is."""
    if (inputs := TRACING.get(None)) is not None:
        try:
            inputs.require_laid_out("this `DataArray`", values)
        except InputError as error:
            inputs.stray = _native.trace_error(str(error))
            raise inputs.stray from None


def from_plain(values: Any) -> Any:
    """What the native layer takes in place of a list or a NumPy value."""
    if isinstance(values, list | tuple) and _holds_traced(values):
        note_position("a list")
        return FUNCTIONS[np.stack](values)
    require_laid_out(values)
    if is_masked(values):
        refuse("a masked array would lose its mask. Use its `.filled(np.nan)`")
    array = np.asarray(values)
    kind = {"f": "float64", "i": "int64", "u": "int64", "b": "bool"}.get(array.dtype.kind)
    if array.dtype.kind == "c":
        refuse(f"real numbers are needed here. {COMPLEX}")
    if values is None:
        refuse(
            "an array is needed here, not None. A function without `return` gives that, and so do "
            "`reduce` and `gather` on all ranks but the root"
        )
    if kind is None:
        given = array.dtype if isinstance(values, np.ndarray) else type(values).__name__
        refuse(f"an array of real numbers is needed here, not {given}")
    note_plain(array)
    return kind, array.shape, np.ascontiguousarray(array, np.float64).ravel()


def _holds_traced(values: Any) -> bool:
    if isinstance(values, list | tuple):
        return any(map(_holds_traced, values))
    return isinstance(values, Operand)
