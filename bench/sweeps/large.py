"""Runs a coastal gradient with 30 million parameters, or with a million steps, beside one of a
tenth the size, and checks the answers.

A gradient is checked against a central difference of two plain runs, along a smooth direction, and
against the same gradient on another number of ranks with another budget.
"""

import argparse
import json
import os
import tempfile
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np

from bench.cases import PARAMETERS
from bench.timing import ebbtide
from ebbtide.models.coastal_inputs import Case, make_inputs

STEP = 1e-5
DIFFERENCE_TOLERANCE, RANKS_TOLERANCE = 1e-5, 1e-11


@dataclass(frozen=True)
class Job:
    case: Case
    ranks: int
    mib: int
    # For the checks, which get a quarter more memory in all.
    other_ranks: int


JOBS = {
    "wide-tenth": Job(Case(nx=1012, ny=1012, nz=4, steps=1000), ranks=51, mib=64, other_ranks=32),
    "wide": Job(Case(nx=3200, ny=3200, nz=4, steps=1000), ranks=512, mib=64, other_ranks=320),
    "long-tenth": Job(Case(nx=128, ny=128, nz=4, steps=100_000), ranks=64, mib=128, other_ranks=6),
    "long": Job(Case(nx=128, ny=128, nz=4, steps=1_000_000), ranks=64, mib=128, other_ranks=6),
}


def run(
    inputs: dict[str, Any], command: str, *options: object
) -> tuple[dict[str, Any], dict[str, Any]]:
    """The command's report and its result, from an empty store."""
    with tempfile.TemporaryDirectory() as name:
        given, out, store = (Path(name, file) for file in ("inputs.npz", "out.npz", "store"))
        np.savez(given, **inputs)
        cores = sorted(os.sched_getaffinity(0))
        report = ebbtide(cores, command, "coastal", given, *options, "--out", out, "--dir", store)
        if report["reused"] or report["steps"] != len(inputs["tide"]):
            raise SystemExit(f"the steps did not run: {report}")
        print(command, *options, json.dumps(report | {"load": os.getloadavg()[0]}), flush=True)
        return report, dict(np.load(out))


def require(what: str, error: float, tolerance: float) -> None:
    print(f"{what}: relative error {error:.1e}", flush=True)
    if not error <= tolerance:
        raise SystemExit(f"that is more than {tolerance}")


def measure(job: Job, threads: int, disk: list[str]) -> None:
    inputs = make_inputs(job.case)

    def gradient(ranks: int, mib: int) -> dict[str, Any]:
        options = ["--ranks", ranks, "--threads", threads, "--memory", f"{mib}MiB", *disk]
        return run(inputs, "gradient", *options)[1]

    y, x = np.ogrid[0 : 1 : job.case.ny * 1j, 0 : 1 : job.case.nx * 1j]
    direction = {name: 1.5 + np.sin(3 * x + k * y) for k, name in enumerate(PARAMETERS, 2)}

    def misfit(distance: float) -> float:
        moved = {name: inputs[name] + distance * along for name, along in direction.items()}
        options = ["--ranks", job.other_ranks, "--threads", threads]
        return float(run(inputs | moved, "forward", *options)[0]["misfit"])

    first = gradient(job.ranks, job.mib)
    slope = sum(np.vdot(first["gradient_" + name], along) for name, along in direction.items())
    second = gradient(job.other_ranks, job.ranks * job.mib * 5 // 4 // job.other_ranks)
    pairs = [(first[key], second[key]) for key in ("gradient_" + name for name in PARAMETERS)]
    error = max(float(np.linalg.norm(a - b) / np.linalg.norm(b)) for a, b in pairs)
    require("other ranks", error, RANKS_TOLERANCE)
    if not np.array_equal(first["volume"], second["volume"]):
        raise SystemExit("the number of ranks changed the forward run")
    difference = (misfit(STEP) - misfit(-STEP)) / (2 * STEP)
    require("central difference", abs(difference / slope - 1), DIFFERENCE_TOLERANCE)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("jobs", nargs="+", choices=JOBS)
    parser.add_argument("--threads", type=int, default=12)
    parser.add_argument("--disk", help="as for `ebbtide gradient`")
    given = parser.parse_args()
    for name in given.jobs:
        print(f"# {name}", flush=True)
        measure(JOBS[name], given.threads, ["--disk", given.disk] if given.disk else [])


if __name__ == "__main__":
    main()
