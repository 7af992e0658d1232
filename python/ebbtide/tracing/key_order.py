"""Follows a body that returns a dict with its keys in another order than it was given."""

from collections.abc import Callable, Sequence
from typing import Any

from ebbtide import _native
from ebbtide.errors import TraceError
from ebbtide.tracing.array import refuse
from ebbtide.tracing.nest import containers, entries, fill
from ebbtide.tracing.request import Completions, snapshot

Trace = Callable[[Sequence[Any]], list[Any]]


def _orders(nest: Any) -> dict[Any, list[Any]]:
    found = containers(nest).items()
    return {path: [*x] for path, x in found if isinstance(x, dict) and len(x) > 1}


class KeyOrder:
    """The order of a state's dicts in a loop's first turn, and in all the others."""

    def __init__(self, start: Any) -> None:
        self._first = self._later = _orders(start)
        self._is_later = False

    def arrange(self, state: Any, *, is_later: bool = False) -> Any:
        if (is_later or self._is_later) and self._later != self._first:
            for path, x in containers(state).items():
                if path in self._later:
                    fill(x, {key: entries(x)[key] for key in self._later[path]})
        return state

    def note(self, new: Any) -> None:
        """Takes the state that the body has returned."""
        if not self._is_later:
            self._later = _orders(new)
        elif _orders(new) != self._later:
            refuse(
                "this loop's body changes the order of a dict's keys in every turn, but it is "
                "traced only once. Return them in one order"
            )

    def learn(self, trace: Callable[[], list[Any]]) -> list[Any]:
        """Traces what calls the body, and traces it again if that shows another order."""
        result: list[Any] = []

        def keeps_order() -> bool:
            result.extend(trace())
            return self._later == self._first

        is_known = not self._first or self._later != self._first
        return result if not is_known and _native.tentatively(keeps_order) else trace()

    def follow(self, trace: Trace, given: Sequence[Any], *, may_branch: bool = True) -> list[Any]:
        """Traces a function of the state's leaves and the turn. If the order matters to it, the
        first turn gets a branch of its own."""
        if self._later == self._first:
            return trace(given)
        result: list[Any] = []

        def later(others: Sequence[Any]) -> list[Any]:
            self._is_later = True
            try:
                return trace(others)
            finally:
                self._is_later = False

        def is_alike() -> bool:
            try:
                result.extend(
                    _native.same_each_time("", given, lambda: (trace(given), True), later)
                )
            except TraceError:
                return False
            return True

        if _native.tentatively(is_alike):
            return result
        if not may_branch:
            refuse(
                "this step goes through a dict in order, and returns its keys in another order. "
                "Start the loop with the order that the step returns"
            )
        completions, turn = Completions(), given[-1]

        def branch(side: int, trace: Trace) -> list[Any]:
            with completions.branch(side):
                return [snapshot(leaf) for leaf in trace(given)]

        flat, requests = _native.when(
            turn == 0, lambda: branch(0, trace), lambda: (branch(1, later), completions.pairs())
        )
        completions.merge(requests)
        return list(flat)
