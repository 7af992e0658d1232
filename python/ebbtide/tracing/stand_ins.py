"""Copies that plain Python would not have made.

What `when` returns must hold other arrays than what its branch returned, so it is a copy. In plain
Python the two would be one object. So a model that has such a copy is traced a second time, with
care: a change to either then hides the other's value, and a later use of that value is refused.
"""

import itertools
from collections import Counter
from collections.abc import Callable, Collection, Iterator
from contextlib import contextmanager
from contextvars import ContextVar
from enum import Enum
from typing import Any, NamedTuple, NoReturn

import numpy as np

from ebbtide.tracing.array import Array, refuse
from ebbtide.tracing.nest import Entries, changed_keys, containers, entries, extras, fill, put

ABSENT = object()
#: The containers that one may be, each with a case in which it is: a branch, or a number of turns.
Sources = list[tuple[Any, int]]


class Stale:
    """Hides a value that has been changed under another name."""

    def __init__(self, message: str, writer: Any = None, hides: Any = ABSENT) -> None:
        #: The `writer` is the copy that holds the true value.
        self._message, self._writer, self._hides = message, writer, hides

    @classmethod
    def of_copy(cls, maker: str, original: Any, writer: Any = None) -> "Stale":
        return cls(
            f"a `{type(original).__name__}` that {maker} has copied is changed in place, and then "
            "used by another name, which does not follow. Build a new one in place of the change, "
            "or copy it yourself first",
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


class StandIn(NamedTuple):
    maker: str
    copy: Any
    original: Any
    #: What each held when the copy was made, and the original's other attributes.
    copy_held: Entries
    original_held: Entries
    extras: dict[str, Any]
    #: Whether the copy stands for this original whatever the job's numbers are.
    is_sure: bool
    #: The copies in one result share this number, which grows from one result to the next.
    result: int
    #: The cases of that result in which the copy is this original.
    cases: set[int]
    #: Of the copies in one result, no two that are apart are ever one object.
    is_apart: bool

    def changed_extras(self) -> set[str]:
        return changed_keys(self.extras, extras(self.original))


class StandIns:
    """Those of one rank."""

    def __init__(self, *, is_careful: bool) -> None:
        self.is_careful, self._had_parted = is_careful, False
        self.all: list[StandIn] = []
        self.by_copy: dict[int, list[StandIn]] = {}
        #: Each place that has been hidden, with its value.
        self.hidden: list[tuple[Any, Any, Any]] = []
        #: The NumPy arrays that have been copied, with what they held.
        self.tables: dict[int, tuple[Any, bytes]] = {}

    def have_parted(self) -> bool:
        """Whether any copy, or any original, has been seen changed, now or by an earlier call."""
        self._had_parted = (
            self._had_parted
            or any(table.tobytes() != held for table, held in self.tables.values())
            or any(
                changed_keys(each.copy_held, each.copy)
                or changed_keys(each.original_held, each.original)
                or each.changed_extras()
                for links in self.by_copy.values()
                for each in links
            )
        )
        return self._had_parted


STAND_INS: ContextVar[StandIns] = ContextVar("copied containers")


def link(
    maker: str,
    copy: Any,
    sources: dict[Any, Sources],
    *,
    sure: Collection[Any],
    apart: Collection[Any] = (),
    is_alias: bool = True,
) -> None:
    """Notes the containers of a nest that were copied from these `sources`, by place. In a `sure`
    place, a single source is certain. Unless it `is_alias`, the copy is one in plain Python too."""
    known = STAND_INS.get()
    result = len(known.all)
    for path, part in containers(copy).items():
        found = {id(x): x for x, _ in sources.get(path, ())}
        for original in (x for x in found.values() if x is not part):
            held = entries(part), entries(original), extras(original)
            cases = {case for x, case in sources[path] if x is original}
            is_sure = path in sure and len(found) == 1
            new = StandIn(maker, part, original, *held, is_sure, result, cases, path in apart)
            known.all.append(new)
            if is_alias:
                known.by_copy.setdefault(id(part), []).append(new)


def stand_ins(
    maker: str,
    copy: Any,
    *originals: Any,
    is_sure: bool = False,
    is_alias: bool = True,
    among: Collection[Any] | None = None,
) -> Any:
    """Notes each container of a nest that was copied from these, if its place is `among` those."""
    sources: dict[Any, Sources] = {}
    for case, original in enumerate(originals):
        for path, part in containers(original).items():
            if among is None or path in among:
                sources.setdefault(path, []).append((part, case))
    link(maker, copy, sources, sure=sources if is_sure else (), is_alias=is_alias)
    return copy


def links(container: Any, as_far_as: Collection[int] = ()) -> list[StandIn]:
    """Those that lead from a container to all that it stands in for, the nearest first. They go on
    from no container whose id is in `as_far_as`."""
    by_copy = known.by_copy if (known := STAND_INS.get(None)) else {}
    found, seen = [] if id(container) in as_far_as else [*by_copy.get(id(container), ())], set()
    for each in found:
        if id(each.original) not in seen and id(each.original) not in as_far_as:
            seen.add(id(each.original))
            found += by_copy.get(id(each.original), ())
    return found


def lineage(container: Any, as_far_as: Collection[int] = ()) -> list[Any]:
    """A container, and all that it stands in for."""
    originals = {id(each.original): each.original for each in links(container, as_far_as)}
    return [container, *originals.values()]


def may_be_one(first: Any, second: Any, standing_for: dict[int, Any]) -> bool:
    """Whether plain Python may have one object for both. Two levels that may have been swapped have
    the same originals, but in no case the same one. `standing_for` has further originals, by id."""
    by_copy, pairs, seen = STAND_INS.get().by_copy, [(first, second)], set()
    for pair in pairs:
        a, b = (standing_for.get(id(x), x) for x in pair)
        if a is b:
            return True
        if (id(a), id(b)) in seen:
            continue
        seen.add((id(a), id(b)))
        ours, theirs = by_copy.get(id(a), []), by_copy.get(id(b), [])
        our_result, their_result = (found[0].result if found else -1 for found in (ours, theirs))
        if our_result == their_result:
            if ours and ours[0].is_apart and theirs[0].is_apart:
                continue
            pairs += [(x.original, y.original) for x in ours for y in theirs if x.cases & y.cases]
        elif our_result > their_result:
            pairs += [(x.original, b) for x in ours]
        else:
            pairs += [(a, y.original) for y in theirs]
    return False


def twins(parts: dict[Any, Any], standing_for: dict[int, Any]) -> set[tuple[Any, Any]]:
    """The pairs of places that `may_be_one`."""
    related: dict[int, set[Any]] = {}
    for path, part in parts.items():
        for near in lineage(part):
            for x in lineage(standing_for.get(id(near), near)):
                related.setdefault(id(x), set()).add(path)
    pairs = {pair for paths in related.values() for pair in itertools.combinations(paths, 2)}
    return {(p, q) for p, q in pairs if may_be_one(parts[p], parts[q], standing_for)}


def has_a_name(is_named: Callable[[Any], bool]) -> Callable[[Any], bool]:
    """Widens a test to containers that share an original with one that passes it."""
    copies = (found[0].copy for found in STAND_INS.get().by_copy.values())
    named = {id(x) for copy in filter(is_named, copies) for x in lineage(copy)}
    return lambda container: any(id(x) in named or is_named(x) for x in lineage(container))


def with_other_names(
    sources: dict[Any, list[Any]], is_older: Callable[[Any], bool]
) -> dict[Any, list[Any]]:
    """Of the containers that each place of a result may be, those that have another name: they are
    older than the result, or may be in two of its places."""
    counts = Counter(each for found in sources.values() for each in {*map(id, found)})
    named = {
        path: [x for x in found if counts[id(x)] > 1 or is_older(x)]
        for path, found in sources.items()
    }
    return {path: found for path, found in named.items() if found}


def hide(container: Any, key: Any, stale: Stale) -> None:
    held = entries(container)
    if key in held or isinstance(container, dict):
        STAND_INS.get().hidden.append((container, key, held.get(key, ABSENT)))
        put(container, key, Stale(stale._message, stale._writer, held.get(key, ABSENT)))


def hide_originals(copy: Any, keys: Collection[Any]) -> None:
    """Takes note that a container has changed under these keys."""
    for each in links(copy) if keys else ():
        held = entries(each.original)
        is_resized = isinstance(copy, list) and len(held) != len(copy)
        for key in held if is_resized else keys:
            hide(each.original, key, Stale.of_copy(each.maker, each.original, copy))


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
            if isinstance(stale := (held := entries(container)).get(key), Stale):
                shown.insert(0, (container, key, stale))
                fill(container, {k: x for k, x in (held | {key: value}).items() if x is not ABSENT})


def _as_seen_by(copy: Any, each: StandIn) -> Entries:
    """What an original holds, without the changes of copies that this one cannot be."""
    seen = {}
    for key, x in entries(each.original).items():
        while isinstance(x, Stale) and x is not each.original_held.get(key):
            if x._writer is None or may_be_one(x._writer, copy, {}):
                break
            x = x._hides
        if x is not ABSENT:
            seen[key] = x
    return seen


def read(copy: Any, key: Any, value: Any) -> Any:
    """The copy's value, unless an original has been changed there since the copy was."""
    found = links(copy)
    own = {id(each.copy) for each in found}
    for each in found:
        now, mine = _as_seen_by(copy, each), entries(each.copy)
        theirs = {
            key
            for key in changed_keys(each.original_held, now)
            if (x := now.get(key, ABSENT)) is not mine.get(key, ABSENT)
            and not (isinstance(x, Stale) and id(x._writer) in own)
        }
        stale = Stale.of_copy(each.maker, each.original)
        # A `Stale` cannot answer `is None`, nor stand for a key that has come or gone.
        if key in each.changed_extras() or (key in theirs and now.get(key) is None):
            stale.refuse()
        if key in theirs or theirs - (now.keys() & mine.keys()):
            return stale
    return value


def excuse(original: Any, before: Entries, changed: Collection[Any]) -> list[tuple[Any, Entries]]:
    """Lets its copies pass over an original's new values, save under the `changed` keys, since
    those only carry what it held `before` through a loop. Gives the way back, for `fill`."""
    notes = [each.original_held for each in STAND_INS.get().all if each.original is original]
    back, now = [(held, dict(held)) for held in notes], entries(original)
    for held in notes:
        same = before.keys() - changed - changed_keys(before, held)
        held.update({key: now[key] for key in same})
    return back


def catch_up(copy: Any) -> None:
    """Takes over the changes to an original that it surely stands for, so that a loop may go on
    from them."""
    for each in reversed(links(copy)):
        now, mine = entries(each.original), entries(each.copy)
        theirs = changed_keys(each.original_held, now)
        is_plain = not any(isinstance(now.get(key), Stale) for key in theirs)
        if each.is_sure and theirs and is_plain and not changed_keys(each.copy_held, mine):
            fill(each.copy, {key: x if key in theirs else mine[key] for key, x in now.items()})
            fill(each.copy_held, entries(each.copy))
            fill(each.original_held, now)


class Table(Array):
    """A traced copy of NumPy arrays that may yet be changed in place."""

    __slots__ = ("_copy", "sources")

    def __init__(self, copy: Array, sources: list[tuple[Any, bytes]]) -> None:
        self._copy, self.sources, self._of_input = copy, sources, None

    @property
    def shape(self) -> tuple[int, ...]:
        return self._copy.shape

    @property
    def _handle(self) -> Any:
        for table, held in self.sources:
            if table.tobytes() != held:
                Stale.of_copy("a loop or a branch", table).refuse()
        return self._copy._handle


def handed_on(copy: Any, *leaves: Any) -> Any:
    """Takes a traced `copy` that plain Python would leave as one of these `leaves`."""
    if isinstance(leaves[0], Enum) and all(x is leaves[0] for x in leaves):
        return leaves[0]  # Code tests it with `is`.
    known = STAND_INS.get()
    sources = [(x, x.tobytes()) for x in leaves if isinstance(x, np.ndarray)]
    for source in sources:
        known.tables.setdefault(id(source[0]), source)
    sources += [source for x in leaves if isinstance(x, Table) for source in x.sources]
    return Table(copy, sources) if sources and known.is_careful else copy
