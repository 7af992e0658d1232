"""All that some functions can reach in Python, and whether any of it has changed since."""

import collections
import functools
import operator
import types
import weakref
import zlib
from collections.abc import Callable, Iterator
from contextvars import ContextVar
from enum import Enum, auto
from typing import Any, NamedTuple

import numpy as np

from ebbtide.tracing.array import Array
from ebbtide.tracing.contents import (
    ATOMS,
    NOTHING,
    OPAQUE,
    OWN_PACKAGES,
    RANDOM,
    Contents,
    is_installed,
    module_contents,
    package_of,
    reader_of,
    usage_of,
)
from ebbtide.tracing.request import Request

# Their members may change, but they always have the same ones.
FROZEN = {
    tuple,
    frozenset,
    slice,
    types.MethodType,
    types.BuiltinMethodType,
    staticmethod,
    classmethod,
}
LARGE_BYTES = 1 << 16
INSIDE = "\0"  # It ends the name of an object whose parts have no names that a user knows.


class Kind(Enum):
    OTHER, RANDOM, REQUEST = auto(), auto(), auto()


class Change(NamedTuple):
    name: str
    kind: Kind


class LargeArrays:
    """To read a large array that all ranks share, around every call on every rank, would take
    longer than the tracing. So only the first rank to reach it does, and it is read once more at
    the end. If it has changed by then, the model is traced again without that trust."""

    def __init__(self, *, trusts_earlier_ranks: bool) -> None:
        self._trusts, self._rank = trusts_earlier_ranks, 0
        self._read: dict[int, tuple[Any, int, int]] = {}

    def next_rank(self) -> None:
        self._rank += self._trusts

    def checksum(self, owner: np.ndarray[Any, Any]) -> int:
        held, rank, checksum = self._read.get(id(owner), (None, 0, 0))
        if held is None or held() is not owner or rank == self._rank:
            checksum = _checksum(owner)
            self._read[id(owner)] = weakref.ref(owner), self._rank, checksum
        return checksum

    def has_changed(self) -> bool:
        earlier = (entry for entry in self._read.values() if entry[1] < self._rank)
        return any(held() is not None and _checksum(held()) != was for held, _, was in earlier)


LARGE: ContextVar[LargeArrays] = ContextVar("the large arrays that the model has reached")


def _checksum(array: np.ndarray[Any, Any]) -> int:
    # An axis that is only broadcast could be far larger than the memory behind it.
    stored = array[(*(slice(None if step else 1) for step in array.strides), ...)]
    return zlib.crc32(stored.ravel("K").view(np.uint8).data)


def _array(array: np.ndarray[Any, Any]) -> Contents:
    if array.dtype.hasobject:
        return reader_of(np.ndarray)(array)
    owner = array.base if isinstance(array.base, np.ndarray) else array
    if array.nbytes < LARGE_BYTES:
        around = {"base": owner} if owner is not array and owner.nbytes < LARGE_BYTES else {}
        return (array.shape, array.dtype, array.tobytes()), around
    place = array.ctypes.data - owner.ctypes.data, array.strides
    is_frozen = isinstance(owner, np.memmap) and not owner.flags.writeable
    checksum = id(owner) if is_frozen else LARGE.get().checksum(owner)
    return (array.shape, array.dtype, place, checksum), {}


class Readers(dict[type, Callable[[Any], Contents]]):
    """By class, how to read an object. Of a module, only the members with these `names` count."""

    def __init__(self, names: set[str]) -> None:
        self[np.ndarray], self._module = _array, functools.partial(module_contents, names)

    def __missing__(self, kind: type) -> Callable[[Any], Contents]:
        self[kind] = self._module if issubclass(kind, types.ModuleType) else reader_of(kind)
        return self[kind]


class Reach:
    """A record of every object that the named roots lead to."""

    def __init__(self, roots: dict[str, Any]) -> None:
        self._roots = roots
        # By `id`. It keeps the objects alive, so that no other takes their `id`.
        self._nodes: dict[int, tuple[Any, Contents]] = {}
        self._names: set[str] = set()
        self._modules: list[types.ModuleType] = []
        self._has_opaque = False
        self._readers = Readers(self._names)
        new = list(roots.values())
        while new:
            self._walk(new)
            new = self._widen_modules()
        #: An object of the model's whose state cannot be seen, with its name.
        self.opaque = next(self._opaque(), None) if self._has_opaque else None

    def __contains__(self, value: Any) -> bool:
        return id(value) in self._nodes

    def holders(self) -> Iterator[Any]:
        """The objects that have a traced array for a member."""
        nodes = self._nodes.values()
        return (
            x for x, (_, members) in nodes if any(isinstance(m, Array) for m in members.values())
        )

    def _walk(self, queue: list[Any]) -> None:
        nodes, readers = self._nodes, self._readers
        for value in queue:
            kind = type(value)
            if kind in ATOMS or id(value) in nodes:
                continue
            if issubclass(kind, types.ModuleType):  # It is read once more names are known.
                nodes[id(value)] = value, NOTHING
                self._modules.append(value)
                continue
            contents = readers[kind](value)
            nodes[id(value)] = value, contents
            if contents is NOTHING:
                continue
            queue += contents[1].values()
            if contents[0] is OPAQUE:
                self._has_opaque = True
            elif kind is types.FunctionType:
                self._names |= usage_of(value.__code__).names

    def _widen_modules(self) -> list[Any]:
        """A module may be passed around, so it counts with every name that any of the code uses."""
        new: list[Any] = []
        for module in self._modules:
            known, contents = self._nodes[id(module)][1][1], module_contents(self._names, module)
            new += [member for key, member in contents[1].items() if key not in known]
            self._nodes[id(module)] = module, contents
        return new

    def change(self, roots: dict[str, Any], start: Any = None) -> Change | None:
        """The first difference in what these roots now lead to. A name may pass to another traced
        array, if that was computed after `start`: the library refuses any later use of it."""
        if roots is self._roots and self._is_untouched():
            return None
        if extra := roots.keys() ^ self._roots.keys():
            return Change(min(extra), Kind.OTHER)
        queue = collections.deque((name, self._roots[name], roots[name]) for name in roots)
        seen = {}
        while queue:
            name, old, new = queue.popleft()
            if type(old) in ATOMS:
                if old is new or (type(old) is type(new) and repr(old) == repr(new)):
                    continue
            elif (id(old), id(new)) in seen:
                continue
            elif isinstance(old, Array) and isinstance(new, Array):
                if _may_replace(old, new, start):
                    continue
            # An object that was already there can be told from its equal, by `is`.
            elif old is new or (type(old) is type(new) and self._may_stand_in(new)):
                seen[id(old), id(new)] = new
                (mark, members), (new_mark, now) = (
                    self._nodes[id(old)][1],
                    self._readers[type(new)](new),
                )
                is_known = mark is not OPAQUE and self._nodes[id(old)][1] is not NOTHING
                if mark == new_mark and (old is new or is_known):
                    queue += (
                        (_name(name, old, key), member, now[key])
                        for key, member in members.items()
                        if key in now
                    )
                    continue
                if isinstance(old, types.FunctionType | types.ModuleType):
                    name = _name(name, old, min(members.keys() ^ now.keys(), default=None))
            kinds = (RANDOM, Kind.RANDOM), ((Request,), Kind.REQUEST)
            name = name.removesuffix(INSIDE)
            return Change(name, next((k for of, k in kinds if isinstance(old, of)), Kind.OTHER))
        return None

    def _is_untouched(self) -> bool:
        """A quick test, which says no if in doubt."""
        for value, contents in self._nodes.values():
            if contents is not NOTHING and type(value) not in FROZEN:
                (mark, then), (new_mark, now) = contents, self._readers[type(value)](value)
                is_same = len(then) == len(now) and all(
                    map(operator.is_, then.values(), now.values())
                )
                if mark != new_mark or not is_same:
                    return False
        return True

    def _may_stand_in(self, new: Any) -> bool:
        return id(new) not in self._nodes or isinstance(new, tuple | np.generic)

    def _opaque(self) -> Iterator[tuple[str, Any]]:
        return (each for each in self.named() if self._nodes[id(each[1])][1][0] is OPAQUE)

    def named(
        self, is_whole: Callable[[Any], bool] = lambda _: False, *, with_atoms: bool = False
    ) -> Iterator[tuple[str, Any]]:
        """The objects with their names, but not the parts of one that `is_whole`. An installed
        library is trusted with its own."""
        own = OWN_PACKAGES.get()
        queue, seen = collections.deque(self._roots.items()), set()
        while queue:
            name, value = queue.popleft()
            if with_atoms and id(value) not in self._nodes:
                yield name.removesuffix(INSIDE), value
            if id(value) not in self._nodes or id(value) in seen:
                continue
            seen.add(id(value))
            yield name.removesuffix(INSIDE), value
            members = {} if is_whole(value) else self._nodes[id(value)][1][1]
            is_code = isinstance(value, types.FunctionType | types.ModuleType | type)
            if not is_code or package_of(value) in own or not is_installed(value):
                queue += ((_name(name, value, key), member) for key, member in members.items())


def _may_replace(old: Array, new: Array, start: Any) -> bool:
    is_scratch = start is not None and start.precedes(new._handle)
    is_alike = (old.shape, old.dtype) == (new.shape, new.dtype)
    return is_alike and (is_scratch or old._handle.identity == new._handle.identity)


def _name(name: str, owner: Any, key: Any) -> str:
    """What a user would call a member of the object with this name."""
    match owner, key:
        case types.FunctionType(), str() if key.startswith("."):
            return owner.__name__ + key
        case types.FunctionType(), str():
            return key
        case types.MethodType() | types.BuiltinMethodType() | types.MethodWrapperType(), "__self__":
            return name.rpartition(".")[0] or "self"
        case _, "__class__":
            return type(owner).__name__
        case _ if name.endswith(INSIDE):
            return name
        case types.FunctionType() | types.MethodType() | types.ModuleType(), None:
            return name
        case (dict(), (_, item)) | (list() | tuple() | collections.deque(), int(item)):
            return f"{name}[{item!r}]"
        case _, str() if not key.startswith("__"):
            return f"{name}.{key}"
    return name + INSIDE
