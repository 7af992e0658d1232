"""Times each example beside its serial `jax.jit` version on the same cores, and checks both agree.

Neither side's compiling is timed. Ebbtide's times are those of its sweeps; `wait` is the whole
call on a warm cluster, with the model already traced.
"""

import argparse
import importlib
import os
import sys
import tempfile
import time
from collections import defaultdict
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from itertools import product
from pathlib import Path
from statistics import median
from typing import Any

import numpy as np

import ebbtide as eb

# For each example and size: the arguments of its `make_inputs`.
SIZES: dict[str, dict[str, tuple[int, ...]]] = {
    "drifters": {"small": (64, 400, 2000), "large": (512, 200_000, 200)},
    "groundwater": {"small": (16, 200), "large": (160, 10)},
    "flood": {"small": (48, 1000), "large": (512, 300)},
    "channel": {"small": (32, 8, 1000), "large": (256, 20, 100)},
    "coupled": {"small": (48, 2000), "large": (512, 300)},
}
TOLERANCE = 1e-8
MEMORY = 4 * 2**30  # for all the ranks together; JAX has no limit


def timed(function: Callable[[], Any]) -> tuple[float, Any]:
    started = time.perf_counter()
    answer = function()
    return time.perf_counter() - started, answer


def measure(name: str, size: str, cores: int, repeats: int) -> dict[str, list[float]]:
    example, serial = (importlib.import_module(module) for module in (name, f"serial.{name}"))
    inputs = example.make_inputs(*SIZES[name][size])
    traced = eb.trace(getattr(example, name), inputs, ranks=cores)
    jitted = importlib.import_module("serial").jitted
    jax_forward, jax_gradient = jitted(serial.misfit, inputs, traced.default_wrt)
    seconds: dict[str, list[float]] = defaultdict(list)
    with tempfile.TemporaryDirectory() as folder, eb.Cluster(dir=folder) as cluster:
        options: Any = {"cluster": cluster, "threads": cores, "fresh": True, "progress": False}
        options["memory"] = MEMORY // cores
        for _ in range(1 + repeats):
            plain = eb.forward(traced, inputs, **options)
            wait, ours = timed(lambda: eb.gradient(traced, inputs, **options))
            seconds["jax forward"].append(timed(jax_forward)[0])
            theirs, (_, expected) = timed(jax_gradient)
            for parameter, gradient in expected.items():
                error = np.linalg.norm(ours.gradient[parameter].values - gradient)
                if ours.stats.reused or not error < TOLERANCE * np.linalg.norm(gradient):
                    raise SystemExit(f"{name}, {size}: the gradients for {parameter} differ")
            seconds["forward"].append(plain.stats.forward_s)
            seconds["reverse"].append(ours.stats.reverse_s)
            seconds["gradient"].append(ours.stats.forward_s + ours.stats.reverse_s)
            seconds["wait"].append(wait)
            seconds["jax gradient"].append(theirs)
    return {label: runs[1:] for label, runs in seconds.items()}  # The first round compiles.


def row(name: str, size: str, first_core: int, cores: int, repeats: int) -> str:
    # JAX sizes its thread pool when it starts, so each row has a process of its own.
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[first_core : first_core + cores])
    sys.path.insert(0, str(Path(__file__).parents[2] / "examples"))
    seconds = measure(name, size, cores, repeats)
    typical = {label: median(runs) for label, runs in seconds.items()}
    labels = ["forward", "jax forward", "gradient", "jax gradient", "wait"]
    cells = [f"{typical[label]:.3f} ({max(seconds[label]):.3f})" for label in labels]
    speed_up = typical["jax gradient"] / typical["gradient"]
    reverse = typical["reverse"] / typical["forward"]
    return f"| {name} | {size} | {cores} | {' | '.join(cells)} | {speed_up:.1f} | {reverse:.1f} |"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--examples", nargs="+", choices=SIZES, default=list(SIZES))
    add("--sizes", nargs="+", choices=["small", "large"], default=["small", "large"])
    add("--cores", type=int, default=8, help="for a large case, one rank each; a small one has 1")
    add("--first-core", type=int, default=0, help="a case takes the cores from this one on")
    add("--repeats", type=int, default=3)
    given = parser.parse_args()
    most_cores = min(given.cores, len(os.sched_getaffinity(0)) - given.first_core)
    print("Seconds: median (worst)\n")
    print(
        "| Example | Size | Cores | Forward | JAX forward | Gradient | JAX gradient | Wait "
        "| Times as fast | Reverse, in forward runs |\n" + "|---" * 10 + "|"
    )
    with ProcessPoolExecutor(1, max_tasks_per_child=1) as pool:
        for name, size in product(given.examples, given.sizes):
            cores = most_cores if size == "large" else 1
            line = pool.submit(row, name, size, given.first_core, cores, given.repeats)
            print(line.result(), flush=True)


if __name__ == "__main__":
    main()
