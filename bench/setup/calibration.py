"""What a calibration of the main job spends outside its sweeps, for each gradient.

That does not depend on the number of steps, so this runs the main job's grid for only a few. It
prints the seconds, and their part of a whole gradient that takes `--gradient-s`.
"""

import argparse
import os
import tempfile
from dataclasses import replace
from pathlib import Path

import numpy as np

import ebbtide as eb
from bench.cases import BENCHMARKS
from ebbtide.models.coastal_inputs import make_inputs

AIM = 0.02


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--gradient-s", type=float, required=True, help="from `make bench`")
    parser.add_argument("--iterations", type=int, default=16, help="the optimiser recalls ten")
    parser.add_argument("--cluster", type=Path)
    options = parser.parse_args()
    job = BENCHMARKS["main"]
    inputs = make_inputs(replace(job.case, steps=40))
    marks = []

    with tempfile.TemporaryDirectory() as folder:
        best = eb.calibrate(
            "coastal",
            inputs,
            ranks=job.ranks,
            memory=job.memory,
            bounds={"depth": (2, 100), "log_drag": (-9, -3), "log_mix": (-9, -1)},
            scale={"depth": 1.0, "log_drag": 0.5, "log_mix": 0.5},
            prior_sigma=100,  # With a firm prior, so short a run would converge at once.
            smoothing=10,
            iterations=options.iterations,
            tolerance=0,
            callback=lambda now: marks.append(now.stats),
            cluster=options.cluster,
            dir=None if options.cluster else folder,
            logbook=folder,
            fresh=True,
        )
    if best.stats.computed != best.stats.gradients or best.iterations < max(options.iterations, 2):
        raise SystemExit(f"not every gradient ran:\n{best}")
    if not best.misfit < best.history.misfit[0]:
        raise SystemExit(f"the misfit did not fall:\n{best}")

    outside = np.array([mark.total_s - mark.sweeps_s for mark in marks])
    each = (np.diff(outside) / np.diff([mark.gradients for mark in marks]))[1:]
    print(f"load average {os.getloadavg()[0]:.0f}, {len(os.sched_getaffinity(0))} cores")
    print(f"once, up to the first iteration: {outside[1]:.1f} s outside the sweeps")
    for name, seconds in {"median": np.median(each), "worst": each.max()}.items():
        part = seconds / options.gradient_s
        verdict = "within" if part < AIM else "MISSES"
        print(f"each gradient, {name}: {seconds:.2f} s, {part:.2%}, which {verdict} {AIM:.0%}")
    later = marks[-1].gradients - marks[0].gradients
    sent = (marks[-1].sent_bytes - marks[0].sent_bytes) / later
    print(f"sent: {marks[0].sent_bytes / 1e6:.1f} MB at first, then {sent / 1e6:.1f} MB each")


if __name__ == "__main__":
    main()
