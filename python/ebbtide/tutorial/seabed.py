"""From a bathymetry file to the inputs of `tides`."""

import math
from pathlib import Path
from typing import Any

import numpy as np
import xarray as xr
from scipy import ndimage

from ebbtide.errors import InputError
from ebbtide.files import Dataset
from ebbtide.gauges.coordinates import holes, true_coordinates
from ebbtide.gauges.places import EARTH_RADIUS
from ebbtide.tutorial.model import GRAVITY, PERIOD

USUAL_DRAG = 0.004
LEAST_DEPTH = 4.0  # metres, since this model has no tidal flats
MOST_CELLS = 25_000_000  # about 20 degrees square of GEBCO's grid
RIM = 3  # the cells along the map's edge that follow the open sea
# The open sea's tide crosses the map in this many seconds, which drives currents through it.
CROSSING = 5400.0


def invent_gebco(path: str | Path) -> None:
    """Writes a strait with shoals and islands, laid out as GEBCO's files are."""
    rng = np.random.default_rng(4)
    lat, lon = 55 + (np.arange(240) + 0.5) / 240, 11 + (np.arange(300) + 0.5) / 240
    y, x = np.meshgrid(np.linspace(0, 1, lat.size), np.linspace(-1, 1, lon.size), indexing="ij")

    def relief(cells: float) -> Any:
        rough = ndimage.gaussian_filter(rng.normal(size=y.shape), (cells, 1.7 * cells))
        return rough / rough.std()

    ashore = (x - 0.12 * np.sin(5 * y)) / 0.75
    elevation = 13 * (ashore**4 - 1) + 5 * relief(8) + 2 * relief(2.5)
    attrs = {"standard_name": "height_above_reference_ellipsoid", "units": "m"}
    xr.Dataset(
        {"elevation": (("lat", "lon"), elevation.round().astype(np.int16), attrs)},
        {
            "lat": ("lat", lat, {"units": "degrees_north"}),
            "lon": ("lon", lon, {"units": "degrees_east"}),
        },
        {"title": "An invented sea bed"},
    ).to_netcdf(path)


def read_sea(path: str | Path, cells: int = 15_000) -> xr.Dataset:
    """The largest body of water in a file, on a grid with at most about so many wet cells."""
    fine = _read_depths(path)
    block = math.ceil(math.sqrt(int((fine.depth > 0).sum()) / cells)) or 1
    blocks = fine.fillna(0).assign(wet=fine.depth > 0).coarsen(y=block, x=block, boundary="trim")
    sea: Any = blocks.mean()
    bodies, count = ndimage.label(sea.wet.values >= 0.5)
    if count == 0:
        raise InputError(f"{path} shows no sea")
    wet = bodies == 1 + np.argmax(np.bincount(bodies.ravel())[1:])

    row, column = np.indices(wet.shape)
    inland = np.minimum.reduce([row, column, row[::-1], column[:, ::-1]])
    sponge = 0.5 * np.clip(1 - inland / RIM, 0, 1) ** 2
    if not sponge[wet].any():
        raise InputError(f"the water in {path} does not reach the map's edge, so no tide can enter")

    depth = np.maximum(sea.depth.values / np.maximum(sea.wet.values, 0.5), LEAST_DEPTH)
    dy, dx = (_spacing(sea.lat.values, sea.lon.values, axis) for axis in (0, 1))
    longest = 0.9 / (math.sqrt(GRAVITY * depth[wet].max()) * math.hypot(1 / dx, 1 / dy))
    steps = math.ceil(1.25 * PERIOD / longest)
    along = (row * dy + column * dx) / (wet.shape[0] * dy + wet.shape[1] * dx)
    maps = {
        "depth": (depth, "m"),
        "log_drag": (math.log(USUAL_DRAG), "1"),
        "sponge": (sponge, "1"),
        "lag": (2 * np.pi * CROSSING / PERIOD * along, "radian"),
    }
    inputs = {
        name: (("y", "x"), np.where(wet, values, np.nan), {"units": units})
        for name, (values, units) in maps.items()
    }
    numbers = {"dx": dx, "dy": dy, "dt": 1.25 * PERIOD / steps, "steps": steps}
    coords = {"lat": sea.lat, "lon": sea.lon}
    return xr.Dataset({"mask": (("y", "x"), wet), **inputs, **numbers}, coords)


def _read_depths(path: str | Path) -> xr.Dataset:
    """GEBCO's `elevation` counts upwards. Ocean models' own grids count downwards."""
    file = Dataset(path)
    signs = {"elevation": -1, "bathymetry": 1, "depth": 1}
    name = next((name for name in file.names if name.lower() in signs), None)
    if name is not None and np.size(file.variables[name]) > MOST_CELLS:
        raise InputError(f"{path} has over {MOST_CELLS:,} cells: take a smaller area")
    if name is None or file[name].ndim != 2:
        found = ", ".join(file.names)
        raise InputError(f"{path} has no map named {' or '.join(signs)}, only {found}")
    lat, lon = (file[each] for each in true_coordinates(file, name))
    lat, lon = np.broadcast_arrays(lat[:, None] if lat.ndim == 1 else lat, lon)
    if holes(lat, lon, np.full(lat.shape, True)).any():
        raise InputError(f"the coordinates in {path} have holes, so its cells cannot be merged")
    depth = np.maximum(signs[name.lower()] * file[name], 0.0)
    maps = {"depth": depth, "lat": lat, "lon": np.unwrap(lon, period=360)}
    return xr.Dataset({key: (("y", "x"), values) for key, values in maps.items()})


def _spacing(lat: Any, lon: Any, axis: int) -> float:
    """The usual metres from one cell to the next."""
    north, east = (np.gradient(np.radians(angle), axis=axis) for angle in (lat, lon))
    return EARTH_RADIUS * float(np.median(np.hypot(north, east * np.cos(np.radians(lat)))))
