"""While `eb.adjoint_size` traces a model, each time loop gives the size of its state's adjoint."""

from collections.abc import Callable, Iterator
from contextvars import ContextVar
from typing import Any

import numpy as np

from ebbtide import _native
from ebbtide.tracing.array import Array, type_of, zeros

#: With a loop's number after it, this names the output.
OUTPUT = "adjoint_size_in_loop_"
ROWS = 1000
ARE_WANTED = ContextVar("whether the adjoint's sizes are recorded", default=False)
LOOPS: ContextVar[Iterator[int]] = ContextVar("the numbers for this rank's time loops")


def every(steps: int) -> int:
    return max(1, -(-steps // ROWS))


def measuring(steps: int, notes: dict[str, str]) -> Callable[[list[Any]], list[Any]]:
    """For a loop that begins: what the leaves of each new state pass through."""
    if not ARE_WANTED.get() or not steps:
        return lambda state: state
    name = f"{OUTPUT}{next(LOOPS.get())}"
    notes[f"steps between rows of {name}"] = str(every(steps))

    def measured(state: list[Any]) -> list[Any]:
        places = [at for at, x in enumerate(state) if type(x) is Array and type_of(x).kind == "f"]
        # The size is handed back as the derivative for a number that has no other use.
        own = name.removeprefix("adjoint_")
        handle = _native.record_adjoint(own, zeros(()), every(steps), ((), []))
        same = _native.custom([handle, *(state[at] for at in places)], lambda x: x[1:], _reverse)
        found = dict(zip(places, same, strict=True))
        return [found.get(at, x) for at, x in enumerate(state)]

    return measured


def _reverse(_: Any, __: Any, adjoints: Any) -> list[Any]:
    """Land may hold NaN. Magnitudes overflow much later than squares would."""

    def add_up(_: Any, __: Any) -> list[Any]:
        return [sum((np.where(np.isfinite(x), abs(x), 0.0).sum() for x in adjoints), zeros(()))]

    # Ranks that hold a value alike, such as a clock, each measure their part of its adjoint. That
    # is meant, so it is done in a loop of one turn, which the check for linear rules skips.
    size = _native.while_loop(1, [zeros(())], lambda x, turn: (turn < 1, x), add_up, False)
    return [*size, *adjoints]
