"""Communication that has been started, and the ways to complete it."""

import itertools
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from contextvars import ContextVar
from typing import Any

from ebbtide import _native
from ebbtide.tracing.array import Array, refuse

SERIALS = itertools.count()
#: Each request that the branch being traced has tried to complete, as it was before.
TOUCHED: ContextVar[dict["Request", Any] | None] = ContextVar("touched requests", default=None)
#: Requests with a lower serial are from outside the body being traced, which does not carry them.
FIRST_OWN: ContextVar[int] = ContextVar("the first request of this body", default=0)


@contextmanager
def body_of_its_own() -> Iterator[None]:
    token = FIRST_OWN.set(next(SERIALS))
    try:
        yield
    finally:
        FIRST_OWN.reset(token)


class Status:
    """Give one to a receive or a probe, to learn the message's traced envelope."""

    source: Array
    tag: Array
    #: How many elements came. Zeros pad the rest of the array.
    count: Array


def deliver(answer: Any, status: Status | None) -> Array:
    value, envelope = answer
    if status is not None:
        status.source, status.tag, status.count = envelope
    return value


class Request:
    """A send, a receive or a collective under way. A loop's state may carry it."""

    def __init__(self, request: Any) -> None:
        self._request, self._serial = request, next(SERIALS)

    def _become(self, request: Any) -> None:
        if (touched := TOUCHED.get()) is not None:
            touched.setdefault(self, self._request)
        self._request = request

    def wait(self, status: Status | None = None) -> Array:
        """What was received, now or by an earlier call. For a send or a barrier, that is an empty
        array."""
        answer, after = self._request.wait()
        if self._serial >= FIRST_OWN.get():
            self._become(after._request)
        return deliver(answer, status)

    def test(self, status: Status | None = None) -> tuple[Array, Array]:
        """Whether the request is complete, and what this call received, or else zeros.

        The answer is no only if no rank can move until it is given, so it is the same in every run.
        """
        (done, answer), after = self._request.test()
        self._become(after._request)
        return done, deliver(answer, status)


def snapshot(leaf: Any) -> Any:
    """A leaf of a state as it is now. Only a request can change."""
    return Request(leaf._request) if isinstance(leaf, Request) else leaf


class Completions:
    """What the two branches of a `when` do to requests from outside them. Each branch starts from
    the requests as they were, and afterwards they are as the branch that ran left them."""

    def __init__(self) -> None:
        self._left: dict[Request, list[Any]] = {}

    @contextmanager
    def branch(self, side: int) -> Iterator[None]:
        touched: dict[Request, Any] = {}
        start, token = next(SERIALS), TOUCHED.set(touched)
        try:
            yield
        finally:
            TOUCHED.reset(token)
        for request, before in touched.items():
            if request._serial < start:
                self._left.setdefault(request, [before, before])[side] = request._request
                request._request = before

    def pairs(self) -> list[tuple[Any, ...]]:
        return [tuple(pair) for pair in self._left.values()]

    def merge(self, merged: Sequence[Request]) -> None:
        for request, after in zip(self._left, merged, strict=True):
            request._become(after._request)


class Persistent:
    """An envelope to use many times. `start(x)` sends, or `start()` posts a receive."""

    def __init__(self, start: Callable[..., Request]) -> None:
        self.start = start


def waitall(
    requests: Sequence[Request], statuses: Sequence[Status | None] | None = None
) -> list[Array]:
    """What each request received."""
    pairs = zip(requests, statuses or [None] * len(requests), strict=True)
    return [request.wait(status) for request, status in pairs]


def waitany(requests: Sequence[Request], status: Status | None = None) -> tuple[Array, Array]:
    """Completes one open request. Gives its position, or -1 if none was open, and its data."""
    position, answer = _wait_among(requests, only_one=True)
    return position, deliver(answer, status)


def waitsome(
    requests: Sequence[Request], statuses: Sequence[Status | None] | None = None
) -> tuple[Array, list[Array]]:
    """Completes all the open requests that can be, and at least one. Gives a boolean array that
    marks them, and each request's data, which is zeros for the others."""
    completed, answers = _wait_among(requests, only_one=False)
    pairs = zip(answers, statuses or [None] * len(requests), strict=True)
    return completed, [deliver(answer, status) for answer, status in pairs]


def _wait_among(requests: Sequence[Request], *, only_one: bool) -> Any:
    if len(set(requests)) < len(requests):
        refuse("one request is listed twice")
    answer, afterwards = _native.wait_among([request._request for request in requests], only_one)
    for request, after in zip(requests, afterwards, strict=True):
        request._become(after._request)
    return answer
