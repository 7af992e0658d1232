"""A `while_loop` that takes no turn gives back its very start, so its result may be a second name
for that. Where a model is refused only for this reason, the job checks that there is a turn."""

from collections.abc import Callable
from contextlib import suppress
from contextvars import ContextVar
from typing import Any

from ebbtide.errors import TraceError

NO_TURN = (
    "this `while_loop` took no turn, so its result is the very list, dict or dataclass that it "
    "started from, and a change in place would reach both. Start it from a copy"
)


class Solvers:
    """The `while_loop`s of one trace that carry containers, known by the code of their bodies."""

    def __init__(self, may_idle: Callable[[Any], bool]) -> None:
        self._may_idle = may_idle
        self.seen: dict[Any, None] = {}

    def must_turn(self, body: Any) -> bool:
        self.seen[code := getattr(body, "__code__", None)] = None
        return not self._may_idle(code)


SOLVERS: ContextVar[Solvers] = ContextVar("the loops that may take no turn")


def with_fewest_checks(trace: Callable[[Solvers], Any]) -> Any:
    """The program in which only those loops must turn without which `trace` refuses the model."""
    try:
        return trace(solvers := Solvers(lambda _: True))
    except TraceError:
        if not solvers.seen:
            raise
    program, idle = trace(solvers := Solvers(lambda _: False)), set[Any]()
    for code in solvers.seen:
        if len(more := idle | {code}) < len(solvers.seen):
            with suppress(TraceError):
                program, idle = trace(Solvers(more.__contains__)), more
    return program
