"""What the search alone takes for the main job's controls, with smoothing and with bounds that are
met. Gauges see the fields directly, so that no model need run."""

import argparse
import hashlib
import os
import time
from dataclasses import replace

import numpy as np

from bench.cases import BENCHMARKS
from ebbtide import _native
from ebbtide.calibration.controls import Controls
from ebbtide.files import Dataset
from ebbtide.models.coastal_inputs import make_inputs

NAMES = "depth", "log_drag", "log_mix"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--iterations", type=int, default=50)
    parser.add_argument("--fields", type=int, default=3, choices=[1, 2, 3])
    parser.add_argument("--bound", type=float, default=1.5, help="in the prior's sigmas")
    options = parser.parse_args()
    wet = make_inputs(replace(BENCHMARKS["main"].case, steps=40))["mask"] > 0
    names = NAMES[: options.fields]
    dataset, free = Dataset({x: np.zeros(wet.shape) for x in names}), dict.fromkeys(names, wet)
    random, size = np.random.default_rng(1), int(wet.sum()) * len(names)
    gauges = random.choice(size, 2000 * len(names), replace=False)
    seen, weights = random.normal(size=gauges.size), 10 ** random.uniform(0, 2, gauges.size)

    began = time.monotonic()
    bounds = -options.bound, options.bound
    unset = dict.fromkeys(("scale", "prior_mean"))
    controls = Controls(dataset, free, free, bounds=bounds, prior_sigma=1, smoothing=10, **unset)
    search = _native.Search(controls.native, options.iterations, 0, False)
    cores, load = len(os.sched_getaffinity(0)), os.getloadavg()[0]
    print(f"{size} free values, {cores} cores, load average {load:.0f}")
    print(f"set-up: {time.monotonic() - began:.1f} s", flush=True)

    waits: list[float] = []
    began = time.monotonic()
    while isinstance(step := search.advance(), _native.Question) or not step.end:
        if isinstance(step, _native.Question):
            waits.append(time.monotonic() - began)
            errors, gradient = step.values[gauges] - seen, np.zeros(size)
            gradient[gauges] = weights * errors
            began = time.monotonic()
            search.tell(float(np.sum(weights * errors**2)) / 2, gradient)
    print("between gradients:", *(f"{x:.2f}" for x in waits))
    print(f"median {np.median(waits):.2f} s, worst {max(waits):.2f} s")
    pressed = np.count_nonzero(abs(step.values) > 0.999 * options.bound)
    checksum = hashlib.sha256(step.values).hexdigest()[:12]
    print(f"cost {step.misfit + step.prior:.3f}, {pressed} values on bounds, checksum {checksum}")


if __name__ == "__main__":
    main()
