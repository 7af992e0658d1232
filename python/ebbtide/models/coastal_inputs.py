"""Synthetic inputs for the coastal model.

python -m ebbtide.models.coastal_inputs --nx 96 --ny 64 --nz 4 --steps 200 --out case.npz
"""

import argparse
import math
from dataclasses import asdict, dataclass
from typing import Any

import numpy as np
from numpy.typing import NDArray

from ebbtide.models.coastal_model import DOMAIN_LENGTH, OCEAN_SALT, SECONDS_PER_METRE

TIDE_PERIOD = 44712.0


@dataclass(frozen=True)
class Case:
    """The size of a synthetic case. The defaults are those of the main job."""

    nx: int = 1024
    ny: int = 1024
    nz: int = 16
    steps: int = 20000
    gauges: int = 200
    observe_every: int = 20
    seed: int = 0


def make_inputs(case: Case) -> dict[str, Any]:
    """A shelf that is open to the west, with a ragged coast, islands and an estuary."""
    rng = np.random.default_rng(case.seed)
    dt = SECONDS_PER_METRE * (DOMAIN_LENGTH / max(case.nx, case.ny))
    y, x = np.meshgrid(
        (np.arange(case.ny) + 0.5) / case.ny, (np.arange(case.nx) + 0.5) / case.nx, indexing="ij"
    )

    def relief() -> Any:
        waves = zip(
            rng.normal(0, 12, 12), rng.normal(0, 12, 12), rng.uniform(0, 7, 12), strict=True
        )
        return sum(np.sin(a * x + b * y + phase) for a, b, phase in waves) / math.sqrt(6)

    def tide(t: NDArray[Any]) -> Any:
        return np.sin(2 * np.pi * t / TIDE_PERIOD) * np.tanh(np.maximum(t, 0) / 3600)

    channel = np.exp(-(((y - 0.5 - 0.05 * np.sin(9 * x)) / 0.06) ** 2))
    bed = 38 - 42 * x + 3 * relief() + 16 * x * channel
    mask = (bed > 4).astype(float)
    plume = np.exp(-((1 - x) ** 2 + (y - 0.5) ** 2) / 0.08)

    # Gauges crowd round the estuary, so a few tiles hold most of them.
    weight = (mask * (0.02 + plume**2)).ravel()
    cells = rng.choice(weight.size, case.gauges, replace=False, p=weight / weight.sum())
    gauge_y, gauge_x = np.unravel_index(cells, mask.shape)

    time = dt * np.arange(1, case.steps + 1)
    surface_salt = OCEAN_SALT - 1 - 8 * plume + 0.2 * relief()
    observed = time[case.observe_every - 1 :: case.observe_every, None]
    return asdict(case) | {
        "depth": np.where(mask > 0, bed, 4.0),
        "log_drag": math.log(2.5e-3) + 0.3 * relief(),
        "log_mix": math.log(5e-3) + 0.5 * relief(),
        "mask": mask,
        "sponge": 0.2 * mask * np.clip(1 - x / 0.04, 0, 1) ** 2,
        "river": 1e-4 * dt * mask * channel * np.clip((x - 0.9) / 0.1, 0, 1),
        "surface_salt": surface_salt,
        "tide": tide(time),
        "gauge_y": gauge_y,
        "gauge_x": gauge_x,
        "observed_eta": 0.9 * tide(observed - 6000 * x[gauge_y, gauge_x]),
        "observed_salt": surface_salt[gauge_y, gauge_x] + 0.5 * tide(observed),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description="Writes synthetic inputs for the coastal model.")
    for name, default in asdict(Case()).items():
        parser.add_argument("--" + name.replace("_", "-"), type=int, default=default)
    parser.add_argument("--out", required=True)
    options = vars(parser.parse_args())
    out = options.pop("out")
    np.savez(out, **make_inputs(Case(**options)))


if __name__ == "__main__":
    main()
