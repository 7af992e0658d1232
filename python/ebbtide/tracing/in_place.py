"""Gives a body that changes its state in place the meaning that it has in a plain `for` loop.

A body is first handed a copy of the state's lists, dicts and dataclasses. If it changes one, the
original must follow, since the model may know it by another name, such as `self`. So the original
gets the loop's results, and a body that can reach it is traced again and handed the original. One
that the body hands on unchanged stays the original too.

A copy and its original lead to the same parts only until one of those is replaced. A body that
does so is handed that original before anything is concluded, and the last trace checks it all.
"""

import operator
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, nullcontext
from contextvars import ContextVar
from enum import Enum
from typing import Any, NoReturn

from ebbtide import _native
from ebbtide.tracing.array import Array, refuse
from ebbtide.tracing.key_order import KeyOrder
from ebbtide.tracing.moves import Moves
from ebbtide.tracing.nest import (
    Entries,
    changed_keys,
    classes,
    containers,
    entries,
    fill,
    leaves,
    rebuild,
    strays,
)
from ebbtide.tracing.reach import Reach
from ebbtide.tracing.stand_ins import (
    STAND_INS,
    Stale,
    catch_up,
    excuse,
    handed_on,
    has_a_name,
    hide,
    hide_originals,
    hiding_meanwhile,
    lineage,
    link,
)
from ebbtide.tracing.watched import watched

Writes = list[tuple[Any, Entries]]
#: The model's containers that loops have written to, each with what it held before.
OVERWRITTEN: ContextVar[Writes] = ContextVar("overwritten containers")


@contextmanager
def undoing_writes() -> Iterator[Writes]:
    """Takes back what loops write meanwhile, and then lists it."""
    earlier: Writes = []
    undone: Writes = []
    token = OVERWRITTEN.set(earlier)
    try:
        yield undone
    finally:
        OVERWRITTEN.reset(token)
        undone += [(container, entries(container)) for container, _ in earlier]
        for container, held in reversed(earlier):
            fill(container, held)


def write(writes: Writes) -> None:
    for container, held in writes:
        OVERWRITTEN.get().append((container, entries(container)))
        fill(container, held)


def is_remade(leaf: Any) -> bool:
    return not isinstance(leaf, Array)


def ask(test: Callable[[Any], Any], state: Any) -> Any:
    before = [(container, entries(container)) for container in containers(state).values()]
    answer = test(state)
    if any(changed_keys(was, container) for container, was in before):
        refuse("a loop's test may not change the state. Make the change in the body")
    return answer


def _stays(path: Any, returned: Any, *givens: Any) -> bool:
    return any(returned.get(path) is given[path] for given in givens)


def _refuse_other_name() -> NoReturn:
    refuse(
        "this loop's body changes a part of its state in place, by "
        "another name, and returns something else in its stead. Return the very "
        "list, dict or dataclass that it changed, or leave it unchanged"
    )


def _refuse_growth(starts: Sequence[Any], results: Sequence[Any]) -> None:
    """To spread the number would change what the first turn makes of it, such as its sum."""
    for start, result in zip(starts, results, strict=False):
        if isinstance(start, int | float) and isinstance(result, Array) and result.shape:
            refuse(
                f"a loop's state must keep its shapes, but the number {start} becomes an array. "
                f"Start from `eb.full({result.shape}, {start})`"
            )


class LoopState:
    """The state that a loop starts from, and what its body does to it."""

    def __init__(self, start: Any, *functions: Any) -> None:
        STAND_INS.get().have_parted()  # The change may be taken back after the loop.
        for container in containers(start).values():
            catch_up(container)
        #: What a function that is handed the state can reach through it, besides its leaves.
        self.surroundings = (*classes(start), *strays(start).values())
        self.start, self._functions = start, (*functions, *self.surroundings)
        self._originals, self.order = containers(start), KeyOrder(start)
        self._leaves = leaves(start)
        #: The originals that every turn changes and hands on.
        self._followed: list[Any] = []
        #: Those that it hands on as they were.
        self._kept: list[Any] = []
        #: Those that it changes and leaves behind, with arrays whose later use is refused.
        self._spoiled: Writes = []
        #: The places of all that it hands on as they were, with those that the loop must copy.
        self._same: set[Any] = set()
        #: By the id of an original, the keys that the body changes.
        self._changed: dict[int, set[Any]] = {}
        #: Containers in the body's reach whose copies have changed, with what hides their values.
        self._stale: dict[int, tuple[Any, Entries]] = {}
        #: Where the last call of the body put the state's containers.
        self._moves = Moves({}, {}, {})
        #: What that call hid.
        self._hidden: list[tuple[Any, Any, Stale]] = []
        #: The ids of the originals that the body has changed by another name.
        self._reached: set[int] = set()
        #: For each leaf, whether the body hands it on untouched.
        self._is_passed: list[bool] = []
        #: The places of the enums that it hands on. Code tests them with `is`, so they stay plain.
        self._enums: list[int] = []
        #: The originals within the body's reach in which it replaces a part, and any that the
        #: last call has added to them.
        self._rearranged: list[Any] = []
        self._newly_rearranged: list[Any] = []
        self._hands_originals = False

    @contextmanager
    def handed(self, flat: Sequence[Any]) -> Iterator[Any]:
        """The state around these leaves, for one call."""
        flat = self._with_enums(flat)
        originals = self._followed if self._hands_originals else self._rearranged
        kept = self._kept if self._hands_originals else []
        earlier = [(x, entries(x)) for x in originals]
        at_start = {id(x): entries(x) for x in self._originals.values()}
        older = len(notes := OVERWRITTEN.get())
        try:
            state = rebuild(self.start, flat, originals, kept)
            with hiding_meanwhile():
                if self._hands_originals:
                    for original, held in [*earlier]:
                        earlier += excuse(original, held, self._changed[id(original)])
                    self._hide_other_names()
                yield self.order.arrange(state)
        finally:
            for original, held in earlier:
                fill(original, held)
            # What an inner loop overwrote in the state was from the middle of a turn.
            notes[older:] = [(x, at_start.get(id(x), held)) for x, held in notes[older:]]

    def _hide_other_names(self) -> None:
        """Hides the values that an earlier turn would have changed."""
        for original in self._originals.values():
            hide_originals(original, self._changed.get(id(original), ()))
        for original, hidden in self._stale.values():
            for key, value in entries(original).items():
                if key in hidden and not isinstance(value, Stale):
                    hide(original, key, hidden[key])

    def _with_enums(self, flat: Sequence[Any]) -> list[Any]:
        return [self._leaves[i] if i in self._enums else leaf for i, leaf in enumerate(flat)]

    def look(self, flat: Sequence[Any], test: Callable[[Any], Any]) -> list[Any]:
        """What a loop's test says, and the state's leaves, whose requests it may have completed."""
        with self.handed(flat) as state, hiding_meanwhile():
            held = leaves(state)
            return [ask(test, state), *held]

    def advance(
        self, flat: Sequence[Any], body: Callable[[Any], Any], finish: Callable[[Any], list[Any]]
    ) -> list[Any]:
        """What `finish` makes of the next state."""
        older = len(STAND_INS.get().all)

        def call(state: Any) -> tuple[dict[Any, Any], list[Any]]:
            handed = containers(state)
            with hiding_meanwhile() as self._hidden:
                result = finish(new := body(state))
            self.order.note(new)
            _refuse_growth(self._leaves, result)
            self._is_passed = [*map(operator.is_, self._with_enums(flat), result)]
            returned = containers(new)
            self._moves = Moves(self._originals, handed, returned)
            return returned, result

        is_trial = self._rearranged and not self._hands_originals
        with self.handed(flat) as state, undoing_writes() if is_trial else nullcontext():
            copies = containers(state)
            given = {path: entries(copy) for path, copy in copies.items()}
            held = {
                path: entries(x) for path, x in self._originals.items() if x is not copies[path]
            }
            returned, result = call(state)
            by_name = {path: changed_keys(held[path], self._originals[path]) for path in held}
            self._reached = {id(self._originals[path]) for path in by_name if by_name[path]}
            changes = {
                path: changed_keys(given[path], copy)
                | by_name.get(path, set())
                | {key for container, key, _ in self._hidden if container is copy}
                for path, copy in copies.items()
            }
            for path in filter(by_name.get, by_name):
                fill(self._originals[path], held[path])
            if self._hands_originals:
                self._confirm(changes, copies, returned)
            elif self._find_rearranged(changes, held):
                return result
            else:
                self._sort(changes, copies, returned, lambda: rebuild(self.start, flat))
            self._check_stand_ins(older)
            return result

    def _find_rearranged(self, changes: Any, held: Any) -> bool:
        """Looks among the originals that the body was not handed, which `held` these."""
        found = [
            self._originals[path]
            for path, parts in held.items()
            if any(containers(parts.get(key)) for key in changes[path])
        ]
        reach = self._reach() if found else ()
        self._newly_rearranged = [x for x in found if x in reach]
        return bool(self._newly_rearranged)

    def _confirm(self, changes: Any, copies: Any, returned: Any) -> None:
        """Refuses a body that treats the originals otherwise than it treated their copies."""
        if self._reached:
            _refuse_other_name()
        followed = {*map(id, self._followed)}
        for path, original in self._originals.items():
            must_stay = path in self._same or id(original) in followed
            if (changes[path] and id(original) not in self._changed) or (
                must_stay and not _stays(path, returned, copies, self._originals)
            ):
                refuse(
                    "this loop's body moves the parts of its state by two names, and Ebbtide "
                    "cannot follow that. Use only the state that the body is handed"
                )

    def _reach(self) -> Reach:
        return Reach({f"<{i}>": function for i, function in enumerate(self._functions)})

    def _check_stand_ins(self, older: int) -> None:
        """Looks for a change in one turn that the next would miss. The first so many are `older`
        than this call of the body."""
        changed = [
            (at < older, maker, original, keys)
            for at, (maker, copy, original, held, *_) in enumerate(STAND_INS.get().all)
            if (keys := changed_keys(held, copy) | self._changed.get(id(copy), set()))
        ]
        if not changed:
            return
        reach, own = self._reach(), {*map(id, self._originals.values())}
        for is_older, maker, original, keys in changed:
            stale = Stale.of_copy(maker, original)
            if not is_older and any(x in reach for x in lineage(original, as_far_as=own)):
                stale.refuse()
            if is_older and id(original) not in own and original in reach:
                self._stale[id(original)] = original, dict.fromkeys(keys, stale)

    def _sort(self, changes: Any, copies: Any, returned: Any, spare: Callable[[], Any]) -> None:
        """`spare` makes another copy of the state that the body was handed."""

        def stays(path: Any) -> bool:
            return _stays(path, returned, copies, self._originals)

        changed = [path for path in changes if changes[path]]
        if changed and not self._moves.shared().isdisjoint(changed):
            refuse(
                "this loop's body changes a list, dict or dataclass that the state holds "
                "twice. Give each place a copy of its own"
            )
        self._followed = [self._originals[path] for path in changed if stays(path)]
        # What moves to another place in the state may be changed there in a later turn.
        sooner_or_later: dict[Any, set[Any]] = {}
        for place in changed:
            for path in self._moves.leading_to(place):
                sooner_or_later.setdefault(path, set()).update(changes[place])
        self._changed = {id(self._originals[path]): keys for path, keys in sooner_or_later.items()}
        self._same = {path for path in changes if stays(path) and not changes[path]}
        # The loop completes requests, and traces plain values, so it remakes their containers.
        others = {
            id(original)
            for path, original in self._originals.items()
            if path not in self._same or any(map(is_remade, leaves(original)))
        }
        self._kept = [x for x in self._originals.values() if id(x) not in others]
        lost = {path: keys for path, keys in sooner_or_later.items() if not stays(path)}
        given = {path: entries(x) for path, x in containers(spare()).items()} if lost else {}
        self._spoiled = [
            (self._originals[path], {key: given[path][key] for key in keys & given[path].keys()})
            for path, keys in lost.items()
        ]

    def _find_enums(self, body: Callable[[], list[Any]]) -> None:
        def attempt() -> bool:
            body()
            return False

        tried: list[int] = []
        self._enums = [i for i, leaf in enumerate(self._leaves) if isinstance(leaf, Enum)]
        while self._enums and self._enums != tried:
            _native.tentatively(attempt)
            tried, self._enums = self._enums, [i for i in self._enums if self._is_passed[i]]

    def trace(self, body: Callable[[], list[Any]]) -> list[Any]:
        """Traces a body, which calls `advance`, in the way that its changes need."""
        if not self._hands_originals:
            self._find_enums(body)
        if self._hands_originals or not (self._originals or STAND_INS.get().all):
            return body()
        result: list[Any] = []

        def with_copies() -> bool:
            result[:] = body()
            if self._newly_rearranged:
                return False
            must_repeat = bool(self._rearranged)
            if not (self._followed or self._spoiled or self._kept or self._stale or must_repeat):
                return True
            reach = self._reach()
            is_named = has_a_name(reach.__contains__)
            for original, spoiled in self._spoiled:
                if is_named(original):
                    stale = Stale.of_copy("this loop", original)
                    self._stale[id(original)] = original, dict.fromkeys(spoiled, stale)
            if any(id(original) in self._reached for original, _ in self._spoiled):
                _refuse_other_name()
            for path, original in self._originals.items():
                outsiders = self._moves.others[path]
                if id(original) in self._changed and any(x in reach for x in outsiders):
                    refuse(
                        "this loop's body returns a list, dict or dataclass from outside, which "
                        "the next turn would change in place. Return a copy of it"
                    )
            self._hands_originals = any(map(is_named, [*self._followed, *self._kept]))
            self._hands_originals |= bool(self._stale) or must_repeat
            return not self._hands_originals

        while not _native.tentatively(with_copies):
            if self._hands_originals:
                self._find_enums(body)  # One may be changed by another name.
                return body()
            self._rearranged += self._newly_rearranged
        return result

    def end(self, flat: Sequence[Any], turns: range, *, renews: bool = False) -> Any:
        """The last state, after one of these numbers of `turns`. A loop that `renews` halos changes
        even what its body has kept."""
        if renews:
            self._followed, self._kept = self._followed + self._kept, []
        flat = [
            handed_on(after, before) if is_passed else after
            for before, after, is_passed in zip(self._leaves, flat, self._is_passed, strict=True)
        ]
        reach = self._reach() if any(self._moves.others.values()) else ()
        sources = self._moves.sources(turns, reach.__contains__)
        copied = {id(self._originals[path]) for path in sources if path in self._originals}

        def adopt(copy: Any, original: Any) -> Any:
            return watched(copy, original) if id(original) in copied else copy

        write([(original, entries(original)) for original in self._followed])
        last = rebuild(self.start, flat, self._followed, self._kept, adopt)
        self.order.end(last, has_turned=None if turns[0] == 0 < turns[-1] else turns[0] > 0)
        write([(original, entries(original) | spoiled) for original, spoiled in self._spoiled])
        for original in self._originals.values():
            hide_originals(original, self._changed.get(id(original), ()))
        followed = {*map(id, self._followed)}
        for container, key, stale in self._hidden:
            if id(container) not in followed:
                hide(container, key, stale)
        apart = self._moves.apart(reach.__contains__) if len(sources) > 1 else ()
        link("a loop", last, sources, sure=self._same, apart=apart)
        return last
