"""Catches a loop's body, or a branch, that changes Python's own state.

Each is called once, while tracing, so such a change would not follow the steps or the condition.
The library compares two traces of a body. That misses a counter whose first two values act alike,
so this module also compares all that the function can reach, before and after a call.
"""

import collections
import contextlib
import functools
import hashlib
import itertools
import operator
import random
import sys
import sysconfig
import types
from collections.abc import Callable, Iterable, Iterator
from contextvars import ContextVar
from typing import Any

import numpy as np

from ebbtide.tracing import LIBRARY_PATHS
from ebbtide.tracing.array import refuse

# The code of the branches that some rank of this job has checked.
CHECKED: ContextVar[set[Any]] = ContextVar("the branches that have been checked")
INSTALLED = (*LIBRARY_PATHS, *map(sysconfig.get_path, ["stdlib", "purelib", "platlib"]))
PLAIN = (int, float, complex, str, bytes, bytearray, range, np.generic, types.NoneType)
RANDOM = (random.Random, np.random.RandomState, np.random.BitGenerator)


def call_again(call: Callable[[], Any], *functions: Any) -> Any:
    """Repeats a call of a loop's `functions`. What only the first call changed, such as a cache, is
    no mistake unless the trace shows it."""
    before = _marks(functions)
    once = "but it is called only once, while tracing, so every turn would get the same numbers"
    try:
        result = call()
    except Exception as error:
        refuse(
            f"this loop's body fails when it is called again, with {error!r}. It is traced only "
            "once, so carry all that changes in the loop's state"
        )
    for name, is_random in _changes(before, functions):
        if is_random:
            refuse(
                f"this loop's body draws from `{name}`, {once}. Draw them all before the loop, "
                "and look them up: `eb.asarray(noise)[n]`"
            )
        refuse(
            f"this loop's body changes `{name}`, {once}. Carry it in the loop's state, or compute "
            "it from the step's number. To keep a history, use `eb.record`"
        )
    return result


def call_branch(branch: Callable[[], Any]) -> Any:
    code = getattr(getattr(branch, "func", branch), "__code__", type(branch))
    if code in CHECKED.get():
        return branch()
    CHECKED.get().add(code)
    before = _marks([branch])
    result = branch()
    for name, _ in _changes(before, [branch]):
        refuse(
            f"this branch changes `{name}`, but it is called while tracing, whatever the "
            "condition. Return the new value from both branches"
        )
    return result


Marks = dict[str, tuple[Any, bool]]


def _changes(before: Marks, functions: Iterable[Any]) -> Iterator[tuple[str, bool]]:
    after = _marks(functions)
    return (
        (name.strip(), mark[1]) for name, mark in before.items() if after.get(name, mark) != mark
    )


def _marks(functions: Iterable[Any]) -> Marks:
    """By name, what each object that the functions can reach holds, and whether it is random."""
    packages = {_package(getattr(function, "func", function)) for function in functions}
    queue = collections.deque((f"<{i}>", function) for i, function in enumerate(functions))
    marks: Marks = {}
    seen = {}  # It keeps the objects alive, so that no other takes their `id`.
    while queue:
        name, value = queue.popleft()
        if not isinstance(value, PLAIN):
            if id(value) in seen:
                continue
            seen[id(value)] = value
            queue.extend(_members(name, value, packages))
        while name in marks:
            name += " "  # Two functions may each have a variable of one name.
        marks[name] = _mark(value), isinstance(value, RANDOM)
    return marks


def _mark(value: Any) -> Any:
    """What an object holds, apart from its members."""
    match value:
        case np.ndarray() if not value.dtype.hasobject:
            # An axis that is only broadcast could be far larger than the memory behind it.
            stored = value[(*(slice(None if step else 1) for step in value.strides), ...)]
            return value.shape, hashlib.sha1(stored.tobytes(), usedforsecurity=False).digest()
        case random.Random() if not isinstance(value, random.SystemRandom):
            return value.getstate()
        case np.random.RandomState():
            return repr(value.get_state(legacy=False))
        case np.random.BitGenerator():
            return repr(value.state)
        case types.GeneratorType():
            return value.gi_frame and value.gi_frame.f_lasti
        case set() | dict() | list() | collections.deque():
            return len(value)
        case int() | float():
            return value if value == value else "nan"
        case _ if isinstance(value, (*PLAIN, itertools.count)):
            return repr(value)
        case Iterator():
            return operator.length_hint(value)
    return None


def _members(name: str, value: Any, packages: set[str]) -> Iterator[tuple[str, Any]]:
    match value:
        case dict():
            yield from ((f"{name}[{key!r}]", member) for key, member in value.items())
        case list() | tuple() | collections.deque():
            yield from ((f"{name}[{i}]", member) for i, member in enumerate(value))
        case np.ndarray() if value.dtype.hasobject:
            yield name, value.tolist()
        case np.random.Generator():
            yield name, value.bit_generator
        case types.GeneratorType() if value.gi_frame:
            yield from ((f"{name}.{key}", x) for key, x in value.gi_frame.f_locals.items())
        case types.MethodType() | types.BuiltinMethodType():
            yield name.rpartition(".")[0] or "self", value.__self__
            yield name, getattr(value, "__func__", None)
        case functools.partial():
            yield from [(name, value.func), (f"{name}.args", value.args), (name, value.keywords)]
        case property():
            yield name, value.fget
        case staticmethod() | classmethod():
            yield name, value.__func__
        case types.FunctionType():
            yield from _named_by(value, packages)
    owner = value if isinstance(value, type | types.FunctionType) else type(value)
    if isinstance(value, types.SimpleNamespace) or _is_the_models(owner, packages):
        yield from ((f"{name}.{key}", member) for key, member in _attributes(value))
        yield from ((kind.__name__, kind) for kind in getattr(owner, "__mro__", ()))


def _attributes(value: Any) -> Iterator[tuple[str, Any]]:
    yield from getattr(value, "__dict__", {}).items()
    for kind in type(value).__mro__:
        for slot in getattr(kind, "__slots__", ()):
            yield slot, getattr(value, slot, None)


def _named_by(function: types.FunctionType, packages: set[str]) -> Iterator[tuple[str, Any]]:
    code = function.__code__
    for name, cell in zip(code.co_freevars, function.__closure__ or (), strict=True):
        with contextlib.suppress(ValueError):  # It has no value yet.
            yield name, cell.cell_contents
    if not _is_the_models(function, packages):
        return
    defaults = reversed(code.co_varnames[: code.co_argcount]), reversed(function.__defaults__ or ())
    yield from zip(*defaults, strict=False)
    yield from (function.__kwdefaults__ or {}).items()
    yield from _named_in(function.__globals__, list(dict.fromkeys(_names(code))))


def _names(code: types.CodeType) -> Iterator[str]:
    yield from code.co_names
    for nested in code.co_consts:
        if isinstance(nested, types.CodeType):
            yield from _names(nested)


def _named_in(space: dict[str, Any], names: list[str]) -> Iterator[tuple[str, Any]]:
    """The globals with these names, and those of the modules among them."""
    spaces, modules = [("", space)], set()
    for path, members in spaces:
        for name in filter(members.__contains__, names):
            if not isinstance(members[name], types.ModuleType):
                yield path + name, members[name]
            elif members[name] not in modules:
                modules.add(members[name])
                spaces.append((f"{path}{name}.", vars(members[name])))


def _package(owner: Any) -> str:
    return str(getattr(owner, "__module__", None)).partition(".")[0]


def _is_the_models(owner: Any, packages: set[str]) -> bool:
    """Whether a class or function is the scientist's. A library's logs and caches may change."""
    module = sys.modules.get(str(owner.__module__))
    file = getattr(module, "__file__", None) or ""
    if file.startswith(tuple(LIBRARY_PATHS)) or _package(owner) in sys.stdlib_module_names:
        return False
    return _package(owner) in packages or not file.startswith(INSTALLED)
