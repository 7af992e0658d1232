"""Whether the coordinates of two arrays are those of the same cells."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from ebbtide.files.roles import is_geographic, may_be_degrees
from ebbtide.files.units import METRES


def same_cells(a: NDArray[Any], b: NDArray[Any], *, wraps: bool = False) -> bool:
    """One file may hold in single precision what another holds in double. Yet times that count
    from long ago differ by less than that. Longitudes wrap."""
    if wraps and a.shape == b.shape and {a.dtype.kind, b.dtype.kind} <= {*"fiu"}:
        a, b = a.astype(float), b.astype(float)
        off = abs((a - b + 180) % 360 - 180)
        spacing = abs((np.diff(b) + 180) % 360 - 180).min(initial=np.inf)
        return bool((off <= rounding_of(np.maximum(abs(a), abs(b)), spacing)).all())
    if a.shape == b.shape and a.dtype.kind == b.dtype.kind == "f":
        spacing = np.abs(np.diff(b)).min(initial=np.inf)
        return bool((np.abs(a - b) <= rounding_of(b, spacing)).all())
    return np.array_equal(a, b)


def rounding_of(places: NDArray[Any], spacing: float) -> NDArray[Any]:
    """How far from each the same place may have been stored."""
    return np.asarray(np.minimum(np.finfo(np.float32).eps * np.abs(places) + 1e-9, spacing / 10))


def within_a_cell(a: NDArray[Any], b: NDArray[Any], *, wraps: bool) -> bool:
    """Whether they are the same points, or staggered ones. Medians pass over the holes that models
    leave in their coordinates over land. Longitudes wrap."""
    a, b = np.asarray(a, float), np.asarray(b, float)
    cell = sum(_typical(np.diff(b, axis=axis), wraps) for axis in range(b.ndim))
    return _typical(a - b, wraps) <= 0.75 * cell + 1e-6 * _typical(b, False)


def _typical(differences: NDArray[Any], wraps: bool) -> float:
    known = differences[np.isfinite(differences)]
    return float(np.median(abs((known + 180) % 360 - 180 if wraps else known))) if known.size else 0


def is_shifted(a: NDArray[Any], b: NDArray[Any], *, wraps: bool) -> bool:
    """Whether two rising sides of maps have places in common, at one spacing, in other cells. A
    finer grid, or one of another region, is no such slip."""
    a, b = np.asarray(a, float), np.asarray(b, float)
    cell, other = (_typical(np.diff(x), wraps) for x in (a, b))
    if abs(cell - other) > 0.1 * cell or within_a_cell(a, b, wraps=wraps):
        return False
    return _typical(a[:1] - b[:1], wraps) <= a[-1] - a[0]


def measure(role: str, name: str, coordinate: Any) -> str | None:
    """What a coordinate counts in, so far as it says."""
    is_named = is_geographic(role, name, coordinate) or name.lower().startswith(("lat", "lon"))
    if is_named and may_be_degrees(coordinate):
        return "degrees"
    units = coordinate.attrs.get("units")
    return None if units is None else str(METRES.get(str(units).lower(), units))
