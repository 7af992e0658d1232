"""The share of the threads' work that is outside kernels, with large tiles and with small ones.

Each case's gradient must agree with that of one rank.
"""

import argparse
import tempfile
from statistics import median
from typing import Any

import numpy as np

import ebbtide as eb
from ebbtide.models.coastal_inputs import Case, make_inputs
from ebbtide.models.coastal_model import coastal

CASES = {
    "the main job's tiles": (Case(nx=330, ny=160, steps=600, gauges=10), 25),
    "small tiles": (Case(nx=128, ny=128, nz=4, steps=600, gauges=20), 64),
}
TOLERANCE = 1e-11


def measure(case: Case, ranks: int, threads: int, repeats: int) -> list[tuple[float, float]]:
    """The seconds in kernels and in other work, for each run."""
    inputs, runs = make_inputs(case), []
    traced = eb.trace(coastal, inputs, ranks=ranks)
    with tempfile.TemporaryDirectory() as folder, eb.Cluster(dir=folder) as cluster:
        options: Any = {"cluster": cluster, "threads": threads, "progress": False}
        serial = eb.gradient(coastal, inputs, ranks=1, **options)
        for _ in range(1 + repeats):
            profile = eb.profile(traced, inputs, memory="128MiB", **options)
            for name, wanted in serial.gradient.items():
                error = np.linalg.norm(profile.result.gradient[name].values - wanted.values)
                if not error < TOLERANCE * np.linalg.norm(wanted.values):
                    raise SystemExit(f"the gradient for {name} is not that of one rank")
            kernels, other = (sum(profile.threads[key]) for key in ("kernels_s", "other_s"))
            runs.append((kernels, other))
    return runs[1:]  # The first run compiles.


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--threads", type=int, default=2)
    parser.add_argument("--repeats", type=int, default=3)
    given = parser.parse_args()
    print("| Case | Kernels, s | Other work, s | Its share: median (worst) |\n|---|---|---|---|")
    for name, (case, ranks) in CASES.items():
        runs = measure(case, ranks, given.threads, given.repeats)
        kernels, other = map(median, zip(*runs, strict=True))
        shares = [outside / (inside + outside) for inside, outside in runs]
        share = f"{median(shares):.1%} ({max(shares):.1%})"
        print(f"| {name} | {kernels:.2f} | {other:.2f} | {share} |", flush=True)


if __name__ == "__main__":
    main()
