"""The drag that the tutorial hides, and what tide gauges would read if it were real."""

from typing import Any

import numpy as np
import pandas as pd
import xarray as xr

import ebbtide as eb
from ebbtide.tutorial.model import GAUGE_ERROR, tides

START = "2025-06-01 00:00"
READ_EVERY = 600.0  # seconds


def hidden_drag(sea: xr.Dataset) -> xr.DataArray:
    """Patches of rough and smooth bed, with up to 2.5 times more or less drag than the guess."""
    north, east = (
        np.indices(sea.mask.shape)[axis] * float(sea[d]) for axis, d in enumerate(("dy", "dx"))
    )
    area = float(sea.mask.sum() * sea.dx * sea.dy)
    y, x = (2 * np.pi * metres / np.sqrt(area) for metres in (north, east))
    return sea.log_drag + 0.6 * np.sin(1.1 * y + 0.5) * np.cos(1.2 * x) + 0.3 * np.sin(0.7 * y + x)


def observe(sea: xr.Dataset, log_drag: xr.DataArray, gauges: int, **options: Any) -> pd.DataFrame:
    """A table of noisy readings, from gauges that are spread over the sea."""
    north, east = np.nonzero(sea.sponge.values == 0)
    places = np.stack([north * float(sea.dy), east * float(sea.dx)], axis=1)
    chosen, distance = [], np.full(len(places), np.inf)
    for _ in range(min(gauges, len(places))):
        chosen.append(np.argmax(distance))
        distance = np.minimum(distance, np.hypot(*(places - places[chosen[-1]]).T))
    cells = north[chosen], east[chosen]
    names = [f"G{number + 1:03}" for number in range(len(chosen))]
    stations = pd.DataFrame(
        {"station": names, "lat": sea.lat.values[cells], "lon": sea.lon.values[cells]}
    )

    seconds = np.arange(READ_EVERY, float(sea.steps * sea.dt), READ_EVERY)
    times = pd.DataFrame({"time": pd.Timestamp(START) + pd.to_timedelta(seconds, unit="s")})
    table = times.merge(stations, how="cross").assign(eta=0.0)
    real = eb.with_gauges(sea.assign(log_drag=log_drag), table, start=START)
    levels = eb.forward(tides, real, **options).outputs["level"].values
    steps = np.floor(seconds / float(sea.dt) + 0.5).astype(int) - 1
    noise = np.random.default_rng(0).normal(0, GAUGE_ERROR, len(table))
    return table.assign(eta=(levels[steps].ravel() + noise).round(4))


def drag_error(log_drag: xr.DataArray, truth: xr.DataArray) -> float:
    """The root mean square error over all wet cells."""
    return float(np.sqrt(((log_drag - truth) ** 2).mean()))
