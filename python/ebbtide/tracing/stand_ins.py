"""Copies that plain Python would not have made.

What `when` returns must hold other arrays than what its branch returned, so it is a copy. In plain
Python the two would be one object. So a change to either hides the other's value, and only a later
use of that value is refused.
"""

import dataclasses
import functools
from collections import OrderedDict, defaultdict
from collections.abc import Callable, Collection, Iterator
from contextlib import contextmanager
from contextvars import ContextVar
from typing import Any, NamedTuple, NoReturn

import numpy as np

from ebbtide.tracing.array import Array, asarray, refuse
from ebbtide.tracing.nest import Entries, changed_keys, containers, entries, put

WHEN = "`when`"
#: The methods that change a list or a dict.
CHANGERS = {"__setitem__", "__delitem__", "__iadd__", "__imul__", "__ior__", "append", "clear"}
CHANGERS |= {
    "extend",
    "insert",
    "pop",
    "popitem",
    "remove",
    "reverse",
    "setdefault",
    "sort",
    "update",
}


class Stale:
    """Hides a value that has been changed under another name."""

    def __init__(self, message: str, writer: Any = None) -> None:
        #: The copy that holds the true value.
        self._message, self._writer = message, writer

    @classmethod
    def of_copy(cls, maker: str, original: Any, writer: Any = None) -> "Stale":
        return cls(
            f"a `{type(original).__name__}` that {maker} has copied is changed in place, and then "
            "used by another name, which does not follow. Build a new one in place of the change",
            writer,
        )

    def refuse(self, *_: Any, **__: Any) -> NoReturn:
        refuse(self._message)

    def __getattr__(self, name: str) -> NoReturn:
        if name.startswith("_"):
            raise AttributeError(name)
        self.refuse()

    __array__ = __getitem__ = __bool__ = __float__ = __index__ = __neg__ = __abs__ = refuse
    __add__ = __sub__ = __mul__ = __truediv__ = __pow__ = __lt__ = __gt__ = refuse
    __radd__ = __rsub__ = __rmul__ = __rtruediv__ = __le__ = __ge__ = refuse
    __setitem__ = __len__ = __contains__ = refuse
    # Python would answer these by identity, with no error.
    __eq__ = __ne__ = refuse
    __hash__ = object.__hash__


class Table(Array):
    """A NumPy array that a loop or a branch has handed on, and that may yet be changed in place."""

    __slots__ = ("_bytes", "_copy", "source")

    def __init__(self, source: Any, copy: Array) -> None:
        self.source, self._bytes, self._copy = source, source.tobytes(), copy

    @property
    def shape(self) -> tuple[int, ...]:
        return self._copy.shape

    @property
    def _handle(self) -> Any:
        return (
            self._copy if self.source.tobytes() == self._bytes else asarray(self.source)
        )._handle


def handed_on(before: Any, after: Any) -> Any:
    """`after` is a traced copy of the leaf `before`."""
    source = before.source if isinstance(before, Table) else before
    return Table(source, after) if isinstance(source, np.ndarray) else after


class StandIn(NamedTuple):
    maker: str
    copy: Any
    original: Any
    #: What each held when the copy was made.
    copy_held: Entries
    original_held: Entries
    #: Whether the copy stands for this original whatever the job's numbers are.
    is_sure: bool


class StandIns:
    """Those of one rank."""

    def __init__(self) -> None:
        self.all: list[StandIn] = []
        self.by_copy: dict[int, list[StandIn]] = {}
        #: Each place that has been hidden, with its value.
        self.hidden: list[tuple[Any, Any, Any]] = []


STAND_INS: ContextVar[StandIns] = ContextVar("copied containers")


def stand_in(maker: str, copy: Any, original: Any, *, is_sure: bool) -> None:
    known = STAND_INS.get()
    new = StandIn(maker, copy, original, entries(copy), entries(original), is_sure)
    for key, value in new.original_held.items():
        new.original_held[key] = _read(original, key, value)
    known.all.append(new)
    if isinstance(copy, Watched):
        known.by_copy.setdefault(id(copy), []).append(new)


def stand_ins(maker: str, copy: Any, *originals: Any, is_sure: bool = False) -> Any:
    """Notes each container of a nest that was copied from these."""
    sources = [*map(containers, originals)]
    for path, part in containers(copy).items():
        found = {id(each[path]): each[path] for each in sources if path in each}
        for original in found.values():
            if original is not part:
                stand_in(maker, part, original, is_sure=is_sure and len(found) == 1)
    return copy


def _of(copy: Any) -> list[StandIn]:
    return STAND_INS.get(StandIns()).by_copy.get(id(copy), [])


def lineage(container: Any) -> list[Any]:
    """A container, and all that it stands in for."""
    found, queue = {}, [container]
    for each in queue:
        if id(each) not in found:
            found[id(each)] = each
            queue += (link.original for link in _of(each))
    return [*found.values()]


def hide(container: Any, key: Any, stale: Stale) -> None:
    if key in (held := entries(container)):
        STAND_INS.get().hidden.append((container, key, held[key]))
        put(container, key, stale)


def hide_originals(copy: Any, keys: Collection[Any]) -> None:
    """Takes note that a container has changed under these keys."""
    for each in _of(copy):
        held = entries(each.original)
        # If a key has come or gone, even a walk through the original would differ.
        for key in keys if held.keys() == entries(copy).keys() else held:
            hide(each.original, key, Stale.of_copy(each.maker, each.original, copy))
        hide_originals(each.original, keys)


@contextmanager
def hiding_meanwhile() -> Iterator[list[tuple[Any, Any, Stale]]]:
    """Shows again what one call of a body or a branch hides, and then lists it."""
    hidden, shown = STAND_INS.get().hidden, list[tuple[Any, Any, Stale]]()
    start = len(hidden)
    try:
        yield shown
    finally:
        while len(hidden) > start:
            container, key, value = hidden.pop()
            if isinstance(stale := entries(container).get(key), Stale):
                shown.insert(0, (container, key, stale))
                put(container, key, value)


def _read(copy: Any, key: Any, value: Any) -> Any:
    """The copy's value, unless an original has been changed there since the copy was."""
    for each in _of(copy):
        if key in each.original_held:
            now = _read(each.original, key, entries(each.original).get(key))
            is_own = now is value or (isinstance(now, Stale) and now._writer is copy)
            if not is_own and now is not each.original_held[key]:
                is_leaf = now is not None and not containers(now) and not containers(value)
                return now if each.is_sure and is_leaf else Stale.of_copy(each.maker, each.original)
    return value


def catch_up(copy: Any) -> None:
    """Takes over the changes to its originals, so that a loop may go on from them."""
    for key, value in entries(copy).items() if _of(copy) else ():
        if (now := _read(copy, key, value)) is not value:
            put(copy, key, now)
            for each in _of(copy):
                each.original_held[key] = _read(each.original, key, entries(each.original).get(key))


def _values(copy: Any, seen: Entries) -> Any:
    if len({tuple(each.original_held) for each in _of(copy) if each.maker == WHEN}) > 1:
        refuse(
            "the branches of a `when` gave this dict's keys in different orders, so `values` has "
            "no one order. Give them the same order, or read it by its keys"
        )
    return seen.values()


class Watched:
    """A copy that notices reads and changes. It passes for the class of its original."""

    __slots__ = ()


def _changing(method: Callable[..., Any]) -> Callable[..., Any]:
    def change(self: Any, *arguments: Any, **options: Any) -> Any:
        if not _of(self):
            return method(self, *arguments, **options)
        before, answer = entries(self), method(self, *arguments, **options)
        hide_originals(self, changed_keys(before, self))
        return answer

    return change


def _readers(kind: Any) -> dict[str, Callable[..., Any]]:
    def seen(self: Any) -> Entries:
        return {key: _read(self, key, value) for key, value in entries(self).items()}

    get = kind.__getattribute__
    if dataclasses.is_dataclass(kind):
        return {"__getattribute__": lambda x, name: _read(x, name, get(x, name))}
    if issubclass(kind, list):
        return {
            "__getitem__": lambda x, index: [*seen(x).values()][index],
            "__iter__": lambda x: (
                value for i, _ in enumerate(list.__iter__(x)) for value in [x[i]]
            ),
        }
    return {
        "__getitem__": lambda x, key: _read(x, key, kind.__getitem__(x, key)),
        "get": lambda x, key, default=None: _read(x, key, kind.get(x, key, default)),
        "values": lambda x: _values(x, seen(x)),
        "items": lambda x: seen(x).items(),
        # With this of its own, Python copies it through `__getitem__`.
        "__iter__": lambda x: kind.__iter__(x),
    }


@functools.lru_cache(256)
def _watched_class(kind: Any) -> Any:
    changers = {"__setattr__"} if dataclasses.is_dataclass(kind) else CHANGERS & {*dir(kind)}
    members = {name: _changing(getattr(kind, name)) for name in changers} | _readers(kind)
    names = {name: getattr(kind, name) for name in ("__module__", "__qualname__")}
    disguise = {"__slots__": (), "__class__": property(lambda _: kind), **names}
    return type(kind)(kind.__name__, (kind, Watched), members | disguise)


def watched(copy: Any, _original: Any) -> Any:
    """A new list, dict or dataclass, as one that is `Watched`."""
    kind: Any = type(copy)
    if isinstance(copy, Watched | tuple):
        return copy
    if kind in (list, dict, OrderedDict):
        return _watched_class(kind)(copy)
    if kind is defaultdict:
        return _watched_class(kind)(copy.default_factory, copy)
    object.__dict__["__class__"].__set__(copy, _watched_class(kind))
    return copy
