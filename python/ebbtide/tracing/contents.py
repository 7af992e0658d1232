"""What one Python object holds: a mark of its own state, and the objects that it leads to.

An object of a kind that is not known here is asked, as `pickle` would ask it. One that cannot say
is opaque.
"""

import collections
import contextlib
import dis
import functools
import gc
import io
import logging
import os
import random
import re
import struct
import sys
import sysconfig
import threading
import types
import warnings
import weakref
from collections.abc import Callable, Iterator
from contextvars import ContextVar
from typing import Any, NamedTuple

import numpy as np

from ebbtide import _native
from ebbtide.tracing.array import Array
from ebbtide.tracing.inputs import Input, Inputs
from ebbtide.tracing.looks import WatchedDataset
from ebbtide.tracing.nest import attributes, cached_properties, entries
from ebbtide.tracing.request import Request
from ebbtide.tracing.watched import Watched

Contents = tuple[Any, dict[Any, Any]]
OPAQUE = object()  # as a mark
NOTHING: Contents = (None, {})

ATOMS = {int, float, complex, bool, str, bytes, range, types.NoneType, types.EllipsisType}
ATOMS |= {np.float64, np.int64, np.bool_}
RANDOM = (random.Random, np.random.RandomState, np.random.BitGenerator)
# These never change, or only in ways that a model does not read.
INERT = (
    *(
        _native.FortranSource,
        Array,
        Inputs,
        WatchedDataset,
        np.ufunc,
        type(np.sum),
        re.Pattern,
        struct.Struct,
    ),
    type(collections.namedtuple("Pair", "field").field),  # type: ignore[attr-defined]
    *(types.CodeType, types.GetSetDescriptorType, types.MemberDescriptorType),
    *(types.WrapperDescriptorType, types.MethodDescriptorType, types.ClassMethodDescriptorType),
    *(logging.Logger, logging.LoggerAdapter, type(threading.Lock()), type(threading.RLock())),
)
# Their functions and classes keep nothing but caches. Their objects are looked into like any other.
STATELESS = {*sys.stdlib_module_names, "numpy", "scipy", "pandas", "xarray"}
# Their code is left unread too, since that would take seconds for each call. Any other package is
# read like the user's own code, whatever its size.
FRAMEWORKS = {"jax", "jaxlib", "torch", "tensorflow", "numba", "dask", "sympy", "sklearn"}
FRAMEWORKS |= {"matplotlib", "IPython", "pytest", "_pytest", "zarr", "pint", "astropy"}
#: The packages of the model and of its loops' bodies, which are always read.
OWN_PACKAGES: ContextVar[set[str]] = ContextVar("the model's packages")
INSTALLED = tuple(map(sysconfig.get_path, ["purelib", "platlib"]))
EBBTIDE = os.path.dirname(os.path.dirname(__file__)) + os.sep
TRACER = os.path.dirname(__file__) + os.sep
NATIVE_PARTS = {"_comm", "_grid", "_mesh", "_gauges", "__class__"}
IMMUTABLE = 1 << 8  # among a type's flags
# What Python and its standard library keep in a class for their own use.
BOOKKEEPING = {"__dict__", "__weakref__", "__slotnames__", "__annotations__", "__orig_bases__"}
BOOKKEEPING |= {"__parameters__", "__type_params__", "__dataclass_fields__", "__dataclass_params__"}
BOOKKEEPING |= {"__module__", "__doc__", "_abc_impl", "_value2member_map_", "__annotate_func__"}
ANY_GLOBAL = {"globals", "vars", "eval", "exec", "__dict__"}


def reader_of(kind: type) -> Callable[[Any], Contents]:
    """How to read an object of this class. Modules have `module_contents`."""
    return READERS.get(kind) or _reader(kind)


def package_of(owner: Any) -> str:
    owner = owner.func if isinstance(owner, functools.partial) else owner
    return _module_name(owner).partition(".")[0]


def is_installed(owner: Any) -> bool:
    return _file(_module_name(owner)).startswith((*INSTALLED, EBBTIDE))


def _module_name(owner: Any) -> str:
    if isinstance(owner, types.FunctionType):  # A wrapper takes the `__module__` of what it wraps.
        return str(owner.__globals__.get("__name__"))
    is_module = isinstance(owner, types.ModuleType)
    return str(getattr(owner, "__name__" if is_module else "__module__", None))


def _file(module: str) -> str:
    return getattr(sys.modules.get(module), "__file__", None) or ""


@functools.cache
def is_stateless(module: str) -> bool:
    """A user's own `profile.py` or `wave.py` is not the standard library's."""
    file, places = _file(module), (*INSTALLED, os.path.dirname(os.__file__) + os.sep)
    is_known = module.partition(".")[0] in STATELESS and (not file or file.startswith(places))
    return is_known or module == "ebbtide" or file.startswith(TRACER) or module == "ebbtide._native"


def _is_trusted(module: str | None) -> bool:
    """Whether a module's code and globals are left unread. Its objects are read all the same."""
    package = _trusted_package(module)
    return package is not None and package not in OWN_PACKAGES.get()


@functools.cache
def _trusted_package(module: str | None) -> str | None:
    if is_stateless(str(module)):
        return ""
    package = str(module).partition(".")[0]
    return package if package in FRAMEWORKS and _file(str(module)).startswith(INSTALLED) else None


class Usage(NamedTuple):
    """What some code, with all that is nested in it, refers to by name."""

    code: types.CodeType
    globals: tuple[str, ...]
    imports: tuple[str, ...]
    #: With attributes, and text that `getattr` may take for one.
    names: frozenset[str]


USAGES: dict[int, Usage] = {}  # By the code's `id`, since its hash takes long.


def usage_of(code: types.CodeType) -> Usage:
    if id(code) not in USAGES:
        steps = list(dis.get_instructions(code))
        used = [step.argval for step in steps if step.opname.endswith(("_GLOBAL", "LOAD_NAME"))]
        imports = [step.argval for step in steps if step.opname == "IMPORT_NAME"]
        names = {*code.co_names, *(x for x in code.co_consts if isinstance(x, str))}
        for inner in (usage_of(x) for x in code.co_consts if isinstance(x, types.CodeType)):
            used, imports = [*used, *inner.globals], [*imports, *inner.imports]
            names |= inner.names
        if len(USAGES) > 4096:
            USAGES.clear()
        USAGES[id(code)] = Usage(code, (*dict.fromkeys(used),), (*imports,), frozenset(names))
    return USAGES[id(code)]


def _function(function: types.FunctionType) -> Contents:
    code, space, members = function.__code__, function.__globals__, {}
    if cells := function.__closure__:
        for name, cell in zip(code.co_freevars, cells, strict=True):
            try:  # noqa: SIM105 (`suppress` is slow)
                members[name] = cell.cell_contents
            except ValueError:  # It has no value yet.
                pass
    if _is_trusted(space.get("__name__")):
        members = {name: member for name, member in members.items() if "cache" not in name}
        return (code, members) if members else NOTHING
    if defaults := function.__defaults__:
        members.update(
            zip(code.co_varnames[: code.co_argcount][::-1], defaults[::-1], strict=False)
        )
    if function.__kwdefaults__:
        members.update(function.__kwdefaults__)
    if function.__dict__:
        members.update({"." + name: member for name, member in function.__dict__.items()})
    _, used, imports, _ = usage_of(code)
    for name in used if ANY_GLOBAL.isdisjoint(used) else _public(space):
        if name in space:
            members[name] = space[name]
    mark = code, len(members)
    for name in imports:
        for known in (
            name,
            name.partition(".")[0],
            f"{space.get('__package__')}.{name}".rstrip("."),
        ):
            if known in sys.modules:
                members[known] = sys.modules[known]
    return mark, members


def _public(space: Any) -> Iterator[str]:
    return (name for name in space if not name.startswith("__"))


def module_contents(names: set[str], module: types.ModuleType) -> Contents:
    """Only the members with these `names` count."""
    space = vars(module)
    if _is_trusted(space.get("__name__")):
        used = names & _objects(module, len(space))
        return (None, {name: space[name] for name in sorted(used)}) if used else NOTHING
    members = {name: space[name] for name in sorted(space.keys() & names) if name[:2] != "__"}
    return len(members), members


@functools.lru_cache(256)
def _objects(module: types.ModuleType, size: int) -> set[str]:
    """A library's members that may hold state, as `np.random.rand` and `os.environ` do. They are
    listed again if the module's `size` changes."""
    members = (item for item in vars(module).items() if not item[0].startswith("_"))
    return {name for name, x in members if _is_object(x) and x is not sys.modules}


def _is_object(x: Any) -> bool:
    if isinstance(x, types.MethodType | types.BuiltinMethodType):
        return not isinstance(x.__self__, types.ModuleType | types.NoneType)
    return not callable(x) and type(x) not in ATOMS


def _class(kind: type) -> Contents:
    if _is_trusted(kind.__module__) or kind.__flags__ & IMMUTABLE:
        return NOTHING
    members = vars(kind).copy()
    members["__bases__"], members["__class__"] = kind.__bases__, type(kind)
    for name in BOOKKEEPING.intersection(members):
        del members[name]
    return len(members), members


def _mapping(value: Any) -> Contents:
    keys = [*value.keys()]
    members: dict[Any, Any] = dict(zip(enumerate(keys), value.values(), strict=True))
    if not ATOMS.issuperset(map(type, keys)):
        members["__keys"] = keys
    return keys, members


def _sequence(value: Any) -> Contents:
    return len(value), dict(enumerate(value))


def _instance(value: Any) -> Contents:
    """An object whose classes are all written in Python, or the part of another that is."""
    members = dict(attributes(value))
    kind: Any = type(value)
    for slot in _slots(kind):
        with contextlib.suppress(AttributeError):
            members[slot.__name__] = slot.__get__(value)
    keys = members.keys() - cached_properties(kind)
    members["__class__"] = kind
    return keys, members


@functools.lru_cache(1024)
def _slots(kind: type) -> list[Any]:
    slotted = [x for base in kind.__mro__ if "__slots__" in vars(base) for x in vars(base).values()]
    return [x for x in slotted if isinstance(x, types.MemberDescriptorType)]


def _with_attributes(read: Callable[[Any], Contents]) -> Callable[[Any], Contents]:
    def both(value: Any) -> Contents:
        (mark, members), (keys, own) = read(value), _instance(value)
        return mark if mark is OPAQUE else (mark, keys), members | own

    return both


def _attributes(*names: str) -> Callable[[Any], Contents]:
    return lambda value: (None, {name: getattr(value, name) for name in names})


def _referents(value: Any) -> Contents:
    return _sequence(gc.get_referents(value))


def _generator(value: Any) -> Contents:
    """The collector also sees the iterators of its `for` loops, which have no names."""
    frame = value.gi_frame
    if frame is None:
        return None, {}
    named = {name: x for name, x in frame.f_locals.items() if name.isidentifier()}
    hidden = [x for x in gc.get_referents(value) if isinstance(x, Iterator | types.FunctionType)]
    return (frame.f_lasti, len(named), len(hidden)), named | dict(enumerate(hidden))


def _cache(value: Any) -> Contents:
    """It may fill, but what it gave out must not change."""
    held = gc.get_referents(value)
    table = held.pop([*map(id, held)].index(id(value.__wrapped__)) - 1)
    kept = (x for x in [*held, *table.values()] if type(x).__name__ != "_lru_list_elem")
    return None, {(id(x),): x for x in kept}


def _stream(value: Any) -> Contents:
    """A model may print, but not read on."""
    if value.closed or value in (sys.stdout, sys.stderr) or not value.readable():
        return NOTHING
    try:
        return value.tell(), {}
    except OSError:
        return OPAQUE, {}


def _pickled(value: Any) -> Contents:
    try:
        with warnings.catch_warnings(action="ignore"):
            recipe = value.__reduce_ex__(4)
    except Exception:
        return OPAQUE, {}
    if isinstance(recipe, str):  # A global's name
        return recipe, {}
    parts = [
        [*part] if i > 2 and isinstance(part, Iterator) else part for i, part in enumerate(recipe)
    ]
    return len(parts), {f"__{i}": part for i, part in enumerate(parts[1:])}


def _table(value: Any) -> Contents:
    """An object of pandas, without the caches that it fills as it is read."""
    is_frame = value.ndim == 2
    columns = [column for _, column in value.items()] if is_frame else [value]
    held = [value.index, *(column.to_numpy() for column in columns)]
    return [*value.columns] if is_frame else value.name, {"__0": held}


def _labelled(value: Any) -> Contents:
    """An object of xarray. What is still in its file is left there."""
    own = {"": getattr(value, "variable", value)} if not hasattr(value, "variables") else {}
    variables = {**getattr(getattr(value, "coords", None), "variables", {}), **own}
    variables |= getattr(value, "variables", {})
    members = {f"__{name}": x.data for name, x in variables.items() if x._in_memory}
    members["__attrs"] = [value.attrs, *(x.attrs for x in variables.values())]
    return {name: x.dims for name, x in variables.items()}, members


def _plain(state: Any) -> Any:
    """A generator's state, in a form that `==` compares."""
    if isinstance(state, dict):
        return {name: _plain(part) for name, part in state.items()}
    if isinstance(state, tuple):
        return tuple(map(_plain, state))
    return state.tobytes() if isinstance(state, np.ndarray) else repr(state)


READERS: dict[type, Callable[[Any], Contents]] = {
    **dict.fromkeys([dict, types.MappingProxyType], _mapping),
    **dict.fromkeys([list, tuple, collections.deque], _sequence),
    **dict.fromkeys([staticmethod, classmethod], _attributes("__func__")),
    **dict.fromkeys([type({}.keys()), type({}.values()), type({}.items())], _referents),
    **dict.fromkeys([set, frozenset], lambda x: (set(x), {(id(item),): item for item in x})),
    **dict.fromkeys([types.BuiltinMethodType, types.MethodWrapperType], lambda x: _builtin(x)),
    type: _class,
    types.FunctionType: _function,
    types.GeneratorType: _generator,
    types.MethodType: _attributes("__self__", "__func__"),
    types.SimpleNamespace: _instance,
    slice: _attributes("start", "stop", "step"),
    property: _attributes("fget", "fset", "fdel"),
    functools.cached_property: _attributes("func"),
    functools.partial: _attributes("func", "args", "keywords"),
    type(functools.cache(len)): _cache,
    weakref.ref: lambda x: _sequence([x()]),
    threading.local: _instance,
    ContextVar: lambda x: _sequence([x.get(None)]),
    memoryview: lambda x: (x.tobytes(), {}),
    io.IOBase: _stream,
    np.ndarray: lambda x: _sequence(x.ravel() if x.dtype.hasobject else [np.asarray(x)]),
    np.generic: lambda x: (x.tobytes(), {}),
    np.flatiter: lambda x: (x.index, {0: x.base}),
    np.random.Generator: lambda x: _sequence([x.bit_generator]),
    np.random.BitGenerator: lambda x: (_plain(x.__getstate__()), {}),
    np.random.RandomState: lambda x: (_plain(x.get_state(legacy=False)), {}),
    random.SystemRandom: lambda x: (OPAQUE, {}),
    random.Random: lambda x: (x.getstate(), {}),
    np.dtype: lambda x: (x, {}),
    Input: lambda x: (x.name, {}),
    Request: lambda x: (x._request, {}),
    **dict.fromkeys(INERT, lambda x: NOTHING),
}
# These packages need not have been imported.
BY_NAME: dict[tuple[str, str], Callable[[Any], Contents]] = {
    **{("xarray", name): _labelled for name in ("Dataset", "DataArray", "Variable")},
    **{("pandas", name): _table for name in ("DataFrame", "Series")},
    ("numpy", "MaskedArray"): lambda x: (None, {"__data": x.data, "__mask": x.mask}),
    ("pandas", "Index"): lambda x: NOTHING,
    ("jaxlib", "PjitFunction"): _attributes("__wrapped__"),
}


def _builtin(function: Any) -> Contents:
    owner = function.__self__
    if owner is None or isinstance(owner, types.ModuleType):
        return NOTHING
    return function.__name__, {"__self__": owner}


@functools.lru_cache(1024)
def _reader(kind: type) -> Callable[[Any], Contents]:
    for base in kind.__mro__:
        if reader := BY_NAME.get((package_of(base), base.__name__)):
            return reader
    if issubclass(kind, Watched) and issubclass(kind, list | dict):
        return _with_attributes(
            lambda x: (
                _mapping(entries(x)) if isinstance(x, dict) else _sequence(entries(x).values())
            )
        )
    bases = (*kind.__mro__, *[io.IOBase] * issubclass(kind, io.IOBase))
    known = next((base for base in bases if base in READERS), None)
    if known is not None:
        is_whole = known in (type, io.IOBase, np.dtype, *INERT)
        return READERS[known] if is_whole else _with_attributes(READERS[known])
    if _file(kind.__module__).startswith(TRACER):
        return _tracers
    if is_stateless(kind.__module__):
        return _pickled  # The class knows what its state is, and leaves out its caches.
    return _instance if all(map(_is_python, kind.__mro__[:-1])) else _with_attributes(_pickled)


def _is_python(kind: type) -> bool:
    native = types.BuiltinFunctionType | types.WrapperDescriptorType | types.MethodDescriptorType
    return not kind.__flags__ & IMMUTABLE and not any(
        isinstance(vars(kind).get(name), native) for name in ("__new__", "__init__", "__next__")
    )


def _tracers(value: Any) -> Contents:
    """The native part of a grid or a communicator never changes."""
    keys, members = _instance(value)
    return keys, {name: x for name, x in members.items() if name not in NATIVE_PARTS}
