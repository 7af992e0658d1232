"""Finding the cell of a map that holds a position."""

from collections.abc import Sequence
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from ebbtide.errors import InputError
from ebbtide.files import Dataset
from ebbtide.files.axes import is_geographic

EARTH_RADIUS = 6371e3
MOST_NAMED = 20


class Placed(NamedTuple):
    """For each gauge: its cell, and how far it was moved to reach water."""

    rows: NDArray[Any]
    columns: NDArray[Any]
    moved: NDArray[Any]


class Chart:
    """Where the cells of a mask are: by latitude and longitude, or in the map's own y and x."""

    def __init__(self, dataset: Dataset, mask: str, *, geographic: bool) -> None:
        self.mask, self.wet, self.geographic = mask, dataset[mask] > 0, geographic
        if self.wet.ndim != 2:
            raise InputError(f"`{mask}` has shape {self.wet.shape}, but must have the axes (y, x)")
        label = dataset.label(mask)
        if geographic:
            names = latitude_and_longitude(dataset, mask)
            if names is None:
                raise InputError(
                    f"the gauges have latitudes and longitudes, but the cells of `{mask}` have "
                    "none: add the inputs `lat` and `lon`, with one or two axes"
                )
        else:
            names = label.order if label else ("y", "x")
        #: The inputs that hold the positions. Without them, positions are rows and columns.
        self.names = [name for name in names if name in dataset.names]
        y, x = (
            dataset[name] if name in self.names else np.arange(extent)
            for name, extent in zip(names, self.wet.shape, strict=True)
        )
        self.y, self.x = np.broadcast_arrays(y[:, None] if y.ndim == 1 else y, x)

    def place(
        self, names: Sequence[Any], y: NDArray[Any], x: NDArray[Any], within: float = 0.0
    ) -> Placed:
        """One on land goes to the nearest wet cell, if that is `within` reach. All that cannot be
        placed are named."""
        centres, gauges = self._points(self.y, self.x), self._points(y, x)
        known = np.isfinite(centres).all(axis=-1)
        if not (known & self.wet).any():
            raise InputError("the mask has no wet cell")
        cells, _ = _nearest(centres, known, gauges)
        ashore = ~self.wet[tuple(cells.T)]
        outside = ~np.array([_holds(centres, *pair) for pair in zip(cells, gauges, strict=True)])
        moved = np.zeros(len(gauges))
        if ashore.any():
            cells[ashore], moved[ashore] = _nearest(centres, known & self.wet, gauges[ashore])

        faults = []
        for gauge in np.flatnonzero(outside | (moved > within)).tolist():
            where = f"gauge `{names[gauge]}` at {self._text(f'{y[gauge]:g}', f'{x[gauge]:g}')}"
            if outside[gauge]:
                spans = (f"{np.nanmin(z):g} to {np.nanmax(z):g}" for z in (self.y, self.x))
                faults.append(f"{where} is off the grid, which spans {self._text(*spans)}")
            else:
                reach = f"{np.ceil(moved[gauge]):.0f}"
                faults.append(
                    f"{where} is on land, where `{self.mask}` is not positive. The nearest wet "
                    f"cell is {reach}{' m' if self.geographic else ''} away: a `within` of "
                    f"{reach} moves it there"
                )
        if len(faults) > MOST_NAMED:
            faults[MOST_NAMED:] = [f"and {len(faults) - MOST_NAMED} more"]
        if faults:
            raise InputError("\n".join(faults))
        return Placed(cells[:, 0], cells[:, 1], moved)

    def _text(self, y: str, x: str) -> str:
        return f"lat {y}, lon {x}" if self.geographic else f"y {y}, x {x}"

    def _points(self, y: NDArray[Any], x: NDArray[Any]) -> NDArray[Any]:
        """On the sphere these are in three dimensions, where longitude has no seam."""
        if not self.geographic:
            return np.stack([y, x], axis=-1).astype(float)
        lat, lon = np.radians(y), np.radians(x)
        outward = np.cos(lat) * np.cos(lon), np.cos(lat) * np.sin(lon), np.sin(lat)
        return EARTH_RADIUS * np.stack(outward, axis=-1)


def latitude_and_longitude(dataset: Dataset, name: str) -> tuple[str, ...] | None:
    """The inputs that say where on Earth the cells of a map are."""
    label, shape = dataset.label(name), dataset[name].shape

    def fits(role: str, axis: int, other: str) -> bool:
        theirs = dataset.label(other)
        if not is_geographic(role, other, dataset.variables[other] if theirs else None):
            return False
        if label and theirs:
            return theirs.order in (label.order, (label.order[axis],))
        return dataset[other].shape in (shape, (shape[axis],))

    found = [
        next((other for other in dataset.names if fits(role, axis, other)), "")
        for axis, role in enumerate("yx")
    ]
    return tuple(found) if all(found) else None


def _nearest(centres: NDArray[Any], among: NDArray[Any], points: NDArray[Any]) -> tuple[Any, Any]:
    from scipy.spatial import KDTree

    distance, found = KDTree(centres[among], balanced_tree=False).query(points)
    return np.argwhere(among)[found], distance


def _holds(centres: NDArray[Any], cell: NDArray[Any], point: NDArray[Any]) -> bool:
    """Whether a point lies in the cell nearest to it, and not past the edge of the grid."""
    sides, is_edge = [], []
    for axis, step in enumerate(np.eye(2, dtype=int)):
        ends = [np.clip(cell + way * step, 0, np.array(centres.shape[:2]) - 1) for way in (-1, 1)]
        before, after = (end if np.isfinite(centres[*end]).all() else cell for end in ends)
        sides.append((centres[*after] - centres[*before]) / max(after[axis] - before[axis], 1))
        is_edge.append([before[axis] == cell[axis], after[axis] == cell[axis]])
    offset = point - centres[*cell]
    along = np.linalg.lstsq(np.transpose(sides), offset)[0]
    is_past = np.column_stack([-along, along]) > 0.5 + 1e-3
    return np.linalg.norm(offset) <= np.linalg.norm(sides) and not (is_past & is_edge).any()
