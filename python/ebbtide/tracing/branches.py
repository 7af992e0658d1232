"""Gives what the branches of a `when` do to lists, dicts and dataclasses the meaning that it has
in a plain `if`. Each branch starts from them as they were."""

from collections.abc import Callable, Sequence
from typing import Any

from ebbtide.tracing.in_place import Writes, is_remade, undoing_writes, write
from ebbtide.tracing.nest import (
    changed_keys,
    containers,
    entries,
    fill,
    is_container,
    leaves,
    rebuild,
)
from ebbtide.tracing.open_orders import OPEN_ORDERS, next_place, orders_of, reorder
from ebbtide.tracing.reach import Reach
from ebbtide.tracing.request import Completions
from ebbtide.tracing.side_effects import call_branch
from ebbtide.tracing.stand_ins import (
    Stale,
    handed_on,
    hide,
    hiding_meanwhile,
    lineage,
    stand_ins,
    with_other_names,
)
from ebbtide.tracing.watched import watched


class Branches:
    def __init__(self) -> None:
        self.completions = Completions()
        self._returned: list[Any] = []
        #: A copy of each result, from the end of its branch.
        self.held: list[Any] = []
        #: The containers from outside that a branch has changed, as it left them.
        self._written: Writes = []
        #: What each could reach before it was called.
        self._reaches: list[Reach] = []
        self._hidden: list[tuple[Any, Any, Stale]] = []

    def trace(self, branch: Callable[[], Any]) -> Any:
        before: Writes = []
        self._place = next_place()

        def look(reach: Reach) -> None:
            self._reaches.append(reach)
            before.extend((x, entries(x)) for x in reach.holders() if is_container(x))

        def call() -> None:
            completing = self.completions.branch(len(self.held))
            with completing, undoing_writes() as undone, hiding_meanwhile() as hidden:
                self._returned.append(result := branch())
                self.held.append(rebuild(result, leaves(result)))
            self._written += undone
            self._hidden += hidden

        call_branch("this branch", call, branch, look)
        for container, held in before:
            if changed_keys(held, container):
                self._written.append((container, entries(container)))
                fill(container, held)
        return self.held[-1]

    def end(self, flat: Sequence[Any]) -> Any:
        """The result around these leaves."""
        # What a branch wrote exists only in that branch, so a later use of it is refused.
        changes = [
            (x, {key: held[key] for key in changed_keys(held, x) & held.keys()})
            for x, held in self._written
        ]
        for container, held in changes:
            write([(container, entries(container) | held)])
        for place in self._hidden:
            hide(*place)
        ends = zip(*map(leaves, self.held), flat, strict=True)
        flat = [handed_on(leaf, a, b) for a, b, leaf in ends]
        same = self._passed_through()
        written = {id(x) for x, _ in self._written}
        changed = [x for x in same if id(x) in written]
        kept = [x for x in same if id(x) not in written]
        like = self._returned[0] if same else self.held[0]
        older: set[Any] = set()
        for nest, reach in zip(self._returned, self._reaches, strict=True):
            sources = {path: lineage(x) for path, x in containers(nest).items()}
            older.update(with_other_names(sources, reach.__contains__))
        named = {id(x) for path, x in containers(like).items() if path in older}
        result = rebuild(
            like, flat, changed, kept, lambda copy, x: watched(copy, x) if id(x) in named else copy
        )
        if orders := orders_of(self.held[0]):
            cause = "these branches give a dict's keys in different orders"
            other = orders_of(self.held[1])
            if OPEN_ORDERS.get().choose(self._place, orders, other, cause) != orders:
                reorder(result, other)
        return stand_ins("`when`", result, *self._returned, is_sure=True, among=older)

    def _passed_through(self) -> list[Any]:
        """The containers that both branches return, in the same places."""
        first, second = map(containers, self._returned)
        held, written = [*map(containers, self.held)], {id(x) for x, _ in self._written}

        def is_seen(path: Any, x: Any) -> bool:
            """Whether its own arrays are the same after both, or are known to have been written."""
            ends = ([*map(id, leaves(_without_parts(each.get(path))))] for each in held)
            return id(x) in written or next(ends) == next(ends)

        lost = {
            id(x)
            for path, x in first.items()
            if second.get(path) is not x
            or not is_seen(path, x)
            or any(is_remade(leaf) for each in held for leaf in leaves(each.get(path)))
        }
        return [x for x in first.values() if lost.isdisjoint(map(id, containers(x).values()))]


def _without_parts(container: Any) -> list[Any]:
    return [x for x in entries(container).values() if not is_container(x)]
