"""What can be checked of `eb.axes_rise()`: that the model brings no array which may be in a
file's own order. A row number or a spacing shows nothing, so any number counts as one if the
caller, who made it, has the dataset at hand. Otherwise only an axis's own falling steps do.

The check goes by a summary of what the model holds. Its program keeps that, and so refuses the same
inputs.
"""

import json
from collections.abc import Iterable, Iterator
from typing import Any, NamedTuple

import numpy as np

from ebbtide.errors import InputError
from ebbtide.files import Dataset, streams
from ebbtide.files.sources import overlap, sources_of
from ebbtide.files.spacings import flipped_sides, is_falling_step, possible_steps, shortest_axis
from ebbtide.files.strays import Lie, lies_of, stray_axis
from ebbtide.tracing.holdings import Holdings, is_array
from ebbtide.tracing.positions import Positions, inputs_in_doubt

#: The note with a `Summary`, as JSON.
HOLDS = "holds"


class Summary(NamedTuple):
    """Each list has pairs: a name that the model uses, and a fact about that object."""

    positions: Positions
    #: The shapes of plain arrays that are not uniform.
    shapes: list[tuple[str, tuple[int, ...]]]
    lies: list[tuple[str, Lie]]
    steps: list[tuple[str, list[float]]]
    #: The name of the first number, if there is one.
    number: list[str]
    #: By their paths, the files that the model's scripts hold unsorted.
    files: list[tuple[str, Lie]]
    #: Beside those, the shortest axis whose row or spacing any number could be.
    rows: list[tuple[str, float]]


def summary_of(held: Holdings, positions: Positions, inputs: Dataset) -> str | None:
    """It has no more than the check needs, since it is a part of a job's identity."""
    arrays = [(name, x) for name, x in held.objects if is_array(x)]
    numbers = [(name, n) for name, x in held.objects if (n := _plain_numbers(x)) is not None]
    lengths = ((name, shortest_axis(x)) for name, x in numbers)
    row = min(lengths, key=lambda pair: pair[1], default=("", np.inf))
    files = {repr(x): x for x in _unsorted_files(held, inputs)} if row[1] < np.inf else {}
    summary = Summary(
        positions,
        shapes=_distinct((name, _uneven_shape(x)) for name, x in arrays),
        lies=_distinct((name, lie) for name, x in arrays for lie in _lies(x)),
        steps=_distinct((name, possible_steps(x)) for name, x in numbers if x.dtype.kind == "f"),
        number=[name for name, _ in numbers[:1]],
        files=[*files.values()],
        rows=[row] if files else [],
    )
    return json.dumps(summary) if any(summary[1:]) else None


def _distinct(pairs: Iterable[tuple[str, Any]]) -> list[Any]:
    """Each fact that is not empty, with its first name."""
    first: dict[str, tuple[str, Any]] = {}
    for name, fact in pairs:
        first.setdefault(repr(fact), (name, fact))
    return [pair for pair in first.values() if pair[1]]


def check_held_arrays(
    notes: dict[str, str], inputs: Dataset, read: list[str], *, is_named: bool
) -> None:
    """A model that `is_named` is imported afresh, and so has nothing from its caller."""
    if HOLDS not in notes:
        return
    held, labels = Summary(*json.loads(notes[HOLDS])), {x: inputs.label(x) for x in sorted(read)}
    if not any(inputs_in_doubt(held.positions, labels)):
        return
    sizes = {
        dim: x.shape[x.dims.index(dim)]
        for x in filter(None, labels.values())
        for dim in sorted(x.reordered)
    }
    start = f"`{notes['model']}` calls `eb.axes_rise()`, but uses"
    for called, dim in _doubtful_arrays(held, sizes, inputs):
        raise InputError(
            f"{start} `{called}`, which was made outside it and may run along `{dim}` as that is "
            "stored. A model sees its inputs flipped or transposed. Make it an input with named "
            "axes, or compute it in the model from `inputs`, or `sortby` and `transpose` the "
            "dataset first"
        )
    doubts = [*_doubtful_numbers(held, flipped_sides(inputs, read), inputs)]
    if not inputs.path and not is_named:
        doubts += [(called, min(sizes)) for called in held.number]
    for called, dim in doubts:
        raise InputError(
            f"{start} the number `{called}`, which was made outside it and may be a row number or "
            f"a spacing of `{dim}` as that is stored. A model sees its inputs flipped or "
            "transposed. `sortby` and `transpose` the dataset first, and make such numbers from "
            "the sorted one"
        )


def _doubtful_arrays(
    held: Summary, sizes: dict[str, int], inputs: Dataset
) -> Iterator[tuple[str, str]]:
    """Named axes show their order. A plain one may be any whose length is within one of its own."""
    for called, lie in held.lies:
        if dim := Lie(*lie).stray_axis(inputs.axes):
            yield called, dim
    for called, shape in held.shapes:
        yield from ((called, dim) for dim in sizes if any(abs(n - sizes[dim]) <= 1 for n in shape))


def _doubtful_numbers(
    held: Summary, flipped: dict[str, int], inputs: Dataset
) -> Iterator[tuple[str, str]]:
    for called, steps in held.steps:
        yield from ((called, dim) for dim in flipped if is_falling_step(steps, inputs, dim))
    own = (Lie(*lie) for file, lie in held.files if inputs.path and overlap(file, inputs.path))
    if stray_axis(own, inputs.axes):
        for called, length in held.rows:
            yield from ((called, dim) for dim in flipped if length <= flipped[dim])


def _unsorted_files(held: Holdings, inputs: Dataset) -> Iterator[tuple[str, Lie]]:
    """Those that xarray has opened for the model's scripts, which have not sorted them."""
    for x in filter(is_array, held.neighbours()):
        for file in sorted(sources_of(x)):
            lies = (lie for lie in _lies(x) if lie.is_turned or lie.stray_axis(inputs.axes))
            yield from ((file, lie) for lie in lies)


def _lies(held: Any) -> list[Lie]:
    if isinstance(held, np.ndarray | list):
        return []
    arrays = [held[key] for key in held.variables] if hasattr(held, "data_vars") else [held]
    return [*lies_of(arrays)]


def _uneven_shape(held: Any) -> tuple[int, ...]:
    if not isinstance(held, np.ndarray | list):
        return ()
    array = np.asarray(held, object if isinstance(held, list) else None)
    if array.dtype.hasobject:
        is_even = all(np.array_equal(x, array.flat[0]) for x in array.flat)
        return () if is_even or array.size < 2 else array.shape
    return array.shape if array.size > 1 and (array != array.flat[0]).any() else ()


def _plain_numbers(held: Any) -> Any:
    """Those of a number or an array, unless it has coordinates, or is all zeros or all ones."""
    if isinstance(held, int | float | np.number | range) and type(held) is not bool:
        return np.asarray(held.start if isinstance(held, range) else held)
    if isinstance(held, list) and is_array(held):
        items = np.asarray(held, object).flat
        held = np.array([x if isinstance(x, int | float) else np.nan for x in items])
    if not is_array(held) or not hasattr(held, "dtype") or len(getattr(held, "indexes", ())):
        return None
    if hasattr(held, "dims") and held.size >= streams.LEAST_ELEMENTS:
        return np.array(np.nan)  # It may be larger than memory, and its named axes are checked.
    array = np.asarray(held)
    if array.dtype.kind == "f" and array.size > 1 and any((array == x).all() for x in (0, 1)):
        return None
    return array if array.dtype.kind in "fiu" else None
