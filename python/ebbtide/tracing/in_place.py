"""Gives a body that changes its state in place the meaning that it has in a plain `for` loop.

A body is first handed a copy of the state's lists, dicts and dataclasses. If it changes one, the
original must follow, since the model may know it by another name, such as `self`. So the original
gets the loop's results, and a body that can reach it is traced again and handed the original. One
that the body hands on unchanged stays the original too.
"""

from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from contextvars import ContextVar
from typing import Any, NoReturn

from ebbtide import _native
from ebbtide.tracing.array import Array, refuse
from ebbtide.tracing.nest import Entries, containers, entries, fill, leaves, rebuild
from ebbtide.tracing.reach import Reach

Writes = list[tuple[Any, Entries]]
#: The model's containers that loops have written to, each with what it held before.
OVERWRITTEN: ContextVar[Writes] = ContextVar("overwritten containers")
#: Copies that plain Python would not have made: what made each, the copy with what it held then,
#: and its original.
STAND_INS: ContextVar[list[tuple[str, Any, Entries, Any]]] = ContextVar("copied containers")


@contextmanager
def undoing_writes() -> Iterator[Writes]:
    """Takes back what loops write meanwhile, and then lists it."""
    earlier: Writes = []
    undone: Writes = []
    token, outer = OVERWRITTEN.set(earlier), STAND_INS.set(STAND_INS.get([]))
    try:
        yield undone
    finally:
        OVERWRITTEN.reset(token)
        STAND_INS.reset(outer)
        undone += [(container, entries(container)) for container, _ in earlier]
        for container, held in reversed(earlier):
            fill(container, held)


def write(writes: Writes) -> None:
    for container, held in writes:
        OVERWRITTEN.get().append((container, entries(container)))
        fill(container, held)


def stand_in(maker: str, copy: Any, *originals: Any) -> Any:
    """Notes that a change to this nest will not reach those that it was copied from."""
    copies = containers(copy)
    for path, original in (each for nest in originals for each in containers(nest).items()):
        if copies.get(path, original) is not original:
            STAND_INS.get([]).append((maker, copies[path], entries(copies[path]), original))
    return copy


def passed_through(results: list[Any], held: list[Any], written: list[Any]) -> list[Any]:
    """The containers that all the branches of a `when` return as they were, in the same places.
    `held` has a copy of each result, from the end of its branch."""
    copies = [*map(containers, held)]

    def is_rewritten(path: Any) -> bool:
        return len({tuple(map(id, leaves(each.get(path)))) for each in copies}) > 1

    first, *others = map(containers, results)
    lost = {*map(id, written)} | {
        id(x)
        for path, x in first.items()
        if any(other.get(path) is not x for other in others)
        or is_rewritten(path)
        or any(map(_is_remade, leaves(x)))
    }
    return [x for x in first.values() if lost.isdisjoint(map(id, containers(x).values()))]


class Stale:
    """Hides a value whose copy has been changed, so that only a real use of it is refused."""

    def __init__(self, maker: str, original: Any) -> None:
        self._what = f"a `{type(original).__name__}` that {maker} has copied"

    def refuse(self, *_: Any, **__: Any) -> NoReturn:
        refuse(
            f"{self._what} is changed in place, and this loop's body uses the original, which does "
            "not follow. Build a new one in place of the change"
        )

    def __getattr__(self, name: str) -> NoReturn:
        if name.startswith("_"):
            raise AttributeError(name)
        self.refuse()

    __array__ = __getitem__ = __bool__ = __float__ = __index__ = __neg__ = __abs__ = refuse
    __add__ = __sub__ = __mul__ = __truediv__ = __pow__ = __lt__ = __gt__ = refuse
    __radd__ = __rsub__ = __rmul__ = __rtruediv__ = __le__ = __ge__ = refuse
    # Python would answer these by identity, with no error.
    __eq__ = __ne__ = refuse
    __hash__ = object.__hash__


def _is_remade(leaf: Any) -> bool:
    return not isinstance(leaf, Array)


def _changes(before: Entries, container: Any) -> set[Any]:
    now = entries(container)
    return {key for key in before.keys() & now.keys() if before[key] is not now[key]} | (
        before.keys() ^ now.keys()
    )


class LoopState:
    """The state that a loop starts from, and what its body does to it."""

    def __init__(self, start: Any, *functions: Any) -> None:
        self.start, self._functions = start, functions
        self._originals = containers(start)
        #: The originals that every turn changes and hands on.
        self._followed: list[Any] = []
        #: Those that it hands on as they were.
        self._kept: list[Any] = []
        #: Those that it changes and leaves behind, with arrays whose later use is refused.
        self._spoiled: Writes = []
        #: The places of those that it hands on as they were, but that the loop must copy.
        self._copied: set[Any] = set()
        #: By the id of an original, the keys that the body changes.
        self._changed: dict[int, set[Any]] = {}
        #: Containers in the body's reach whose copies have changed, with what hides their values.
        self._stale: dict[int, tuple[Any, Entries]] = {}
        self._hands_originals = False

    @contextmanager
    def handed(self, flat: Sequence[Any]) -> Iterator[Any]:
        """The state around these leaves, for one call."""
        originals = self._followed if self._hands_originals else []
        kept = self._kept if self._hands_originals else []
        stale = [*self._stale.values()] if self._hands_originals else []
        earlier = [(x, entries(x)) for x in [*originals, *(original for original, _ in stale)]]
        try:
            for original, hidden in stale:
                fill(original, {key: hidden.get(key, x) for key, x in entries(original).items()})
            yield rebuild(self.start, flat, originals, kept)
        finally:
            for original, held in earlier:
                fill(original, held)

    def look(self, flat: Sequence[Any], test: Callable[[Any], Any]) -> list[Any]:
        """What a loop's test says, and the state's leaves, whose requests it may have completed."""
        with self.handed(flat) as state:
            before = [(container, entries(container)) for container in containers(state).values()]
            held, answer = leaves(state), test(state)
            if any(_changes(was, container) for container, was in before):
                refuse("a loop's test may not change the state. Make the change in the body")
            return [answer, *held]

    def advance(
        self, flat: Sequence[Any], body: Callable[[Any], Any], finish: Callable[[Any], list[Any]]
    ) -> list[Any]:
        """What `finish` makes of the next state."""
        older = len(STAND_INS.get([]))
        with self.handed(flat) as state:
            if self._hands_originals or not self._originals:
                new = body(state)
                self._check_stand_ins(new, older)
                return finish(new)
            copies = containers(state)
            given = {path: entries(copy) for path, copy in copies.items()}
            held = {path: entries(original) for path, original in self._originals.items()}
            new = body(state)
            result = finish(new)
            changes = {
                path: _changes(given[path], copies[path]) | _changes(held[path], original)
                for path, original in self._originals.items()
            }
            self._sort(changes, copies, given, containers(new))
            for path in filter(changes.get, changes):
                fill(self._originals[path], held[path])
            self._check_stand_ins(new, older)
            return result

    def _reach(self) -> Reach:
        return Reach({f"<{i}>": function for i, function in enumerate(self._functions)})

    def _check_stand_ins(self, new: Any, older: int) -> None:
        """The first so many are `older` than this call of the body."""
        changed = [
            (at < older, maker, original, keys)
            for at, (maker, copy, held, original) in enumerate(STAND_INS.get([]))
            if (keys := _changes(held, copy) | self._changed.get(id(copy), set()))
        ]
        if not changed:
            return
        returned, reach = {*map(id, containers(new).values())}, self._reach()
        own = {*map(id, self._originals.values())}
        for is_older, maker, original, keys in changed:
            stale = Stale(maker, original)
            if not is_older and (id(original) in returned or original in reach):
                stale.refuse()
            if is_older and id(original) not in own and original in reach:
                self._stale[id(original)] = original, dict.fromkeys(keys, stale)

    def _sort(self, changes: Any, copies: Any, given: Any, returned: Any) -> None:
        def stays(path: Any) -> bool:
            return any(returned.get(path) is x for x in (copies[path], self._originals[path]))

        changed = [path for path in changes if changes[path]]
        for nest in self._originals, returned:
            places = [*map(id, nest.values())]
            if any(places.count(id(nest[path])) > 1 for path in changed if path in nest):
                refuse(
                    "this loop's body changes a list, dict or dataclass that the state holds "
                    "twice. Give each place a copy of its own"
                )
        self._followed = [self._originals[path] for path in changed if stays(path)]
        self._changed = {id(self._originals[path]): changes[path] for path in changed}
        same = {path for path in changes if stays(path) and not changes[path]}
        # The loop completes requests, and traces plain values, so it remakes their containers.
        others = {
            id(original)
            for path, original in self._originals.items()
            if path not in same or any(map(_is_remade, leaves(original)))
        }
        self._kept = [x for x in self._originals.values() if id(x) not in others]
        self._copied = {path for path in same if id(self._originals[path]) in others}
        lost = {path: changes[path] for path in changed if not stays(path)}
        if lost:  # What moves to another place in the state may be changed in a later turn.
            handed_on = {*map(id, returned.values())}
            moved = (path for path in copies if id(copies[path]) in handed_on and not stays(path))
            lost |= {path: given[path].keys() for path in moved}
        self._spoiled = [
            (self._originals[path], {key: given[path][key] for key in keys & given[path].keys()})
            for path, keys in lost.items()
        ]

    def trace(self, body: Callable[[], list[Any]]) -> list[Any]:
        """Traces a body, which calls `advance`, in the way that its changes need."""
        if self._hands_originals or not (self._originals or STAND_INS.get([])):
            return body()
        result: list[Any] = []

        def with_copies() -> bool:
            result.extend(body())
            if not (self._followed or self._spoiled or self._kept or self._stale):
                return True
            reach = self._reach()
            if any(original in reach for original, _ in self._spoiled):
                refuse(
                    "this loop's body changes a part of its state in place, can reach that part by "
                    "another name, and returns something else in its stead. Return the very "
                    "list, dict or dataclass that it changed, or leave it unchanged"
                )
            self._hands_originals = any(x in reach for x in [*self._followed, *self._kept])
            self._hands_originals |= bool(self._stale)
            return not self._hands_originals

        return result if _native.tentatively(with_copies) else body()

    def end(self, flat: Sequence[Any], *, renews: bool = False) -> Any:
        """The last state. A loop that `renews` halos changes even what its body has kept."""
        if renews:
            self._followed, self._kept = self._followed + self._kept, []
        write([(original, entries(original)) for original in self._followed])
        last = rebuild(self.start, flat, self._followed, self._kept)
        write([(original, entries(original) | spoiled) for original, spoiled in self._spoiled])
        copies = containers(last)
        for path in self._copied:
            copy = copies[path]
            STAND_INS.get([]).append(("a loop", copy, entries(copy), self._originals[path]))
        return last
