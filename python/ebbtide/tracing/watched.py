"""Lists, dicts and dataclasses that notice reads and changes, for a careful trace.

They are of subclasses, which `type` gives away. So that trace is only a check, and is never run.
"""

import dataclasses
import functools
from collections.abc import Callable
from typing import Any

from ebbtide.tracing.nest import Entries, changed_keys, entries, recast
from ebbtide.tracing.stand_ins import STAND_INS, hide_originals, read

#: The methods that change a list or a dict.
CHANGERS = {"__setitem__", "__delitem__", "__iadd__", "__imul__", "__ior__", "append", "clear"}
CHANGERS |= {"extend", "insert", "pop", "popitem", "remove", "reverse", "setdefault", "sort"}
CHANGERS |= {"update"}


class Watched:
    __slots__ = ()


def _is_linked(copy: Any) -> bool:
    """One that is not may still be under construction."""
    known = STAND_INS.get(None)
    return known is not None and id(copy) in known.by_copy


def _changing(method: Callable[..., Any]) -> Callable[..., Any]:
    def change(self: Any, *arguments: Any, **options: Any) -> Any:
        if not _is_linked(self):
            return method(self, *arguments, **options)
        before, answer = entries(self), method(self, *arguments, **options)
        hide_originals(self, changed_keys(before, self))
        return answer

    return change


def _seen(copy: Any) -> Entries:
    return {key: read(copy, key, value) for key, value in entries(copy).items()}


def _readers(kind: Any) -> dict[str, Callable[..., Any]]:
    get = kind.__getattribute__

    def attribute(x: Any, name: str) -> Any:
        if name == "__dict__" and _is_linked(x):
            for stale in (now for key, now in _seen(x).items() if now is not get(x, key)):
                stale.refuse()
        if name == "__slots__":  # The subclass has an empty one.
            return getattr(kind, name)
        return get(x, name) if name.startswith("__") else read(x, name, get(x, name))

    def of_values(name: str) -> Callable[..., Any]:
        return lambda x, *others: getattr(list, name)([*_seen(x).values()], *others)

    if dataclasses.is_dataclass(kind):
        return {"__getattribute__": attribute}
    if issubclass(kind, list):
        names = "__getitem__", "__add__", "__mul__", "__rmul__", "__reversed__", "copy"
        return {name: of_values(name) for name in names} | {
            "__iter__": lambda x: (read(x, *item) for item in enumerate(list.__iter__(x)))
        }
    return {
        "__getitem__": lambda x, key: read(x, key, kind.__getitem__(x, key)),
        "get": lambda x, key, default=None: read(x, key, kind.get(x, key, default)),
        "values": lambda x: _seen(x).values(),
        "items": lambda x: _seen(x).items(),
        # With this of its own, Python copies it through `__getitem__`.
        "__iter__": lambda x: kind.__iter__(x),
    }


@functools.lru_cache(256)
def _watched_class(kind: Any) -> Any:
    changers = {"__setattr__"} if dataclasses.is_dataclass(kind) else CHANGERS & {*dir(kind)}
    members = {name: _changing(getattr(kind, name)) for name in changers} | _readers(kind)
    names = {name: getattr(kind, name) for name in ("__module__", "__qualname__")}
    disguise = {"__slots__": (), "__class__": property(lambda _: kind), **names}
    return type(kind)(kind.__name__, (_Quiet, kind, Watched), members | disguise)


class _Quiet:
    """Keeps a subclass out of the model's own registers."""

    __slots__ = ()

    def __init_subclass__(cls) -> None:
        pass


def watched(copy: Any, _original: Any) -> Any:
    """A new list, dict or dataclass, as one that is `Watched` if the trace is careful."""
    kind: Any = type(copy)
    if isinstance(copy, Watched | tuple) or not STAND_INS.get().is_careful:
        return copy
    return recast(copy, _watched_class(kind))
