"""Dicts whose order of keys only the job knows, since a branch or a count of turns decides it.

A trace has to give such a dict one order. So the model is traced again with each of the others, and
must do the same work every time.
"""

from collections import defaultdict
from collections.abc import Callable, Collection, Iterator
from contextlib import contextmanager
from contextvars import ContextVar
from dataclasses import dataclass
from typing import Any

from ebbtide import _native
from ebbtide.errors import TraceError
from ebbtide.tracing.nest import containers, entries, fill

#: The keys of a nest's dicts, by their paths.
Orders = dict[Any, list[Any]]
#: Names a call of `when`, or a loop, alike in every trace of one rank.
Place = tuple[Any, ...]


def orders_of(nest: Any) -> Orders:
    found = containers(nest).items()
    return {path: [*x] for path, x in found if isinstance(x, dict) and len(x) > 1}


def reorder(nest: Any, orders: Orders) -> None:
    for path, x in containers(nest).items():
        if path in orders and [*x] != orders[path]:
            fill(x, {key: entries(x)[key] for key in orders[path]})


@dataclass
class _Call:
    """One call of the model, or of a body or a branch, with how many places it has passed."""

    place: Place
    count: int = 0


CALL: ContextVar[_Call] = ContextVar("the innermost call of the model's code")


def next_place() -> Place:
    CALL.get().count += 1
    return *CALL.get().place, CALL.get().count


@contextmanager
def within_place(role: str) -> Iterator[None]:
    """A body is called many times, and each call numbers its places afresh."""
    token = CALL.set(_Call((*CALL.get().place, CALL.get().count, role)))
    try:
        yield
    finally:
        CALL.reset(token)


class OpenOrders:
    """The choices of one trace. A later one knows the `first`, and departs from it at `places`."""

    def __init__(self, first: "OpenOrders | None" = None, places: Collection[Place] = ()) -> None:
        self._first, self._places, self._rank = first, places, (0, 0)
        #: For each rank and place, the orders that were passed over.
        self._others: dict[Any, list[Orders]] = defaultdict(list)
        #: Each place that has had two orders, with the refusal to make if they matter.
        self._refusals: dict[Place, TraceError] = {}
        self._gists: dict[tuple[int, int], int] = {}
        self._open_ranks: set[tuple[int, int]] = first._open_ranks if first else set()

    @contextmanager
    def rank(self, rank: int, size: int) -> Iterator[None]:
        self._rank = rank, size
        CALL.set(_Call(()))
        OPEN_ORDERS.set(self)
        yield
        if self._rank in self._open_ranks:
            self._gists[self._rank] = _native.gist([])

    def noted(self) -> object:
        return {**self._gists}

    def choose(self, place: Place, usual: Orders, other: Orders, cause: str) -> Orders:
        """An order that the first trace never had at a place stems from a departure, and is taken
        so that it gets as far as it can."""
        if self._first:
            is_new = other not in self._first._others[self._rank, place]
            return other if is_new or (place in self._places and other != usual) else usual
        self._others[self._rank, place].append(other)
        if usual != other:
            self._open_ranks.add(self._rank)
            self._refusals[place] = _native.trace_error(
                f"{cause}, and the model then goes through it in order. Which order that is, only "
                "the job knows. Write the keys in one order, or read the dict by its keys"
            ).withdrawn()
        return usual

    def check(self, trace: Callable[["OpenOrders"], Any]) -> None:
        """Traces with the other order at each place, and then at all of them."""
        places = [*self._refusals]
        for departures in [[place] for place in places] + [places] * (len(places) > 1):
            refusal = self._refusals[departures[0]]
            try:
                trace(other := OpenOrders(self, departures))
            except Exception as error:
                raise refusal from error
            if other._gists != self._gists:
                raise refusal


OPEN_ORDERS: ContextVar[OpenOrders] = ContextVar("the orders of dicts that the job decides")
