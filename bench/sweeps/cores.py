"""Times the suite's large models on one core and on several, as one rank and as a rank a core."""

import argparse
import os
import tempfile
from functools import partial
from statistics import median
from typing import Any

import numpy as np

import ebbtide as eb
from bench.suite import models
from bench.suite.cases import SIZES, make_inputs
from bench.sweeps.examples import MEMORY


def sweeps(name: str, ranks: int, threads: int, repeats: int) -> tuple[float, str]:
    """Their median seconds, and the result's checksum."""
    inputs = make_inputs(name, "large")
    traced = eb.trace(partial(getattr(models, name), eb, np), inputs, ranks=ranks)
    options: Any = {"threads": threads, "memory": MEMORY // ranks, "fresh": True, "progress": False}
    options["wrt"] = [key for key, x in inputs.items() if np.asarray(x).dtype == float]
    with tempfile.TemporaryDirectory() as folder, eb.Cluster(dir=folder) as cluster:
        runs = [eb.gradient(traced, inputs, cluster=cluster, **options) for _ in range(repeats)]
    return median(run.stats.forward_s + run.stats.reverse_s for run in runs), runs[0].checksum


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--models", nargs="+", choices=SIZES, default=list(SIZES))
    add("--cores", type=int, default=8)
    add("--first-core", type=int, default=0, help="it takes the cores from this one on")
    add("--repeats", type=int, default=3)
    given = parser.parse_args()
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[given.first_core :][: given.cores])
    print("| Model | One core, s | Gain on one rank | Gain on a rank a core |\n|---|---|---|---|")
    for name in given.models:
        layouts = (1, 1), (1, given.cores), (given.cores, given.cores)
        (one, bits), (shared, shared_bits), (divided, _) = (
            sweeps(name, ranks, threads, given.repeats) for ranks, threads in layouts
        )
        if bits != shared_bits:
            raise SystemExit(f"{name}: the threads changed the result")
        print(f"| {name} | {one:.3g} | {one / shared:.2g} | {one / divided:.2g} |", flush=True)


if __name__ == "__main__":
    main()
