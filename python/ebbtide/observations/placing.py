"""Finding where positions lie among the centres of a map's cells."""

from concurrent.futures import ThreadPoolExecutor
from typing import Any

import numpy as np
from numpy.typing import NDArray

from ebbtide.errors import InputError
from ebbtide.gauges.places import Chart

# So many points keep their work in the cache.
AT_ONCE = 1 << 14
# Newton's method ends with a step of so few cells.
SETTLED, MOST_STEPS = 1e-5, 12


def place(chart: Chart, y: NDArray[Any], x: NDArray[Any]) -> NDArray[Any]:
    """Rows and columns, with the first cell's centre at 0. They are NaN off the grid."""
    if min(chart.wet.shape) < 2:
        raise InputError(f"`{chart.mask}` needs two rows and two columns to interpolate between")
    if (chart.y == chart.y[:, :1]).all() and (chart.x == chart.x[:1]).all():
        found = np.array([_along(chart.y[:, 0], y), _along(chart.x[0], x, wraps=chart.geographic)])
    else:
        found = _on_curves(chart, y, x)
    last = np.array(chart.wet.shape)[:, None] - 1
    return np.where((abs(found - last / 2) <= last / 2 + 0.5).all(axis=0), found, np.nan)


def landmarks(chart: Chart) -> NDArray[Any]:
    """A few numbers that change if the map is cut, moved or turned."""
    rows, columns = np.indices(chart.wet.shape)
    moments = [np.nanmean(z * by) for z in (chart.y, chart.x) for by in (1, rows, columns)]
    return np.array([chart.geographic, *chart.wet.shape, *moments], float)


def _along(centres: NDArray[Any], at: NDArray[Any], *, wraps: bool = False) -> NDArray[Any]:
    centres = np.unwrap(centres, period=360) if wraps else centres
    ends = 1.5 * centres[[0, -1]] - 0.5 * centres[[1, -2]]
    marks = np.insert(ends, 1, centres)
    numbers = np.insert([-0.5, len(centres) - 0.5], 1, np.arange(len(centres)))
    way = slice(None, None, 1 if ends[0] < ends[1] else -1)
    if not (np.diff(marks[way]) > 0).all():
        raise InputError("the coordinates of the grid must rise or fall steadily")
    at = (at - ends.min()) % 360 + ends.min() if wraps else at
    return np.interp(at, marks[way], numbers[way], np.nan, np.nan)


def _on_curves(chart: Chart, y: NDArray[Any], x: NDArray[Any]) -> NDArray[Any]:
    from scipy.spatial import KDTree

    centres = chart.points(chart.y, chart.x)
    is_known = np.isfinite(centres).all(axis=-1)
    tree, cells = KDTree(centres[is_known], balanced_tree=False), np.argwhere(is_known)
    planes = np.ascontiguousarray(np.moveaxis(centres, -1, 0))

    def some(first: int) -> NDArray[Any]:
        points = chart.points(y[first : first + AT_ONCE], x[first : first + AT_ONCE])
        with np.errstate(all="ignore"):
            return _inverted(planes, points.T, cells[tree.query(points, eps=1)[1]].T)

    with ThreadPoolExecutor() as pool:
        return np.concatenate([*pool.map(some, range(0, len(y), AT_ONCE))], axis=1)


def _inverted(centres: NDArray[Any], points: NDArray[Any], near: NDArray[Any]) -> NDArray[Any]:
    """The rows and columns at which the centres, blended bilinearly, come nearest to the points."""
    at, shape = near.astype(float), np.array(centres.shape[1:])[:, None]
    flat, width = centres.reshape(len(centres), -1), centres.shape[2]
    found, left = np.full(at.shape, np.nan), np.arange(at.shape[1])
    for _ in range(MOST_STEPS):
        cell = np.clip(at, 0, shape - 2).astype(int)
        (down, along), first = at - cell, cell[0] * width + cell[1]
        a, b, c, d = (flat.take(first + offset, axis=1) for offset in (0, 1, width, width + 1))
        twist = a - b - c + d
        by_row, by_column = c - a + along * twist, b - a + down * twist
        miss = points - (a + along * (b - a) + down * by_row)
        pairs = (by_row, by_row), (by_row, by_column), (by_column, by_column)
        rr, rc, cc = (np.einsum("ij,ij->j", *pair) for pair in pairs)
        mr, mc, mm = (np.einsum("ij,ij->j", miss, z) for z in (by_row, by_column, miss))
        step = np.array([cc * mr - rc * mc, rr * mc - rc * mr]) / (rr * cc - rc * rc)
        at, size = at + step, abs(step).max(axis=0)
        # The far side of the Earth has no step either.
        is_found = (size < SETTLED) & (mm < rr + cc)
        found[:, left[is_found]] = at[:, is_found]
        goes_on = (size >= SETTLED) & np.isfinite(size)
        at, points, left = at[:, goes_on], points[:, goes_on], left[goes_on]
    return found
