"""Communication that has been started, and the ways to complete it."""

from collections.abc import Callable, Sequence
from typing import Any

from ebbtide import _native
from ebbtide.tracing.array import Array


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
        self._request = request

    def wait(self, status: Status | None = None) -> Array:
        """What was received. For a send or a barrier, that is an empty array."""
        return deliver(self._request.wait(), status)

    def test(self, status: Status | None = None) -> tuple[Array, Array]:
        """Whether the request is complete, and what this call received, or else zeros.

        The answer is no only if no rank can move until it is given, so it is the same in every run.
        """
        done, answer = self._request.test()
        return done, deliver(answer, status)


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
    position, answer = _native.wait_among([request._request for request in requests], True)
    return position, deliver(answer, status)


def waitsome(
    requests: Sequence[Request], statuses: Sequence[Status | None] | None = None
) -> tuple[Array, list[Array]]:
    """Completes all the open requests that can be, and at least one. Gives a boolean array that
    marks them, and each request's data, which is zeros for the others."""
    completed, answers = _native.wait_among([request._request for request in requests], False)
    pairs = zip(answers, statuses or [None] * len(requests), strict=True)
    return completed, [deliver(answer, status) for answer, status in pairs]
