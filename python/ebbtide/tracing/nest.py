"""State as any nest of tuples, lists, dicts and dataclasses, and the engine's flat lists."""

import copy
import dataclasses
from collections import OrderedDict, defaultdict
from collections.abc import Callable, Iterable, Iterator
from enum import Enum
from functools import cached_property, lru_cache
from typing import Any

from ebbtide.tracing.array import Array, refuse
from ebbtide.tracing.request import snapshot

#: What a list, a dict or a dataclass holds, by position, key or field.
Entries = dict[Any, Any]
#: Any of these may take another's place in a state.
PLAIN = (tuple, list, dict, OrderedDict, defaultdict)


def _is_dataclass(nest: Any) -> bool:
    return hasattr(type(nest), "__dataclass_fields__")  # Quicker than `dataclasses.is_dataclass`.


def _is_fixed(leaf: Any) -> bool:
    return leaf is None or (isinstance(leaf, Enum) and not isinstance(leaf, int | float))


def _fields(nest: Any) -> Any:
    """A dataclass as a dict, and anything else as it is."""
    if _is_dataclass(nest):
        return {field.name: getattr(nest, field.name) for field in dataclasses.fields(nest)}
    return nest


def attributes(owner: Any) -> dict[str, Any]:
    """Its `__dict__`, whatever a container's class makes of a read."""
    if not is_container(owner):
        return getattr(owner, "__dict__", {})
    return object.__getattribute__(owner, "__dict__") if type(owner).__dictoffset__ else {}


@lru_cache(1024)
def cached_properties(kind: type) -> list[str]:
    members = {name: x for base in reversed(kind.__mro__) for name, x in vars(base).items()}
    return [name for name, x in members.items() if isinstance(x, cached_property)]


def extras(container: Any) -> dict[str, Any]:
    """A container's attributes that are no fields."""
    held = attributes(container)
    if not held or held is container:
        return {}
    known = entries(container) if _is_dataclass(container) else ()
    return {name: value for name, value in held.items() if name not in known}


def strays(nest: Any) -> dict[str, Any]:
    """The attributes of a nest's containers that are no fields, and so are not carried."""
    if type(nest) is Array:
        return {}
    found, branches = {}, _fields(nest)
    if is_container(nest):
        found = {f"{type(nest).__name__}.{name}": value for name, value in extras(nest).items()}
    if isinstance(branches, dict):
        branches = [branches[key] for key in sorted(branches, key=repr)]
    for branch in branches if isinstance(branches, tuple | list) else ():
        for name, value in strays(branch).items():
            found[name] = (found[name], value) if name in found else value
    return found


def leaves(nest: Any) -> list[Any]:
    """The arrays and requests of a nest, in a fixed order."""
    if type(nest) is Array:
        return [nest]
    nest = _fields(nest)
    if isinstance(nest, dict):
        nest = [nest[key] for key in sorted(nest, key=repr)]
    if isinstance(nest, tuple | list):
        return [leaf for branch in nest for leaf in leaves(branch)]
    return [] if _is_fixed(nest) else [nest]


def entries(container: Any) -> Entries:
    """What it really holds, whatever its class makes of a read."""
    if _is_dataclass(container):
        names = (field.name for field in dataclasses.fields(container))
        return {name: object.__getattribute__(container, name) for name in names}
    if isinstance(container, dict):
        return {key: dict.__getitem__(container, key) for key in container}
    return dict(enumerate(list.__iter__(container) if isinstance(container, list) else container))


def changed_keys(before: Entries, container: Any) -> set[Any]:
    now = entries(container)
    return {key for key in before.keys() & now.keys() if before[key] is not now[key]} | (
        before.keys() ^ now.keys()
    )


def put(container: Any, key: Any, value: Any) -> None:
    """Sets one entry, which no class takes for a change by the model."""
    if _is_dataclass(container):
        object.__setattr__(container, key, value)  # It may be frozen.
    elif isinstance(container, list):
        list.__setitem__(container, key, value)
    else:
        _dict_class(container).__setitem__(container, key, value)


def _dict_class(container: Any) -> Any:
    return OrderedDict if isinstance(container, OrderedDict) else dict


def fill(container: Any, held: Entries) -> None:
    """Makes a list, a dict or a dataclass hold these."""
    if isinstance(container, list):
        return list.__setitem__(container, slice(None), held.values())
    if isinstance(container, dict):
        _dict_class(container).clear(container)
    for key, branch in held.items():
        put(container, key, branch)


def is_container(x: Any) -> bool:
    return isinstance(x, list | dict) or _is_dataclass(x)


def containers(nest: Any, path: tuple[Any, ...] = ()) -> dict[tuple[Any, ...], Any]:
    """The parts of a nest that can be changed in place, by the keys that lead to them."""
    if not (isinstance(nest, tuple | list | dict) or _is_dataclass(nest)):
        return {}
    found = {} if isinstance(nest, tuple) else {path: nest}
    for key, branch in entries(nest).items():
        found |= containers(branch, (*path, key))
    return found


def rebuild(
    like: Any,
    new_leaves: Iterable[Any],
    in_place: Iterable[Any] = (),
    kept: Iterable[Any] = (),
    adopt: Callable[[Any, Any], Any] = lambda copy, _: copy,
) -> Any:
    """A nest with the structure of `like`, around other leaves. The containers `in_place` are
    changed, and those that are `kept` stay with their own leaves. The others are copied, and
    `adopt` gets each copy with its original."""
    is_changed = {id(x): True for x in in_place} | {id(x): False for x in kept}
    supply = iter(new_leaves)

    def build(like: Any) -> Any:
        if not (isinstance(like, tuple | list | dict) or _is_dataclass(like)):
            return like if _is_fixed(like) else snapshot(next(supply))
        held = entries(like)
        is_sequence = isinstance(like, tuple | list) and not _is_dataclass(like)
        parts = held | {
            key: build(held[key]) for key in sorted(held, key=None if is_sequence else repr)
        }
        if id(like) in is_changed:
            if is_changed[id(like)]:
                fill(like, parts)
            return like
        if isinstance(like, tuple):
            return getattr(like, "_make", type(like))(parts.values())  # It keeps its names.
        if like.__class__ in (dict, list):
            return adopt(parts if isinstance(like, dict) else [*parts.values()], like)
        fill(rebuilt := _copy(like), parts)
        return adopt(rebuilt, like)

    return build(like)


def recast(container: Any, kind: Any) -> Any:
    """A copy of another class."""
    base: Any = next((each for each in kind.__mro__ if each in PLAIN), object)
    new = base.__new__(kind)
    if isinstance(container, defaultdict):
        new.default_factory = container.default_factory
    if attributes(container) is container:
        new.__dict__ = new
    else:
        attributes(new).update(attributes(container))
    fill(new, entries(container))
    return new


def _copy(container: Any) -> Any:
    kind = container.__class__
    # Its value depends on when it was first read, which only the job knows.
    for name in cached_properties(kind):
        refuse(
            f"`{kind.__name__}.{name}` is a `cached_property`, which cannot follow its object "
            "through a loop, a branch or a copy. Make it a `property`, or keep its value in a field"
        )
    rebuilt = copy.copy(container) if type(container) is kind else recast(container, kind)
    if attributes(container) is container:  # A dict whose keys are its attributes
        rebuilt.__dict__ = rebuilt
    return rebuilt


def classes(nest: Any) -> list[type]:
    """The classes of a nest's parts that may have methods of the model's."""
    if not (isinstance(nest, tuple) or is_container(nest)):
        return []
    own = [] if nest.__class__ in PLAIN else [nest.__class__]
    return [*dict.fromkeys(own + [x for part in entries(nest).values() for x in classes(part)])]


def outline(nest: Any) -> str:
    """The structure as text, such as `(x, {'u': x})`. Tuples and lists read alike."""
    nest = _fields(nest)
    if isinstance(nest, dict):
        items = (f"{key!r}: {outline(nest[key])}" for key in sorted(nest, key=repr))
        return "{" + ", ".join(items) + "}"
    if isinstance(nest, tuple | list):
        return "(" + ", ".join(map(outline, nest)) + ")"
    return repr(nest) if _is_fixed(nest) else "x"


def _acts_otherwise(kind: type) -> bool:
    """Whether a subclass of dict gives any of a dict's operations another meaning."""
    own = {name for base in kind.__mro__[:-1] if base not in PLAIN for name in vars(base)}
    return not own.isdisjoint({*vars(dict), "__missing__"} - {"__init__", "__repr__", "__doc__"})


def class_pairs(expected: Any, given: Any) -> Iterator[tuple[type, type]]:
    """Of two nests with one outline, the classes of parts that must match and are not the same."""
    if isinstance(expected, tuple) or is_container(expected):
        ours, theirs = kinds = expected.__class__, given.__class__
        is_own = [kind not in PLAIN for kind in kinds]
        are_dicts = isinstance(expected, dict) and isinstance(given, dict)
        if ours is not theirs and (all(is_own) or (are_dicts and any(map(_acts_otherwise, kinds)))):
            yield kinds
        branches = entries(given)
        for key, branch in entries(expected).items():
            yield from class_pairs(branch, branches[key])
