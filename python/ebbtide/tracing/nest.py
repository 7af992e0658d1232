"""State as any nest of tuples, lists, dicts and dataclasses, and the engine's flat lists."""

import copy
import dataclasses
from collections.abc import Iterable, Iterator, Mapping
from functools import cached_property
from typing import Any

from ebbtide.tracing.array import Array
from ebbtide.tracing.request import snapshot

#: What a list, a dict or a dataclass holds, by position, key or field.
Entries = dict[Any, Any]


def _is_dataclass(nest: Any) -> bool:
    return hasattr(nest, "__dataclass_fields__")  # Far quicker than `dataclasses.is_dataclass`.


def _fields(nest: Any) -> Any:
    """A dataclass as a dict, and anything else as it is."""
    if _is_dataclass(nest):
        return {field.name: getattr(nest, field.name) for field in dataclasses.fields(nest)}
    return nest


def cached_in(owner: Any) -> list[str]:
    """The attributes that hold the value of a `cached_property`."""
    kind, names = type(owner), getattr(owner, "__dict__", ())
    return [name for name in names if isinstance(getattr(kind, name, None), cached_property)]


def strays(nest: Any) -> dict[str, Any]:
    """The attributes of a nest's dataclasses that are no fields, and so are not carried."""
    if type(nest) is Array:
        return {}
    found, branches = {}, _fields(nest)
    if branches is not nest:
        known, kind = {*branches, *cached_in(nest)}, type(nest).__name__
        held = getattr(nest, "__dict__", {}).items()
        found = {f"{kind}.{name}": value for name, value in held if name not in known}
    if isinstance(branches, dict):
        branches = [branches[key] for key in sorted(branches, key=repr)]
    for branch in branches if isinstance(branches, tuple | list) else ():
        for name, value in strays(branch).items():
            found[name] = (found[name], value) if name in found else value
    return found


def leaves(nest: Any) -> list[Any]:
    """The arrays and requests of a nest, in a fixed order. `None` holds nothing."""
    if type(nest) is Array:
        return [nest]
    nest = _fields(nest)
    if isinstance(nest, dict):
        nest = [nest[key] for key in sorted(nest, key=repr)]
    if isinstance(nest, tuple | list):
        return [leaf for branch in nest for leaf in leaves(branch)]
    return [] if nest is None else [nest]


def entries(container: Any) -> Entries:
    branches = _fields(container)
    return dict(branches if isinstance(branches, dict) else enumerate(branches))


def fill(container: Any, held: Entries) -> None:
    """Makes a list, a dict or a dataclass hold these."""
    if _is_dataclass(container):
        for name in cached_in(container):
            del vars(container)[name]  # It was worked out from the old leaves.
        for name, branch in held.items():
            object.__setattr__(container, name, branch)  # It may be frozen.
    elif isinstance(container, list):
        container[:] = held.values()
    else:
        container.clear()
        for key, branch in held.items():
            container[key] = branch


def containers(nest: Any, path: tuple[Any, ...] = ()) -> dict[tuple[Any, ...], Any]:
    """The parts of a nest that can be changed in place, by the keys that lead to them."""
    if not (isinstance(nest, tuple | list | dict) or _is_dataclass(nest)):
        return {}
    found = {} if isinstance(nest, tuple) else {path: nest}
    for key, branch in entries(nest).items():
        found |= containers(branch, (*path, key))
    return found


def rebuild(
    like: Any, new_leaves: Iterable[Any], in_place: Iterable[Any] = (), kept: Iterable[Any] = ()
) -> Any:
    """A nest with the structure of `like`, around other leaves. The containers `in_place` are
    changed, those that are `kept` stay with their own leaves, and the others are copied."""
    is_changed = {id(x): True for x in in_place} | {id(x): False for x in kept}
    return _rebuild(like, iter(new_leaves), is_changed)


def _rebuild(like: Any, supply: Iterator[Any], in_place: Mapping[int, bool]) -> Any:
    if _is_dataclass(like) or id(like) in in_place:
        rebuilt = like if id(like) in in_place else copy.copy(like)
        parts = _rebuild([*like] if isinstance(like, list) else entries(like), supply, in_place)
        if not in_place.get(id(like), True):
            return like
        fill(rebuilt, entries(parts))
        return rebuilt
    if isinstance(like, dict):
        branches = {key: _rebuild(like[key], supply, in_place) for key in sorted(like, key=repr)}
        return {key: branches[key] for key in like}
    if isinstance(like, tuple | list):
        make = getattr(like, "_make", type(like))  # a named tuple keeps its names
        return make([_rebuild(branch, supply, in_place) for branch in like])
    return None if like is None else snapshot(next(supply))


def outline(nest: Any) -> str:
    """The structure as text, such as `(x, {'u': x})`. Tuples and lists read alike."""
    nest = _fields(nest)
    if isinstance(nest, dict):
        items = (f"{key!r}: {outline(nest[key])}" for key in sorted(nest, key=repr))
        return "{" + ", ".join(items) + "}"
    if isinstance(nest, tuple | list):
        return "(" + ", ".join(map(outline, nest)) + ")"
    return "None" if nest is None else "x"


def other_class(expected: Any, given: Any) -> tuple[str, str] | None:
    """Of two nests with one outline, the first dataclasses or named tuples that are not of one
    class. A function that defines a class makes a new one at each call, so names are compared."""
    if not (isinstance(expected, tuple | list | dict) or _is_dataclass(expected)):
        return None
    if all(_is_dataclass(x) or hasattr(x, "_fields") for x in (expected, given)):
        ours, theirs = (
            type(x).__qualname__ + str(getattr(x, "_fields", "")) for x in (expected, given)
        )
        if ours != theirs:
            return ours, theirs
    branches = entries(given)
    found = (other_class(branch, branches[key]) for key, branch in entries(expected).items())
    return next(filter(None, found), None)
