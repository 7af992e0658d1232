"""Follows a body that returns a dict with its keys in another order than it was given."""

from collections.abc import Callable, Sequence
from typing import Any

from ebbtide import _native
from ebbtide.tracing.array import refuse
from ebbtide.tracing.open_orders import OPEN_ORDERS, next_place, orders_of, reorder
from ebbtide.tracing.request import Completions, snapshot

Trace = Callable[[Sequence[Any]], list[Any]]


class KeyOrder:
    """The order of a state's dicts in a loop's first turn, and in all the others."""

    def __init__(self, start: Any) -> None:
        self._first = self._later = orders_of(start)
        self._is_later, self._place = False, next_place()

    def arrange(self, state: Any) -> Any:
        if self._is_later:
            reorder(state, self._later)
        return state

    def end(self, last: Any, *, has_turned: bool | None) -> None:
        """With `None`, only the job knows whether the loop has turned."""
        orders = self._later if has_turned else self._first
        if has_turned is None and orders:
            cause = "this loop may take no turn, and its body changes the order of a dict's keys"
            orders = OPEN_ORDERS.get().choose(self._place, self._later, self._first, cause)
        if orders != self._first:
            reorder(last, orders)

    def note(self, new: Any) -> None:
        """Takes the state that the body has returned."""
        if not self._is_later:
            self._later = orders_of(new)
        elif orders_of(new) != self._later:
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
        gists: list[int] = []

        def later(others: Sequence[Any]) -> list[Any]:
            self._is_later = True
            try:
                return trace(others)
            finally:
                self._is_later = False

        def is_alike(trace: Trace) -> bool:
            result[:] = trace(given)
            gists.append(_native.gist(result))
            return gists[:-1] == gists[-1:]

        _native.tentatively(lambda: is_alike(later))
        if _native.tentatively(lambda: is_alike(trace)):
            return result
        if not may_branch:
            refuse(
                "what this step computes depends on the order of a dict's keys, and it returns "
                "them in another order. Start the loop with the order that the step returns"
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
