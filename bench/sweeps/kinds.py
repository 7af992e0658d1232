"""Times the suite's models beside `jax.jit` on the same cores, and checks that the gradients agree.

A first gradient includes tracing and compiling. Later ones are timed by their sweeps, with any
comparison, and as whole calls. JAX has the better of keeping every value and keeping only states.
"""

import argparse
import os
import tempfile
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from itertools import product
from statistics import geometric_mean, median
from typing import Any

import numpy as np

import ebbtide as eb
from bench.suite import models
from bench.suite.cases import SIZES, make_inputs
from bench.sweeps.examples import MEMORY, TOLERANCE, timed

COLUMNS = (
    "Model | Size | Cores | Check | First | JAX's first | Call | Sweeps | JAX | Times as fast "
    "| Reverse, in forward runs"
)


def measure(name: str, size: str, cores: list[int], repeats: int) -> tuple[str, float]:
    # JAX sizes its thread pool when it starts, so each row has a process of its own.
    os.sched_setaffinity(0, cores)
    from bench.suite.twin import jitted

    model, inputs = getattr(models, name), make_inputs(name, size)
    wrt = [key for key, x in inputs.items() if np.asarray(x).dtype == float]
    with tempfile.TemporaryDirectory() as folder, eb.Cluster(dir=folder) as cluster:
        options: Any = {"cluster": cluster, "fresh": True, "progress": False}
        options["memory"] = MEMORY // len(cores)
        tracing, traced = timed(lambda: eb.trace(partial(model, eb, np), inputs, ranks=len(cores)))
        ours = partial(eb.gradient, traced, inputs, wrt=wrt, **options)
        (first, result), *runs = (timed(ours) for _ in range(1 + repeats))
        forward = median(eb.forward(traced, inputs, **options).stats.forward_s for _ in runs)
    peers = []
    for recomputes in True, False:
        theirs = jitted(model, inputs, wrt, recomputes)
        compiling, expected = timed(theirs)
        peers.append((median(timed(theirs)[0] for _ in runs), compiling))
        for key, gradient in expected.items():
            error = np.linalg.norm(result.gradient[key].values - gradient)
            if not error < TOLERANCE * np.linalg.norm(gradient):
                raise SystemExit(f"{name}, {size}: the gradients for {key} differ")
    (jax, jax_first), call = min(peers), median(seconds for seconds, _ in runs)
    sweeps = median(run.stats.forward_s + run.stats.reverse_s for _, run in runs)
    reverse = median(run.stats.reverse_s for _, run in runs)
    check = (result.rank_check or "none").split()[0]
    figures = tracing + first, jax_first, call, sweeps, jax, jax / sweeps, reverse / forward
    cells = name, size, str(len(cores)), check, *(f"{x:.3g}" for x in figures)
    return f"| {' | '.join(cells)} |", jax / sweeps


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--models", nargs="+", choices=SIZES, default=list(SIZES))
    add("--sizes", nargs="+", choices=["small", "large"], default=["small", "large"])
    add("--cores", type=int, default=8, help="for a large case, one rank each; a small one has 1")
    add("--first-core", type=int, default=0, help="a case takes the cores from this one on")
    add("--repeats", type=int, default=3)
    given = parser.parse_args()
    cores, gains = sorted(os.sched_getaffinity(0))[given.first_core :], []
    print(f"Median seconds\n\n| {COLUMNS} |\n" + "|---" * len(COLUMNS.split("|")) + "|")
    with ProcessPoolExecutor(1, max_tasks_per_child=1) as pool:
        for name, size in product(given.models, given.sizes):
            own = cores[: given.cores if size == "large" else 1]
            line, gain = pool.submit(measure, name, size, own, given.repeats).result()
            print(line, flush=True)
            gains.append(gain)
    print(f"\nTimes as fast, in the geometric mean: {geometric_mean(gains):.2f}")


if __name__ == "__main__":
    main()
