"""Finding where positions lie among the centres of a map's cells."""

from concurrent.futures import ThreadPoolExecutor
from typing import Any

import numpy as np
from numpy.typing import NDArray

from ebbtide import _native
from ebbtide.errors import InputError
from ebbtide.files.roles import MOST_DEGREES
from ebbtide.gauges.cells import EDGE, sites
from ebbtide.gauges.places import EARTH_RADIUS, Chart

# So many points keep their work in the cache.
AT_ONCE = 1 << 16


def place(chart: Chart, y: NDArray[Any], x: NDArray[Any]) -> NDArray[Any]:
    """Rows and columns, with the first cell's centre at 0. They are NaN off the grid, and
    infinite where the cells have no positions."""
    if min(chart.wet.shape) < 2:
        raise InputError(f"`{chart.mask}` needs two rows and two columns to interpolate between")
    if chart.geographic:  # A mark such as -999 must not come round the globe.
        is_mark = (abs(y) > 90) | (abs(x) > MOST_DEGREES)
        if is_mark.any():
            return np.where(is_mark, np.nan, place(chart, y * ~is_mark, x * ~is_mark))
    if chart.is_rectilinear:
        found = np.array([_along(chart.y[:, 0], y), _along(chart.x[0], x, wraps=chart.geographic)])
        return np.where(np.isnan(found).any(axis=0), np.nan, found)
    return _on_curves(chart, y, x)


def landmarks(chart: Chart) -> NDArray[Any]:
    """A few numbers that change if the map is cut, moved or turned."""
    rows, columns = np.indices(chart.wet.shape)
    moments = [np.nanmean(z * by) for z in (chart.y, chart.x) for by in (1, rows, columns)]
    return np.array([chart.geographic, *chart.wet.shape, *moments], float)


def _along(centres: NDArray[Any], at: NDArray[Any], *, wraps: bool = False) -> NDArray[Any]:
    centres = np.unwrap(centres, period=360) if wraps else centres
    ends = centres[[0, -1]] + (0.5 + EDGE) * (centres[[0, -1]] - centres[[1, -2]])
    marks, last = np.insert(ends, 1, centres), len(centres) - 0.5
    numbers = np.insert([-0.5 - EDGE, last + EDGE], 1, np.arange(len(centres)))
    way = slice(None, None, 1 if ends[0] < ends[1] else -1)
    if not (np.diff(marks[way]) > 0).all():
        raise InputError("the coordinates of the grid must rise or fall steadily")
    # A grid that overlaps itself has its middle 360 degrees used.
    at = at - 360 * np.round((at - ends.mean()) / 360) if wraps else at
    return np.asarray(np.interp(at, marks[way], numbers[way], np.nan, np.nan).clip(-0.5, last))


def _sunk(points: NDArray[Any], centres: NDArray[Any], nearest: NDArray[Any]) -> NDArray[Any]:
    """On a sphere the flat patches between centres meet in ridges. A point above a ridge is over
    neither patch, but just below it, it is under both."""
    steps = np.array([[[1, 0]], [[-1, 0]], [[0, 1]], [[0, -1]]])
    beside = (nearest + steps).clip(0, np.subtract(centres.shape[:2], 1))
    sides = centres[beside[..., 0], beside[..., 1]] - centres[*nearest.T]
    angles = np.fmax.reduce(np.linalg.norm(sides, axis=-1), initial=0) / EARTH_RADIUS
    # Twice the height of an arc over its chord
    return np.ascontiguousarray(points * (1 - angles[:, None] ** 2 / 4))


def _on_curves(chart: Chart, y: NDArray[Any], x: NDArray[Any]) -> NDArray[Any]:
    from scipy.spatial import KDTree

    def in_space(y: NDArray[Any], x: NDArray[Any]) -> NDArray[Any]:
        points = chart.points(y, x) if chart.geographic else np.stack([y, x, 0 * x], axis=-1)
        return np.ascontiguousarray(points, float)

    centres, shape = in_space(chart.y, chart.x), np.array(chart.wet.shape)
    is_known = np.isfinite(centres).all(axis=-1) & ~chart.is_copy
    tree, cells = KDTree(centres[is_known], balanced_tree=False), np.argwhere(is_known)
    # The tree is slow to find the nearest cell to a far point, which matters only in a hole.
    steps = [np.linalg.norm(np.diff(centres, axis=axis), axis=-1) for axis in (0, 1)]
    reach = 2 * float(sum(np.fmax.reduce(z, None) for z in steps))
    reach = np.inf if chart.unplaced_water() or np.isnan(reach) else reach

    def search(points: NDArray[Any], starts: NDArray[Any], margin: float) -> NDArray[Any]:
        starts = np.full((len(points), 2), starts, float)
        found: NDArray[Any] = _native.among_centres(centres, points, starts).reshape(-1, 2)
        is_beyond = (found < -margin) | (found > shape - 1 + margin)
        found[is_beyond[:, 0] | is_beyond[:, 1]] = np.nan
        return found

    def as_gauges(points: NDArray[Any], near: NDArray[Any]) -> NDArray[Any]:
        """The search needs four centres round a point, and this only its own cell's."""
        # Where the grid is skewed, that need not be the nearest.
        moves = sites(centres, near, points).offsets.round()
        better = (near + moves).clip(0, shape - 1).astype(int)
        near = np.where(is_known[*better.T][:, None], better, near)
        offsets, is_off, is_in_a_hole = sites(centres, near, points)
        found: NDArray[Any] = near + offsets.clip(EDGE - 0.5, 0.5 - EDGE)
        found[is_off], found[is_in_a_hole] = np.nan, np.inf
        return found

    def some(first: int) -> NDArray[Any]:
        points = in_space(y[first : first + AT_ONCE], x[first : first + AT_ONCE])
        # Most grids bend so little that any start serves, and the tree is slower than the search.
        found = search(points, shape / 2, 0)
        lost = np.flatnonzero(np.isnan(found[:, 0]))
        distances, numbers = tree.query(points[lost], distance_upper_bound=reach)
        lost, nearest = lost[distances < reach], cells[numbers[distances < reach]]
        found[lost] = search(points[lost], nearest, 0.5)
        if chart.geographic:
            lost, nearest = (z[np.isnan(found[lost, 0])] for z in (lost, nearest))
            found[lost] = search(_sunk(points[lost], centres, nearest), nearest, 0.5)
        lost, nearest = (z[np.isnan(found[lost, 0])] for z in (lost, nearest))
        found[lost] = as_gauges(points[lost], nearest)
        return found

    with ThreadPoolExecutor() as pool:
        return np.concatenate([*pool.map(some, range(0, len(y) or 1, AT_ONCE))]).T
