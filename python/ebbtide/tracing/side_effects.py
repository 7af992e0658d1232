"""Refuses a loop's body, or a branch, that changes Python's own state.

Each is called while tracing, so such a change would not follow the steps or the condition. A branch
may change nothing. A body may fill a cache, if a second call then gives the same trace and changes
nothing more: by induction, so would every later call.
"""

import random
from collections.abc import Callable, Mapping, Sequence
from typing import Any, NoReturn

import numpy as np

from ebbtide import _native
from ebbtide.tracing.array import refuse
from ebbtide.tracing.contents import OWN_PACKAGES, package_of
from ebbtide.tracing.open_orders import within_place
from ebbtide.tracing.reach import Change, Kind, Reach
from ebbtide.tracing.request import body_of_its_own

# A library that is left unread may draw from these.
GENERATORS = {"random.random": random.random, "np.random.rand": np.random.rand}
ONCE = "but it is called only once, while tracing, so every turn would get the same numbers"


def call_for_all_turns(
    role: str,
    call: Callable[[Sequence[Any]], list[Any]],
    given: Sequence[Any],
    *functions: Any,
    is_sure: bool,
) -> list[Any]:
    """Makes a call of the model's `functions`, which stands for all the turns of a loop. Unless the
    loop `is_sure` to take a turn, its body is also a branch. `call` takes the values that are
    `given` anew in each turn."""
    changes: list[Change] = []
    second_start = None

    def first() -> tuple[list[Any], bool]:
        nonlocal second_start
        result, change = _watch(role, lambda: call(given), functions)
        second_start = _native.Moment()
        if change and not is_sure:
            changes.append(change)
        return result, change is not None

    def repeated(others: Sequence[Any]) -> list[Any]:
        try:
            return call(others)
        except Exception as error:
            refuse(
                f"this loop's body fails when it is called again, with {error!r}. It is traced "
                "only once, so carry all that changes in the loop's state"
            )

    def again(others: Sequence[Any]) -> list[Any]:
        result, change = _watch(role, lambda: repeated(others), functions, GENERATORS, second_start)
        if change:
            _refuse_body(change)
        return result

    name = " ".join(getattr(function, "__qualname__", "") for function in functions)
    with body_of_its_own():
        result = _native.same_each_time(f"{role} {name}", given, first, again)
    for change in changes:
        _refuse_branch("this loop may take no turn, so like a branch its body", change)
    return result


def call_branch(
    what: str, call: Callable[[], Any], function: Any, first: Callable[[Reach], None] | None = None
) -> Any:
    """Makes a call of the model's `function`, which the job may or may not make. `first` is shown
    what that can reach."""
    result, change = _watch(what, call, [function], first=first)
    if change:
        _refuse_branch(what, change)
    return result


def _watch(
    role: str,
    call: Callable[[], Any],
    functions: Any,
    also: Mapping[str, Any] = {},
    start: Any = None,
    first: Callable[[Reach], None] | None = None,
) -> tuple[Any, Change | None]:
    roots = {f"<{i}>": function for i, function in enumerate(functions)} | dict(also)
    OWN_PACKAGES.get().update(map(package_of, functions))
    before, start = Reach(roots), start or _native.Moment()
    if before.opaque:
        name, value = before.opaque
        refuse(
            f"this loop's body or branch can reach `{name}`, and Ebbtide cannot see whether a "
            f"`{type(value).__name__}` changes. Take what you need from it beforehand, and keep it "
            "out of the function's reach"
        )
    if first:
        first(before)
    with within_place(role):
        result = call()
    return result, before.change(roots, start)


def _refuse_body(change: Change) -> NoReturn:
    if change.kind is Kind.RANDOM:
        refuse(
            f"this loop's body draws from `{change.name}`, {ONCE}. Draw them all before the loop, "
            "and look them up: `eb.asarray(noise)[n]`"
        )
    if change.kind is Kind.REQUEST:
        refuse(f"this loop's body may complete `{change.name}`, so carry that in the loop's state")
    refuse(
        f"this loop's body changes `{change.name}`, {ONCE}. Carry it in the loop's state, or "
        "compute it from the step's number. To keep a history, use `eb.record`"
    )


def _refuse_branch(what: str, change: Change) -> NoReturn:
    refuse(
        f"{what} changes `{change.name}`, but it is called while tracing, whether or not the job "
        "will run it. Make the change beforehand, or return the new value"
    )
