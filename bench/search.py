"""How many gradients a calibration takes for 30 iterations, and how low its cost has come by then.

These are counts, so the machine does not matter.
"""

import tempfile
from pathlib import Path
from typing import Any

import numpy as np

import ebbtide as eb
from ebbtide import tutorial
from ebbtide.models.coastal_inputs import Case, make_inputs


def main(folder: Path) -> None:
    tutorial.invent_gebco(folder / "gebco.nc")
    sea = tutorial.read_sea(folder / "gebco.nc", cells=1000)
    table = tutorial.observe(sea, tutorial.hidden_drag(sea), 30)
    tides = tutorial.tides, eb.with_gauges(sea, table, start=tutorial.START, units="m")
    coastal = "coastal", make_inputs(Case(nx=48, ny=32, nz=2, steps=200, gauges=20))
    drag, depth = np.asarray(sea.log_drag), coastal[1]["depth"]
    rough = np.random.default_rng(0).random(depth.shape)
    both = {"wrt": ["depth", "log_drag"], "bounds": {"depth": (4, None), "log_drag": (-9, -3)}}
    cases: dict[str, Any] = {
        "tides": (tides, {}),
        "tides, smoothed prior": (tides, {"prior_sigma": 0.5, "smoothing": 3}),
        "tides, tight bounds": (tides, {"bounds": (drag - 0.3, drag + 0.3)}),
        "tides, both": (
            tides,
            {"bounds": (drag - 0.3, drag + 0.3), "prior_sigma": 0.5, "smoothing": 3},
        ),
        "coastal": (coastal, both),
        "coastal, smoothed prior": (
            coastal,
            both | {"prior_sigma": {"depth": 1.0, "log_drag": 0.5}, "smoothing": 3},
        ),
        "coastal, smoothed to bounds": (
            coastal,
            {"wrt": "depth", "bounds": (depth.min(), depth.max()), "smoothing": 3},
        ),
        "coastal, uneven bounds": (
            coastal,
            {"wrt": "depth", "bounds": (depth - rough, depth + rough), "scale": 1, "smoothing": 3},
        ),
        "coastal, no tolerance": (coastal, both | {"prior_sigma": 0.5, "tolerance": 0}),
    }
    with eb.Cluster(dir=folder / "cluster") as cluster:
        common = {"cluster": cluster, "logbook": folder, "progress": False, "iterations": 30}
        for name, (problem, settings) in cases.items():
            best = eb.calibrate(*problem, **common | settings)
            early = best.history.cost[best.history.gradients <= 20][-1]
            print(
                f"{name}: cost {early:.6g} within 20 gradients, and {best.cost:.6g} after "
                f"{best.stats.gradients} in {best.iterations} iterations: {best.reason}",
                flush=True,
            )


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        main(Path(scratch))
