"""What ocean codes need beyond NumPy: stencils, interpolation and solves."""

from collections.abc import Callable, Sequence
from typing import Any

import numpy as np

from ebbtide import _native
from ebbtide.tracing.array import Array
from ebbtide.tracing.comm import Comm
from ebbtide.tracing.control import State, count_of, like
from ebbtide.tracing.nest import leaves, rebuild
from ebbtide.tracing.positions import note_position
from ebbtide.tracing.request import body_of_its_own
from ebbtide.tracing.side_effects import call_branch, call_for_all_turns

Mapping = Callable[[Array], Any]


def shift(x: Any, *offset: int) -> Array:
    """`y[i] = x[i + offset]` along the last axes, with zeros past the edges.

    Stencils made of shifts and slices are fused into one kernel, and copy nothing.
    """
    note_position("a stencil")
    return _native.shift(x, offset)


def bilinear(field: Any, y: Any, x: Any, *, wet: Any = None) -> Array:
    """A field at fractional positions along its last two axes. Derivatives reach the positions
    too. A position outside the array fails the job.

    With `wet`, a mask of the field's cells, only those where it is positive share the weight. A
    field of a grid that has land needs it, or `wet=True` if its values on land should count.
    """
    note_position("row numbers")
    return _native.bilinear(field, y, x, wet)


def interpolate_in_time(times: Any, time: Any, read: Mapping) -> Array:
    """A series at `time`, linear between the two records around it. `times` ascends, and
    `read(record)` gives one record, so a long series is never held whole."""
    return _native.interpolate_in_time(times, time, read)


def tridiagonal(lower: Any, diagonal: Any, upper: Any, rhs: Any, axis: int = 0) -> Array:
    """Solves tridiagonal systems along an axis of `rhs`, without pivoting.

    The three bands broadcast to `rhs`. The first `lower` and the last `upper` are not used.
    A system that needs pivoting gives NaN, which fails the job unless it is masked.
    """
    note_position("a stencil")
    return _native.tridiagonal((lower, diagonal, upper, rhs), axis)


def linear_solve(
    apply: Mapping,
    b: Any,
    solve: Mapping,
    solve_transposed: Mapping,
    *,
    tolerance: float = 1e-6,
    comm: Comm | None = None,
) -> Array:
    """The `x` for which `apply(x)` equals `b`, by a solver of your own.

    It is differentiated through that equation, so derivatives reach all that `apply` uses. `solve`
    and `solve_transposed` map a right-hand side to its solution, and are never differentiated.

    Any solve whose residual is above `tolerance` times its right side fails the job. Both are norms
    over the ranks of `comm`, or of the communicators that `apply` and `solve` use.
    """

    def checked(function: Mapping) -> Mapping:
        @body_of_its_own()
        def call(x: Array) -> Any:
            return call_branch("this function of a solve", lambda: function(x), function)

        return call

    functions = tuple(map(checked, (apply, solve, solve_transposed)))
    return _native.linear_solve(b, functions, tolerance, None if comm is None else comm._comm)


def conjugate_gradient(
    comm: Comm,
    apply: Mapping,
    b: Any,
    *,
    guess: Any = None,
    precondition: Mapping = lambda residual: residual,
    singular: Any = False,
    remove_mean: bool = False,
    tolerance: float = 1e-12,
    most: int = 1000,
) -> Array:
    """`linear_solve` for a symmetric positive definite matrix whose rows are spread over `comm`.

    `b` holds this rank's own rows. It stops when the true residual's norm is `tolerance` times that
    of `b`, apart from rounding, and fails the job if that takes more than `most` iterations. It
    starts from the best multiple of `guess`, which has the shape of `b`.

    A matrix that leaves the solution's level free, as under a rigid lid, has a gradient only with
    `singular=True`. For several closed basins, `singular` has the shape of `b` and numbers them
    from 1, with 0 elsewhere. The solution then has no mean in any basin. If `b` has one, the job
    fails, unless `remove_mean` takes it out.
    """

    def checked(function: Mapping) -> Mapping:
        def call(x: Array) -> Any:
            return call_for_all_turns("map", lambda _: [function(x)], (), function, is_sure=True)[0]

        return call

    functions = checked(apply), checked(precondition)
    is_flag = singular is None or isinstance(singular, bool | np.bool_)
    basins = (not is_flag or bool(singular), None if is_flag else singular, bool(remove_mean))
    if remove_mean and not basins[0]:
        raise ValueError("`remove_mean` needs `singular`, which says where the basins are")
    return _native.conjugate_gradient(comm._comm, b, functions, (tolerance, most), guess, basins)


def fixed_point(
    comm: Comm,
    update: Callable[[State], State],
    guess: State,
    *,
    tolerance: float = 1e-10,
    absolute: float = 0.0,
    most: int = 1000,
) -> State:
    """The `x` for which `update(x)` equals `x`, by repeating `update` from `guess`. `x` is an array
    or a nest of them, and holds this rank's part of the unknowns of `comm`.

    It is differentiated through that equation, so derivatives reach all that `update` uses, and are
    the same from any guess. For a root of `f`, let `update` be Newton's step.

    It stops when what is left of each element's way is at most `tolerance` times its size, plus
    `absolute`. The job fails unless the mean change is that small within `most` turns, forward and
    in reverse.
    """

    def turn(flat: Sequence[Any]) -> list[Any]:
        return like(guess, update(rebuild(guess, flat)), "the update")

    def checked(flat: Sequence[Any]) -> list[Any]:
        return call_for_all_turns("update", turn, flat, update, is_sure=True)

    limits = tolerance, absolute, count_of(most, "turns")
    solution: State = rebuild(
        guess, _native.fixed_point(comm._comm, checked, leaves(guess), limits)
    )
    return solution
