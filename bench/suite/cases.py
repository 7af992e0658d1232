"""The inputs of each model, small and large. The gradient is for all the real ones."""

from typing import Any

import numpy as np

# The cells along a side and the steps, for the small case and for the large one.
SIZES = {
    "weno": ((48, 60), (256, 20)),
    "shallow_water": ((64, 300), (512, 50)),
    "flood": ((64, 1000), (768, 100)),
    "closure": ((48, 200), (384, 30)),
    "tracers": ((32, 100), (192, 30)),
    "particles": ((48, 300), (512, 40)),
    "mesh": ((64, 1000), (1000, 50)),
    "implicit": ((64, 100), (512, 10)),
    "acoustic": ((48, 150), (256, 50)),
}


def make_inputs(name: str, size: str) -> dict[str, Any]:
    n, steps = SIZES[name][size == "large"]
    plane, rng = (n, n), np.random.default_rng(0)
    shapes: dict[str, dict[str, tuple[int, ...]]] = {
        "weno": {"dye": (8, *plane)},
        "shallow_water": {"depth": plane, "manning": plane},
        "flood": {"depth": plane, "bed": plane, "manning": plane},
        "closure": {
            "heat": plane,
            "first": (4, 16),
            "bias": (16,),
            "second": (16, 16),
            "last": (16,),
        },
        "tracers": {"tracers": (20, 8, *plane), "mixing": plane, "rate": (20,)},
        "particles": {"start": (n * n, 3), "u": plane, "v": plane},
        "mesh": {"head": (n * n,), "conductance": (2 * n * (n - 1),)},
        "implicit": {"heat": plane, "capacity": plane},
        "acoustic": {"pressure": (48, *plane), "speed": (48, *plane)},
    }
    inputs: dict[str, Any] = {key: rng.uniform(0.5, 1.5, x) for key, x in shapes[name].items()}
    if name == "mesh":
        cells = np.arange(n * n).reshape(plane)
        faces = [np.stack([x[:-1], x[1:]], axis=-1).reshape(-1, 2) for x in (cells, cells.T)]
        inputs["faces"] = np.unique(np.concatenate(faces), axis=0)
    return inputs | {"steps": steps}
