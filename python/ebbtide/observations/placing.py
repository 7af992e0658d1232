"""Finding where positions lie among the centres of a map's cells."""

from concurrent.futures import ThreadPoolExecutor
from typing import Any

import numpy as np
from numpy.typing import NDArray

from ebbtide import _native
from ebbtide.errors import InputError
from ebbtide.gauges.places import Chart

# So many points keep their work in the cache.
AT_ONCE = 1 << 16


def place(chart: Chart, y: NDArray[Any], x: NDArray[Any]) -> NDArray[Any]:
    """Rows and columns, with the first cell's centre at 0. They are NaN off the grid."""
    if min(chart.wet.shape) < 2:
        raise InputError(f"`{chart.mask}` needs two rows and two columns to interpolate between")
    if (chart.y == chart.y[:, :1]).all() and (chart.x == chart.x[:1]).all():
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

    def in_space(y: NDArray[Any], x: NDArray[Any]) -> NDArray[Any]:
        points = chart.points(y, x) if chart.geographic else np.stack([y, x, 0 * x], axis=-1)
        return np.ascontiguousarray(points, float)

    centres, shape = in_space(chart.y, chart.x), np.array(chart.wet.shape)
    is_known = np.isfinite(centres).all(axis=-1)
    tree, cells = KDTree(centres[is_known], balanced_tree=False), np.argwhere(is_known)

    def search(points: NDArray[Any], starts: NDArray[Any], margin: float) -> NDArray[Any]:
        starts = np.full((len(points), 2), starts, float)
        found: NDArray[Any] = _native.among_centres(centres, points, starts).reshape(-1, 2)
        is_beyond = (found < -margin) | (found > shape - 1 + margin)
        found[is_beyond[:, 0] | is_beyond[:, 1]] = np.nan
        return found

    def some(first: int) -> NDArray[Any]:
        points = in_space(y[first : first + AT_ONCE], x[first : first + AT_ONCE])
        # Most grids bend so little that any start serves, and the tree is slower than the search.
        found = search(points, shape / 2, 0)
        is_lost = np.isnan(found[:, 0])
        found[is_lost] = search(points[is_lost], cells[tree.query(points[is_lost])[1]], 0.5)
        return found

    with ThreadPoolExecutor() as pool:
        return np.concatenate([*pool.map(some, range(0, len(y), AT_ONCE))]).T
