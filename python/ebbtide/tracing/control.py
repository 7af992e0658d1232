"""Loops, branches, custom derivatives, and what a model gives back.

Each body is traced once, whatever the number of times that it will run. So all that changes must
be in the state, which is any nest of tuples, lists, dicts and dataclasses around arrays and
requests.
"""

import json
import math
import operator
from collections.abc import Callable, Sequence
from contextvars import ContextVar
from enum import Enum
from functools import wraps
from typing import Any, Literal, TypeVar

import numpy as np

from ebbtide import _native
from ebbtide.tracing.array import Array, as_shape, asarray, refuse
from ebbtide.tracing.branches import Branches
from ebbtide.tracing.comm import Comm
from ebbtide.tracing.in_place import LoopState, ask
from ebbtide.tracing.nest import class_pairs, leaves, outline, rebuild, strays
from ebbtide.tracing.reach import Reach
from ebbtide.tracing.request import body_of_its_own
from ebbtide.tracing.side_effects import call_branch, call_for_all_turns
from ebbtide.tracing.sizes import measuring
from ebbtide.tracing.stand_ins import handed_on, stand_ins
from ebbtide.tracing.watched import watched

State = TypeVar("State")
NOTES: ContextVar[dict[str, str]] = ContextVar("what the model being traced says of itself")
IS_IN_A_STEP = ContextVar("whether a time loop's step is being traced", default=False)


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
    loop = LoopState(state, step, until)

    def body(flat: Any, n: Array) -> Any:
        *new, stop = trace_step(loop, step, until, [*flat, n], steps)
        return measured(new), stop

    measured = measuring(steps := count_of(steps, "steps"), NOTES.get({}))
    last = _native.time_loop(steps, leaves(state), body)
    return loop.end(last, range(steps if until is None else min(steps, 1), steps + 1))


def trace_step(
    loop: LoopState, step: Any, until: Any, given: list[Any], steps: int, *, may_branch: bool = True
) -> list[Any]:
    """From a state's leaves and the step's number, the next leaves and whether to stop."""

    def finish(new: Any) -> list[Any]:
        return [*like(loop.start, new, "a step"), False if until is None else ask(until, new)]

    def call(given: Sequence[Any]) -> list[Any]:
        *flat, n = given
        return loop.advance(flat, lambda now: step(now, n), finish)

    def trace(given: Sequence[Any]) -> list[Any]:
        return loop.trace(
            lambda: call_for_all_turns(
                "step", call, given, step, until, *loop.surroundings, is_sure=steps > 0
            )
        )

    token = IS_IN_A_STEP.set(True)
    try:
        return loop.order.learn(lambda: loop.order.follow(trace, given, may_branch=may_branch))
    finally:
        IS_IN_A_STEP.reset(token)


def while_loop(
    go_on: Callable[[State], Any],
    body: Callable[[State], State],
    state: State,
    *,
    most: int,
    slopes: Literal["turns"] | None = None,
) -> State:
    """Repeats `state = body(state)` within a step while `go_on(state)` holds.

    Going on after `most` turns fails the job. Its derivative is that of the turns that it takes.
    If `go_on` rests on state that has a derivative, say that you mean this with `slopes="turns"`.
    To solve an equation, use `fixed_point`, whose slopes are right from any start.
    """
    return _repeat(go_on, body, state, most, counts=False, means_turns=_means_turns(slopes))


def for_loop(
    body: Callable[[State, Array], State],
    state: State,
    turns: int,
    *,
    slopes: Literal["turns"] | None = None,
) -> State:
    """Repeats `state = body(state, turn)` within a step, as a faster component sub-cycles.

    A Python `for` does the same, but traces and compiles the body once for each turn.
    If a test of the state decides whether a turn changes it, as in a bisection or at dry cells,
    `slopes` is needed as for a `while_loop`.
    """
    means_turns = _means_turns(slopes)
    return _repeat(
        lambda _, turn: turn < turns, body, state, turns, counts=True, means_turns=means_turns
    )


def _means_turns(slopes: str | None) -> bool:
    if slopes not in (None, "turns"):
        refuse(f'`slopes` can only be "turns", not {slopes!r}. For an equation, use `fixed_point`')
    return slopes is not None


def _repeat(
    go_on: Any, body: Any, state: State, most: int, *, counts: bool, means_turns: bool = False
) -> State:
    loop, is_sure = LoopState(state, go_on, body), counts and most > 0

    def at(turn: Array, function: Any) -> Callable[[State], Any]:
        return (lambda now: function(now, turn)) if counts else function

    def look(given: Sequence[Any]) -> list[Any]:
        *flat, turn = given
        return call_for_all_turns(
            "test",
            lambda _: loop.look(flat, at(turn, go_on)),
            (),
            go_on,
            *loop.surroundings,
            is_sure=True,
        )

    def test(flat: Any, turn: Array) -> Any:
        more, *held = loop.order.follow(look, [*flat, turn])
        return more, held

    def call(given: Sequence[Any]) -> list[Any]:
        *flat, turn = given
        return loop.advance(flat, at(turn, body), lambda new: like(state, new, "a loop's body"))

    def trace(given: Sequence[Any]) -> list[Any]:
        return loop.trace(
            lambda: call_for_all_turns(
                "body", call, given, body, *loop.surroundings, is_sure=is_sure
            )
        )

    def advance(flat: Any, turn: Array) -> Any:
        return loop.order.follow(trace, [*flat, turn])

    turns = count_of(most, "turns")
    last = loop.order.learn(
        lambda: _native.while_loop(turns, leaves(state), test, advance, means_turns)
    )
    return loop.end(last, range(turns if counts else 0, turns + 1))


def when(
    condition: Any, then: Callable[[], Any], otherwise: Callable[[], Any] = lambda: None
) -> Any:
    """Runs `then()` if one traced boolean holds, and else `otherwise()`. Returns what it returns.

    A branch may communicate, record and add to the misfit.
    """
    branches = Branches()

    def trace_otherwise() -> Any:
        second = branches.trace(otherwise)
        return like(branches.held[0], second, "`otherwise`"), branches.completions.pairs()

    flat, requests = _native.when(condition, lambda: leaves(branches.trace(then)), trace_otherwise)
    branches.completions.merge(requests)
    return branches.end(flat)


def stop_gradient(state: State) -> State:
    """The same values, through which no derivative flows."""
    stopped = [
        leaf if isinstance(leaf, Enum) else _native.unary("stop_gradient", leaf)
        for leaf in leaves(state)
    ]
    return stand_ins("`stop_gradient`", rebuild(state, stopped), state, is_alias=False)


def custom_gradient(reverse: Callable[..., Any]) -> Callable[[Callable[..., Any]], Any]:
    """Gives the function below a derivative of your own, to damp or drop a term in reverse.

    `reverse(arguments, result, cotangent)` gets the function's arguments as a tuple, and returns a
    tuple with a cotangent for each. All that needs a derivative must be an argument.
    """

    def decorate(function: Callable[..., Any]) -> Any:
        @wraps(function)
        def with_rule(*arguments: Any) -> Any:
            result = None

            def forward(flat: Any) -> Any:
                nonlocal result
                flat = [*map(handed_on, flat, leaves(arguments))]
                copies = rebuild(arguments, flat, adopt=watched)
                result = function(*stand_ins("`custom_gradient`", copies, arguments))
                return leaves(result)

            def back(x: Any, y: Any, cotangent: Any) -> Any:
                given = rebuild(arguments, x), rebuild(result, y), rebuild(result, cotangent)
                found = call_branch("this reverse rule", lambda: reverse(*given), reverse)
                return like(arguments, found, "the reverse rule")

            with body_of_its_own():
                flat = _native.custom(leaves(arguments), forward, back)
            flat = [*map(handed_on, flat, leaves(result))]
            return stand_ins("`custom_gradient`", rebuild(result, flat, adopt=watched), result)

        return with_rule

    return decorate


def add_misfit(
    x: Any, *, own: bool = False, shared: Comm | None = None, compare: bool = True
) -> None:
    """Adds every element to the job's misfit, exactly. The ranks' terms add up to what one rank
    would add, or the job fails. So a global sum or a prior that all ranks add counts once.

    With `own`, `x` counts as it is on every rank, though others hold the same numbers. With
    `compare=False` it also may change with the rank count, and only the other terms are compared.

    With `shared`, a communicator whose ranks all make this call with one value, `x` counts once
    for them all. If one rank cannot run the whole model, a term that several ranks may repeat
    needs one of these two.
    """
    # `compare=False` gains a term that has no counterpart on one rank. It is not the default, since
    # nothing then shows that term to be right. See journal/one-rank-is-the-reference.md.
    if shared is None:
        _native.add_misfit(x, own, compare)
    else:
        _native.add_shared_misfit(x, _team(shared, own or not compare))


def add_residuals(
    residuals: Any, *, own: bool = False, shared: Comm | None = None, compare: bool = True
) -> None:
    """Adds half the sum of their squares to the misfit. Gauss-Newton products and error bars need
    the residuals themselves, each divided by its standard error. See also `add_misfit`."""
    team = None if shared is None else _team(shared, own or not compare)
    _native.add_residuals(residuals, own, compare, team)


def _team(shared: Comm, own: bool) -> Any:
    if not isinstance(shared, Comm):
        refuse(f"`shared` takes the communicator whose ranks hold the term, not {shared!r}")
    if own:
        refuse("a term is either each rank's `own` or `shared`, not both")
    return shared._comm


def compare_outputs() -> None:
    """Does nothing, since every output is proved or compared."""


def rank_tolerance(tolerance: float) -> None:
    """States how far the misfit and each gradient may be from those of the run that the job is
    compared with, relative to their norms. A mistake that is smaller passes too."""
    _native.rank_tolerance(tolerance)


def check(condition: Any, message: str) -> None:
    """Fails the job with this message, its step, rank and line, unless every element is true."""
    _native.check(condition, message)


def record(name: str, x: Any, *, shape: Any = None, at: Any = (), own: bool = False) -> None:
    """Writes an output. In a time loop, the output gains a row for each step that writes it.

    With `shape`, the output is a global array, and `x` is the part `at`: a slice or a list of
    indices for each axis. Where parts overlap, the lowest rank wins; what none writes is NaN.
    Ranks that write a whole output must hold one value.

    An output must be what one rank would write, unless `own` says that it changes with their count.
    """
    x = asarray(x)
    if own:
        _native.own_output(name)
    note_rows(name)
    if len(x.shape if shape is None else as_shape(shape)) == 1:
        note_no_map(name)
    if shape is None:
        return _native.record(name, x)
    picked = _picked(shape := as_shape(shape), at)
    place = [each.ravel().tolist() for each in picked]
    room = tuple(map(len, place))
    kept = [axis for axis, each in enumerate(picked) if each.ndim]
    if x.ndim <= len(kept) < len(room):  # As in NumPy, a single index takes its axis away.
        extents = dict(zip(kept[::-1], x.shape[::-1], strict=False))
        x = x.reshape([extents.get(axis, 1) for axis in range(len(room))])
    if x.size > math.prod(room):
        refuse(
            f"`at` picks {room} elements, too few for shape {x.shape}. It is an index, not an "
            "offset: give a slice or a list for each axis, as in `at=np.s_[first:last, :]`"
        )
    return _native.record_part(name, x, shape, place)


def record_adjoint(name: str, x: Any, *, every: int = 1, shape: Any = None, at: Any = ()) -> Array:
    """Gives `x` back. A gradient then has the output `adjoint_NAME`: the misfit's derivative for a
    change of what this gives. In a time loop it has a row for steps 0, `every`, and so on.

    `shape` and `at` are as for `record`, but parts that overlap add up.
    """
    note_rows(f"adjoint_{name}")
    if len(asarray(x).shape if shape is None else as_shape(shape)) == 1:
        note_no_map(f"adjoint_{name}")
    part = None
    if shape is not None:
        part = as_shape(shape), [each.ravel().tolist() for each in _picked(as_shape(shape), at)]
    return _native.record_adjoint(name, x, count_of(every, "steps between rows"), part)


def _picked(shape: tuple[int, ...], at: Any) -> list[Any]:
    """The indices along each axis."""
    picks = [*at] if isinstance(at, tuple) else [at]
    gap = next((i for i, pick in enumerate(picks) if pick is ...), len(picks))
    picks[gap : gap + 1] = []
    if len(picks) > len(shape):
        refuse(f"`at` has {len(picks)} indices, which is too many for shape {shape}")
    if any(pick is None or pick is ... for pick in picks):
        refuse("`at` takes a slice, a list or an index for each axis, and `...` once")
    picks[gap:gap] = [slice(None)] * (len(shape) - len(picks))
    return [np.arange(n)[pick] for n, pick in zip(shape, picks, strict=True)]


def note_rows(name: str) -> None:
    """Goes with every record. A time loop may take as many steps as an input has layers."""
    if IS_IN_A_STEP.get():
        NOTES.get()[f"rows in {name}"] = ""


def note_no_map(name: str) -> None:
    """A list for each step may have the shape of a map by chance."""
    NOTES.get()[f"no map in {name}"] = ""


def label_output(name: str, *, units: str | None = None, dims: Sequence[str] | None = None) -> None:
    """Gives an output, or `misfit`, its units and the names of its last axes. An axis gets the
    coordinates of the inputs that have it."""
    if isinstance(dims, str) or len({*(dims or ())}) != len(dims or ()):
        refuse(f"`dims` must be a list of different names, not {dims!r}")
    if units:
        NOTES.get()[f"units of {name}"] = str(units)
    if dims:
        NOTES.get()[f"axes of {name}"] = json.dumps(list(dims))


def like(expected: Any, given: Any, what: str) -> list[Any]:
    if outline(given) != outline(expected):
        refuse(f"{what} must return the structure {outline(expected)}, not {outline(given)}")
    for ours, theirs in class_pairs(expected, given):
        # A function that defines a class makes a new one at each call, so their contents count.
        if ours.__qualname__ != theirs.__qualname__ or Reach({"": ours}).change({"": theirs}):
            refuse(
                f"{what} must return a `{ours.__qualname__}`, not another class "
                f"`{theirs.__qualname__}`: only their arrays can differ while the job runs"
            )
    before, after = strays(expected), strays(given)
    if (before or after) and (change := Reach(before).change(after)):
        refuse(f"{what} changes `{change.name}`, which is not carried: make it a dataclass's field")
    return leaves(given)


def count_of(count: Any, what: str) -> int:
    if isinstance(count, float) or operator.index(count) < 0:
        refuse(f"the number of {what} must be an integer, 0 or more, not {count}")
    return operator.index(count)
