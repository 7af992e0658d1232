"""Loops, branches, custom derivatives, and what a model gives back.

Each body is traced once, whatever the number of times that it will run. So all that changes must
be in the state, which is any nest of tuples, lists, dicts and dataclasses around arrays and
requests.
"""

import math
import operator
from collections.abc import Callable
from functools import partial, wraps
from typing import Any, TypeVar

import numpy as np

from ebbtide import _native
from ebbtide.tracing.array import Array, as_shape, asarray, refuse
from ebbtide.tracing.nest import leaves, outline, rebuild
from ebbtide.tracing.side_effects import call_body

State = TypeVar("State")


def time_loop(
    step: Callable[[State, Array], State],
    state: State,
    steps: int,
    *,
    until: Callable[[State], Any] | None = None,
) -> State:
    """Takes `steps` time steps, and returns the last state. `step(state, n)` gives the next state,
    with `n` counting from 0.

    The loop ends early after a step whose new state satisfies `until`. All ranks must run the same
    time loops, and agree on `until`.
    """

    def body(flat: Any, n: Array) -> Any:
        new = call_body(step, rebuild(state, flat), n)
        return _like(state, new, "a step"), False if until is None else until(new)

    return rebuild(state, _native.time_loop(_count(steps, "steps"), leaves(state), body))


def while_loop(
    go_on: Callable[[State], Any], body: Callable[[State], State], state: State, *, most: int
) -> State:
    """Repeats `state = body(state)` within a step while `go_on(state)` holds.

    Going on after `most` turns fails the job.
    """
    return _repeat(lambda now, _: go_on(now), lambda now, _: call_body(body, now), state, most)


def for_loop(body: Callable[[State, Array], State], state: State, turns: int) -> State:
    """Repeats `state = body(state, turn)` within a step, as a faster component sub-cycles.

    A Python `for` does the same, but traces and compiles the body once for each turn.
    """
    return _repeat(lambda _, turn: turn < turns, partial(call_body, body), state, turns)


def _repeat(go_on: Any, body: Any, state: State, most: int) -> State:
    flat = _native.while_loop(
        _count(most, "turns"),
        leaves(state),
        lambda flat, turn: go_on(rebuild(state, flat), turn),
        lambda flat, turn: _like(state, body(rebuild(state, flat), turn), "a loop's body"),
    )
    return rebuild(state, flat)


def when(
    condition: Any, then: Callable[[], Any], otherwise: Callable[[], Any] = lambda: None
) -> Any:
    """Runs `then()` if one traced boolean holds, and else `otherwise()`. Returns what it returns.

    A branch may communicate, record and add to the misfit.
    """
    first = None

    def trace_then() -> Any:
        nonlocal first
        first = then()
        return leaves(first)

    flat = _native.when(condition, trace_then, lambda: _like(first, otherwise(), "`otherwise`"))
    return rebuild(first, flat)


def stop_gradient(state: State) -> State:
    """The same values, through which no derivative flows."""
    return rebuild(state, [_native.unary("stop_gradient", leaf) for leaf in leaves(state)])


def custom_gradient(reverse: Callable[..., Any]) -> Callable[[Callable[..., Any]], Any]:
    """Gives the function below a derivative of your own, to damp or drop a term in reverse.

    `reverse(arguments, result, cotangent)` gets the function's arguments as a tuple, and returns a
    tuple with a cotangent for each. Values that the function only closes over get no derivative.
    """

    def decorate(function: Callable[..., Any]) -> Any:
        @wraps(function)
        def with_rule(*arguments: Any) -> Any:
            result = None

            def forward(flat: Any) -> Any:
                nonlocal result
                result = function(*rebuild(arguments, flat))
                return leaves(result)

            def back(x: Any, y: Any, cotangent: Any) -> Any:
                given = rebuild(arguments, x), rebuild(result, y), rebuild(result, cotangent)
                return _like(arguments, reverse(*given), "the reverse rule")

            flat = _native.custom(leaves(arguments), forward, back)
            return rebuild(result, flat)

        return with_rule

    return decorate


def add_misfit(x: Any) -> None:
    """Adds every element to the job's misfit, exactly. A value that all ranks hold alike, such as
    one made from a global sum, counts once."""
    _native.add_misfit(x)


def check(condition: Any, message: str) -> None:
    """Fails the job with this message, its step, rank and line, unless every element is true."""
    _native.check(condition, message)


def record(name: str, x: Any, *, shape: Any = None, at: Any = ()) -> None:
    """Writes an output. In a time loop, the output gains a row for each step that writes it.

    With `shape`, the output is a global array, and `x` is the part `at`: a slice or a list of
    indices for each axis. Where ranks overlap, the lowest wins; what none writes is NaN.
    """
    if shape is None:
        return _native.record(name, x)
    shape, picks = as_shape(shape), at if isinstance(at, tuple) else (at,)
    if len(picks) > len(shape):
        refuse(f"`at` has {len(picks)} indices, which is too many for shape {shape}")
    picks += (slice(None),) * (len(shape) - len(picks))
    place = [np.arange(n)[pick].ravel().tolist() for n, pick in zip(shape, picks, strict=True)]
    x, room = asarray(x), tuple(map(len, place))
    if x.size > math.prod(room):
        refuse(
            f"`at` picks {room} elements, too few for shape {x.shape}. It is an index, not an "
            "offset: give a slice or a list for each axis, as in `at=np.s_[first:last, :]`"
        )
    return _native.record_part(name, x, shape, place)


def _like(expected: Any, given: Any, what: str) -> list[Any]:
    if outline(given) != outline(expected):
        refuse(f"{what} must return the structure {outline(expected)}, not {outline(given)}")
    return leaves(given)


def _count(count: Any, what: str) -> int:
    if isinstance(count, float) or operator.index(count) < 0:
        refuse(f"the number of {what} must be an integer, 0 or more, not {count}")
    return operator.index(count)
