"""The tutorial's maps, and its convergence plot."""

from collections.abc import Sequence

import numpy as np
import xarray as xr
from matplotlib.colors import LogNorm, Normalize
from matplotlib.figure import Figure
from matplotlib.ticker import FormatStrFormatter, NullFormatter

import ebbtide as eb
from ebbtide.tutorial.seabed import USUAL_DRAG

LAND = "#d9d2c0"


def draw(
    inputs: xr.Dataset, truth: xr.DataArray, best: eb.Calibration, errors: Sequence[float]
) -> Figure:
    """`errors` has the error of the drag at each iteration."""
    figure = Figure(figsize=(13, 8.5), dpi=80, layout="compressed")
    places = figure.add_gridspec(2, 4, height_ratios=(2, 1))
    found = best.fields["log_drag"]
    drags = LogNorm(USUAL_DRAG / 2.5, USUAL_DRAG * 2.5)
    maps = [
        ("Depth in metres, and gauges", inputs.depth, "Blues", Normalize(vmin=0)),
        ("Hidden drag", np.exp(truth), "viridis", drags),
        ("Recovered drag", np.exp(found), "viridis", drags),
        ("Error in the log of the drag", found - truth, "RdBu_r", Normalize(-1, 1)),
    ]
    row = [figure.add_subplot(places[0, column]) for column in range(4)]
    for axes, (title, field, colours, norm) in zip(row, maps, strict=True):
        mesh = axes.pcolormesh(inputs.lon, inputs.lat, field, cmap=colours, norm=norm)
        aspect = 1 / np.cos(np.radians(float(inputs.lat.mean())))
        axes.set(title=title, facecolor=LAND, aspect=aspect)
        axes.locator_params(nbins=4)
        axes.xaxis.set_major_formatter("{x:g}°E")
        axes.yaxis.set_major_formatter("{x:g}°N")
        axes.tick_params(labelleft=axes is row[0])
        bar = figure.colorbar(mesh, location="bottom", shrink=0.9)
        if norm is drags:
            bar.set_ticks([USUAL_DRAG / 2, USUAL_DRAG, USUAL_DRAG * 2])
            bar.ax.xaxis.set(
                major_formatter=FormatStrFormatter("%g"), minor_formatter=NullFormatter()
            )
    row[0].plot(inputs.gauge_lon, inputs.gauge_lat, ".", color="crimson", markersize=4)

    left, right = figure.add_subplot(places[1, :2]), figure.add_subplot(places[1, 2:])
    left.axhline(inputs.sizes["reading"] / 2, color="grey", linestyle=":", label="noise alone")
    best.plot(left)
    left.set_title("Fit to the gauges")
    right.plot(errors, ".-")
    right.set(title="Error in the log of the drag, rms", xlabel="iteration", ylim=(0, None))
    return figure
