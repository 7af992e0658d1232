"""Finding the cell of a map that holds a position."""

from collections.abc import Sequence
from functools import cached_property
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from ebbtide.errors import InputError
from ebbtide.files import Dataset
from ebbtide.files.units import METRES
from ebbtide.gauges.cells import nearest, originals, sites
from ebbtide.gauges.coordinates import as_map, holes, own_coordinates, true_coordinates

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
        self.mask, self.wet, self.geographic = mask, as_map(dataset, mask) > 0, geographic
        if self.wet.ndim != 2:
            raise InputError(
                f"`{mask}` has shape {self.wet.shape}, but must be one map: select a record"
            )
        names = (true_coordinates if geographic else own_coordinates)(dataset, mask)
        #: The inputs that hold the positions. Without them, positions are rows and columns.
        self.names = [name for name in names if name in dataset.names]
        labels = filter(None, map(dataset.label, self.names))
        self._units = {str(label.units).lower() for label in labels} & METRES.keys()
        #: The metres in a unit of `y` and of `x`. Rows, columns and a map's degrees have none.
        self.metres = [_metres(dataset, name) for name in names]
        stated = [_name_of_bounds(dataset, name) for name in names]
        #: The inputs that hold the ends of its cells, or would if they were there.
        self.bounds = [*filter(None, stated)]
        self._bounds = [
            _bounds(dataset, name, ends, wraps=geographic and axis == 1)
            for axis, (name, ends) in enumerate(zip(names, stated, strict=True))
        ]
        y, x = (
            dataset[name] if name in self.names else np.arange(extent)
            for name, extent in zip(names, self.wet.shape, strict=True)
        )
        y, x = y[:, None] if y.ndim == 1 else y, x
        y, x = np.broadcast_arrays(*(z.reshape(z.shape[-2:]) for z in (y, x)))
        is_curved = geographic and any(dataset[name].ndim > 1 for name in names)
        is_hole = holes(y, x, self.wet) if is_curved else ~np.isfinite(y + x)
        self.y, self.x = (np.where(is_hole, np.nan, z) for z in (y, x))

    @cached_property
    def is_rectilinear(self) -> bool:
        return bool((self.y == self.y[:, :1]).all() and (self.x == self.x[:1]).all())

    @cached_property
    def originals(self) -> NDArray[Any]:
        """For each cell, the flat number of the one of which it is a copy, or else its own."""
        y, x = self.y, self.x
        span = np.ptp(np.unwrap(x[0], period=360)) + abs(np.diff(x[0, :2])).sum() / 2
        if self.is_rectilinear and not (self.geographic and span > 360):
            return np.arange(self.wet.size).reshape(self.wet.shape)
        # One number in both, on land, may be a fill value.
        return originals(self.points(np.where((y == x) & ~self.wet, np.nan, y), x), self.wet)

    @property
    def is_copy(self) -> NDArray[Any]:
        return np.asarray(self.originals != np.arange(self.wet.size).reshape(self.wet.shape))

    def original(self, cells: NDArray[Any]) -> NDArray[Any]:
        """The rows and columns that stand for these."""
        return np.transpose(np.unravel_index(self.originals[*cells.T], self.wet.shape))

    def unplaced_water(self) -> str:
        """Why a position in a hole may be in water, if it may."""
        return (
            "is in no cell that has a position, and some wet cells have none: fill the holes in "
            f"`{'` and `'.join(self.names)}`, or delete their valid range if that has made them"
        ) * bool((self.wet & np.isnan(self.y)).any())

    def check_unit(self, unit: str) -> None:
        """That a table's `y` and `x`, which count this unit or `cells`, are the map's own."""
        is_counted = np.array_equal([self.y, self.x], np.indices(self.wet.shape))
        fits = is_counted if unit == "cells" else bool(self.names)
        if not fits or any(METRES[own] != METRES.get(unit, METRES[own]) for own in self._units):
            has = f"in {min(self._units)}" if self._units else "of its own" if self.names else ""
            raise InputError(
                f"the gauges' positions are in {unit}, but `{self.mask}` has "
                f"{'coordinates ' + has if has else 'only rows and columns'}: convert them"
            )
        if unit in METRES and not self._units:
            self.metres = [METRES[unit]] * 2

    def place(
        self, names: Sequence[Any], y: NDArray[Any], x: NDArray[Any], within: float = 0.0
    ) -> Placed:
        """One on land goes to the nearest wet cell, if that is `within` reach. All that cannot be
        placed are named."""
        centres, gauges = self.points(self.y, self.x), self.points(y, x)
        known = np.isfinite(centres).all(axis=-1)
        if not (known & self.wet).any():
            raise InputError(f"`{self.mask}` has no wet cell with a position")
        known &= ~self.is_copy
        cells, _ = nearest(centres, known, gauges)
        _, outside, in_a_hole = sites(centres, cells, gauges)
        is_held = self.follow_bounds(cells, y, x)
        cells, outside, in_a_hole = self.original(cells), outside & ~is_held, in_a_hole & ~is_held
        ashore = ~self.wet[*cells.T] | in_a_hole
        unknown = in_a_hole & bool(self.unplaced_water())
        moved = np.zeros(len(gauges))
        is_measured = self.geographic or all(self.metres)
        if ashore.any():
            scale = self.metres if is_measured and not self.geographic else 1
            cells[ashore], moved[ashore] = nearest(
                centres * scale, known & self.wet, gauges[ashore] * scale
            )
        within = within if is_measured else 0

        faults = []
        for gauge in np.flatnonzero(outside | unknown | (moved > within)).tolist():
            where = f"gauge `{names[gauge]}` at {self.text(f'{y[gauge]:g}', f'{x[gauge]:g}')}"
            if outside[gauge]:
                spans = (f"{np.nanmin(z):g} to {np.nanmax(z):g}" for z in (self.y, self.x))
                faults.append(f"{where} is off the grid, which spans {self.text(*spans)}")
            elif unknown[gauge]:
                faults.append(f"{where} {self.unplaced_water()}")
            elif not is_measured:
                wet = self.text(*(f"{z[*cells[gauge]]:g}" for z in (self.y, self.x)))
                faults.append(
                    f"{where} is on land, where `{self.mask}` is not positive. The nearest wet "
                    f"cell is at {wet}: put it there, since `within` needs coordinates in metres"
                )
            else:
                reach = f"{np.ceil(moved[gauge]):.0f}"
                faults.append(
                    f"{where} is on land, where `{self.mask}` is not positive. The nearest wet "
                    f"cell is {reach} m away: a `within` of "
                    f"{reach} moves it there"
                )
        if len(faults) > MOST_NAMED:
            faults[MOST_NAMED:] = [f"and {len(faults) - MOST_NAMED} more"]
        if faults:
            raise InputError("\n".join(faults))
        return Placed(cells[:, 0], cells[:, 1], moved)

    def follow_bounds(self, cells: NDArray[Any], *at: NDArray[Any]) -> NDArray[Any]:
        """Where a grid is stretched, the nearest centre may be that of the next cell. This corrects
        `cells`, and says which positions the bounds hold along both axes."""
        is_held = np.zeros(cells.shape, bool)
        for axis, bounds in enumerate(self._bounds):
            if bounds is None:
                continue
            before = cells[:, axis].copy()
            for step in 1, -1, 0:
                cell = (before + step) % len(bounds)
                first, last = bounds[cell].T - np.asarray(at[axis], float)
                if self.geographic and axis:
                    first, last = (first + 180) % 360 - 180, (last + 180) % 360 - 180
                    last[abs(last - first) > 180] = np.nan  # On the far side of the Earth
                holds = first * last <= 0
                cells[holds, axis], is_held[holds, axis] = cell[holds], True
        return np.asarray(is_held.all(axis=1))

    def text(self, y: str, x: str) -> str:
        return f"lat {y}, lon {x}" if self.geographic else f"y {y}, x {x}"

    def points(self, y: NDArray[Any], x: NDArray[Any]) -> NDArray[Any]:
        """On the sphere these are in three dimensions, where longitude has no seam."""
        if not self.geographic:
            return np.stack([y, x], axis=-1).astype(float)
        lat, lon = np.radians(y), np.radians(x)
        outward = np.cos(lat) * np.cos(lon), np.cos(lat) * np.sin(lon), np.sin(lat)
        return EARTH_RADIUS * np.stack(outward, axis=-1)


def _name_of_bounds(dataset: Dataset, name: str) -> str:
    variable = dataset.variables[name] if name in dataset.names and dataset.label(name) else None
    stated = getattr(variable, "encoding", {}) | getattr(variable, "attrs", {})
    return str(stated.get("bounds", "")) if getattr(variable, "ndim", 0) == 1 else ""


def _bounds(dataset: Dataset, name: str, ends: str, *, wraps: bool) -> NDArray[Any] | None:
    """The two ends of each cell. They are left behind when xarray changes a coordinate, and are
    then not around its points."""
    if ends not in dataset.names or dataset[ends].shape != (dataset[name].size, 2):
        return None
    first, last = dataset[ends].T - dataset[name]
    if wraps:
        first, last = (first + 180) % 360 - 180, (last + 180) % 360 - 180
    return dataset[ends] if (first * last <= 0).all() else None


def _metres(dataset: Dataset, name: str) -> float:
    if name not in dataset.names:
        return 0.0
    label = dataset.label(name)
    unit = str((label and label.units) or "").lower()
    return METRES.get(unit, 0.0) if unit else float(not name.lower().startswith(("lat", "lon")))
