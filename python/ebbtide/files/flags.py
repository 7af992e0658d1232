"""Flags that an array's valid range no longer removes, since the array has been changed.

The cells that it shares with its file show whether it has only been scaled and shifted. If so, its
other cells can be traced back too, though they may be from files that xarray does not name.
"""

from collections.abc import Iterator, Mapping
from contextlib import suppress
from itertools import islice
from typing import Any, NamedTuple

import numpy as np

from ebbtide.files.values import counted, decoded, holds_times, storable_ends, valid_ends

MOST_CELLS = 2**20
ROUNDING = 4 * float(np.finfo(np.float32).eps)
# Any two points lie on a line, so only a third one shows anything.
ENOUGH_POINTS = 3
MOST_FLAGS = 16


class Line(NamedTuple):
    """How an array was computed from a file's values. It was found from those in `ends`."""

    factor: float = 1.0
    shift: float = 0.0
    ends: tuple[float, float] | None = None

    def undo(self, values: Any) -> Any:
        return (values - self.shift) / self.factor

    def margin(self, original: Any) -> Any:
        size = abs(original) + abs(self.shift / self.factor)
        if self.ends is None:
            return ROUNDING * size
        first, last = self.ends
        reach = (abs(original - first) + abs(original - last)) / abs(last - first)
        return ROUNDING * reach * (max(abs(first), abs(last)) + abs(self.shift / self.factor))


def find_flag(numbers: Any, coords: Mapping[Any, Any], stored: Any) -> float | None:
    """A value among some decoded `numbers` that was outside the range of the array `stored`."""
    ours, part = _shared_cells(numbers, coords, stored)
    is_known = np.isfinite(ours)
    ours, theirs = ours[is_known].astype(float), part.values[is_known].astype(float)
    is_valid = np.isfinite(decoded(part).values[is_known])
    for line in _lines(ours[is_valid], theirs[is_valid]):
        is_on = abs(line.undo(ours) - theirs) <= line.margin(theirs)
        # `where` and `clip` may have put one number in the place of valid values.
        if np.unique(ours[is_valid & ~is_on]).size > 1:
            continue
        is_shown = np.unique(ours[is_on]).size >= ENOUGH_POINTS
        if is_shown and (flags := ours[is_on & ~is_valid]).size:
            return float(flags[0])
        if is_shown:
            values = _without_shifted_layers(numbers, stored)
            return _among_the_rest(values, ours[~is_on], line, stored, is_shown=True)
        if line == Line() and (is_on | ~is_valid).all():
            flag = _among_the_rest(numbers.values, ours[~is_on], line, stored, is_shown=False)
            if flag is not None:
                return flag
    return None


def _without_shifted_layers(numbers: Any, stored: Any) -> Any:
    """If each layer along the axes that its file lacks is the first one plus a number, as in
    `sst - profile`, none of them is from another file."""
    added = [dim for dim in numbers.dims if dim not in stored.dims]
    values = numbers.transpose(*added, ...).values
    first = values[(0,) * len(added)]
    is_known = np.isfinite(first)
    for layer in (values[at] for at in islice(np.ndindex(values.shape[: len(added)]), 1, None)):
        if (np.isfinite(layer) != is_known).any():
            return values
        ours, theirs = layer[is_known], first[is_known]
        if np.ptp(ours - theirs) > ROUNDING * (abs(ours).max() + abs(theirs).max()):
            return values
    return first


def _lines(ours: Any, theirs: Any) -> Iterator[Line]:
    yield Line()
    ours, at = np.unique(ours, return_index=True)
    theirs = theirs[at]
    # The number that was put in may be the least or the greatest.
    for i, j in ((0, -1), (1, -1), (0, -2)) if ours.size > 1 else ():
        if theirs[i] != theirs[j]:
            factor = (ours[j] - ours[i]) / (theirs[j] - theirs[i])
            yield Line(factor, ours[i] - factor * theirs[i], (theirs[i], theirs[j]))


def _among_the_rest(
    values: Any, fills: Any, line: Line, stored: Any, *, is_shown: bool
) -> float | None:
    """A value that the file could have stored, but not as a valid one. Zero, and the `fills` that
    are seen in the shared cells, are the user's."""
    coding = stored.encoding
    kind = np.dtype(coding["dtype"]).newbyteorder("=")
    low, high, _ = valid_ends(stored.attrs, kind, coding)

    def is_outside(given: Any) -> Any:
        original = line.undo(np.asarray(given, float))
        return np.maximum(low - original, original - high) > line.margin(original)

    ends = [
        np.fmin.reduce(values, None, initial=np.inf),
        np.fmax.reduce(values, None, initial=-np.inf),
    ]
    if not any(np.isinf(ends)) and not is_outside(ends).any():
        return None
    values = np.setdiff1d(values[np.isfinite(values)], np.append(fills, 0)).astype(float)
    values = values[abs(line.undo(values)) > line.margin(0.0)]
    if not _are_storable(line.undo(values), line, kind, coding):
        return None
    flags = values[is_outside(values)]
    # With nothing to show that they are unchanged, many values outside are a sign of arithmetic.
    is_few = flags.size <= min(values.size - flags.size, MOST_FLAGS)
    return float(flags[0]) if flags.size and (is_shown or is_few) else None


def _are_storable(original: Any, line: Line, kind: np.dtype[Any], coding: Any) -> bool:
    if kind.kind == "f":
        return True
    step = np.asarray(coding.get("scale_factor", 1)).item()
    offset = np.asarray(coding.get("add_offset", 0)).item()
    counts = (original - offset) / step
    margin = (line.margin(original) + ROUNDING * abs(offset)) / abs(step)
    least, most = storable_ends(kind, coding)
    return bool((abs(counts - counts.round().clip(least, most)) <= margin).all())


def _shared_cells(numbers: Any, coords: Mapping[Any, Any], stored: Any) -> tuple[Any, Any]:
    """Their values, and the file's variable there. Of a large one, only the middle is read."""
    ours: dict[Any, Any] = dict.fromkeys(numbers.dims, 0)
    window, within, room = {}, {}, MOST_CELLS
    for dim in stored.dims[::-1]:
        here, there = _shared_places(numbers.sizes.get(dim, 1), coords.get(dim), stored[dim])
        if not there.size or not numbers.size:
            return np.empty(0), type(numbers)("n", np.empty(0))
        is_near = abs(there - there[there.size // 2]) <= room // 2
        here, there = here[is_near], there[is_near]
        ours[dim] = here
        window[dim], within[dim] = slice(there.min(), there.max() + 1), there - there.min()
        room //= int(np.ptp(there)) + 1
    lacking = [dim for dim in stored.dims if dim not in numbers.dims]
    values = numbers.set_dims([*lacking, *numbers.dims]).isel(ours).transpose(*stored.dims).values
    return values, stored.variable.isel(window).compute().isel(within)


def _shared_places(size: int, labels: Any, axis: Any) -> tuple[Any, Any]:
    """By coordinates, or else from the start. Cells that are paired wrongly lie on no line."""
    import xarray

    if labels is None or labels.size != size or axis.name not in axis.coords:
        return (np.arange(min(size, axis.size)),) * 2
    with suppress(TypeError, ValueError, OverflowError):
        if holds_times(labels):
            clock = {key: axis.attrs[key] for key in ("units", "calendar") if key in axis.attrs}
            labels = counted(xarray.Variable("n", np.ravel(labels), encoding=clock), ("", ""))
        return np.intersect1d(np.ravel(labels), axis.values, return_indices=True)[1:]
    return (np.arange(0),) * 2
