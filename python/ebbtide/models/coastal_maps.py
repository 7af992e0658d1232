"""A picture of a coastal gradient."""

import numpy as np
from matplotlib import colormaps
from matplotlib.colors import Normalize, SymLogNorm
from matplotlib.figure import Figure

from ebbtide.files import Dataset

TITLES = {"depth": "depth", "log_drag": "log of bed drag", "log_mix": "log of vertical mixing"}
LAND = "#b9ae96"


def draw(inputs: Dataset, result: Dataset) -> Figure:
    """The sea bed with its gauges, beside the misfit's sensitivity to each parameter."""
    wet = inputs["mask"] > 0
    figure = Figure(figsize=(12, 8), layout="constrained")
    figure.suptitle(f"The coastal model: misfit {float(result['misfit']):.6g}")
    maps = [("Depth in metres, and the gauges", inputs["depth"], "Blues", Normalize(vmin=0))]
    for name, title in TITLES.items():
        gradient = result["gradient_" + name]
        # Sensitivity spans decades, from the gauges' own cells to the open shelf.
        typical, most = np.percentile(np.abs(gradient[wet]), [50, 99.9])
        scale = SymLogNorm(10 ** np.floor(np.log10(typical or 1.0)), vmin=-most, vmax=most)
        maps.append((f"Gradient for {title}", gradient, "RdBu_r", scale))

    for axes, (title, field, colours, norm) in zip(figure.subplots(2, 2).flat, maps, strict=True):
        palette = colormaps[colours].with_extremes(bad=LAND)
        image = axes.imshow(np.where(wet, field, np.nan), palette, norm, origin="lower")
        axes.plot(inputs["gauge_x"], inputs["gauge_y"], "k.", markersize=3)
        axes.set(title=title, xticks=[], yticks=[])
        figure.colorbar(image, shrink=0.8)
    return figure
