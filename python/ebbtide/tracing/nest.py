"""State as any nest of tuples, lists, dicts and dataclasses, and the engine's flat lists."""

import copy
import dataclasses
from collections.abc import Iterable, Iterator
from functools import cached_property
from typing import Any

from ebbtide.tracing.array import Array
from ebbtide.tracing.request import snapshot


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


def rebuild(like: Any, new_leaves: Iterable[Any]) -> Any:
    """A nest with the structure of `like`, around other leaves."""
    return _rebuild(like, iter(new_leaves))


def _rebuild(like: Any, supply: Iterator[Any]) -> Any:
    if _is_dataclass(like):
        rebuilt = copy.copy(like)
        for name in cached_in(like):
            del vars(rebuilt)[name]  # It was worked out from the old leaves.
        for name, branch in _rebuild(_fields(like), supply).items():
            object.__setattr__(rebuilt, name, branch)  # It may be frozen.
        return rebuilt
    if isinstance(like, dict):
        branches = {key: _rebuild(like[key], supply) for key in sorted(like, key=repr)}
        return {key: branches[key] for key in like}
    if isinstance(like, tuple | list):
        make = getattr(like, "_make", type(like))  # a named tuple keeps its names
        return make([_rebuild(branch, supply) for branch in like])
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
