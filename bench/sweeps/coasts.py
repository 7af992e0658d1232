"""Times the coastal model on grids that nobody tuned it to, and on a real coast.

Each answer is checked against the same job on another number of ranks. Times are those of the
sweeps, in core-nanoseconds for one step of one wet cell.
"""

import argparse
import json
import os
import subprocess
import tempfile
from collections.abc import Iterator
from pathlib import Path
from statistics import mean
from typing import Any, NamedTuple

import numpy as np
import xarray as xr

from bench.cases import worst_error
from bench.timing import EXECUTABLE
from ebbtide.models.coastal_inputs import Case, make_inputs

TOLERANCE, MEMORY_MIB = 1e-11, 8 * 1024
VECTOR_FLAGS = {"avx512": "avx512f", "avx2": "avx2", "sse2": "sse2"}

# A plain run of each takes about half a second. The first has the main job's tiles, as a yardstick.
GRIDS = {
    Case(nx=512, ny=512, nz=16, steps=200): 128,
    Case(nx=333, ny=517, nz=7, steps=600): 37,
    Case(nx=700, ny=300, nz=40, steps=100): 96,
    Case(nx=1500, ny=900, nz=3, steps=200): 200,
    Case(nx=97, ny=61, nz=11, steps=2000): 5,
    Case(nx=2048, ny=64, nz=16, steps=400): 64,
}
COAST_STEPS, COAST_RANKS = 300, [512, 32]
# `dt` in this many seconds for each metre of `dx` is stable to a depth of about 700 m.
DX, DEEP_SECONDS_PER_METRE = 500.0, 0.008


class Trial(NamedTuple):
    name: str
    inputs: dict[str, Any]
    # Each a number of ranks and a vector width.
    runs: list[tuple[int, str]]
    checking_ranks: int


def parse_arguments() -> argparse.Namespace:
    flags = Path("/proc/cpuinfo").read_text().split()
    at_hand = [width for width, flag in VECTOR_FLAGS.items() if flag in flags]
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--grids", nargs="*", choices=list(map(name_of, GRIDS)), default=list(map(name_of, GRIDS)))
    add("--vectors", nargs="+", choices=at_hand, default=at_hand, help="a coast takes the first")
    add("--coast", type=Path, help="NetCDF, with depths that are positive at sea and not on land")
    add("--variable", default="Bathymetry", help="the depths' name in that file")
    add("--json", type=Path, help="where to save every run's figures and profile")
    return parser.parse_args()


def name_of(case: Case) -> str:
    return f"{case.nx}x{case.ny}x{case.nz}"


def over_bed(depth: Any) -> dict[str, Any]:
    """The synthetic case's forcing and observations, moved to another sea bed."""
    wet = depth > 0
    case = Case(nx=wet.shape[1], ny=wet.shape[0], steps=COAST_STEPS)
    inputs = make_inputs(case)
    gauges = np.random.default_rng(case.seed).choice(np.argwhere(wet), case.gauges, replace=False)
    return inputs | {
        "depth": depth,
        "mask": wet.astype(float),
        "gauge_y": gauges[:, 0],
        "gauge_x": gauges[:, 1],
        "dx": DX,
        "dt": DEEP_SECONDS_PER_METRE * DX,
    }


def trials(given: argparse.Namespace) -> Iterator[Trial]:
    for case, ranks in GRIDS.items():
        if name_of(case) in given.grids:
            runs = [(ranks, width) for width in given.vectors]
            yield Trial(name_of(case), make_inputs(case), runs, 32 if ranks > 32 else 8)
    if given.coast:
        depth = xr.load_dataset(given.coast)[given.variable].to_numpy().astype(float)
        flooded = np.where(depth > 0, depth, depth[depth > 0].mean())
        runs = [(ranks, given.vectors[0]) for ranks in COAST_RANKS]
        yield Trial("coast", over_bed(depth), runs, 48)
        yield Trial("all wet", over_bed(flooded), runs, 48)


def measure(trial: Trial, work: Path) -> Iterator[dict[str, Any]]:
    inputs, out, steps = work / "inputs.npz", work / "result.npz", trial.inputs["steps"]
    np.savez(inputs, **trial.inputs)

    def run(command: str, ranks: int, *options: str) -> tuple[Any, dict[str, Any]]:
        line = [EXECUTABLE, command, "coastal", inputs, "--ranks", ranks, *options, "--out", out]
        line += ["--memory", f"{MEMORY_MIB // ranks}MiB", "--dir", work / "store", "--fresh"]
        report = json.loads(subprocess.check_output([*map(str, line), "--json"]))
        if report["reused"] or report["steps"] != steps:
            raise SystemExit(f"{trial.name}: {command} on {ranks} ranks did not run its steps")
        return report, dict(np.load(out))

    _, answer = run("gradient", trial.checking_ranks)
    for ranks, width in trial.runs:
        forward, plain = run("forward", ranks, "--vectors", width)
        gradient, solved = run("profile", ranks, "--vectors", width)
        errors = [worst_error(plain, answer, False), worst_error(solved, answer, True)]
        if not all(error < TOLERANCE for error in errors):
            raise SystemExit(f"{trial.name} on {ranks} ranks with {width} is wrong, by {errors}")
        yield {
            "name": trial.name,
            "ranks": ranks,
            "vectors": width,
            "wet_cell_steps": trial.inputs["mask"].sum() * trial.inputs["nz"] * steps,
            "wet_share": trial.inputs["mask"].mean(),
            "error": max(errors),
            "forward": forward,
            "gradient": gradient,
        }


def columns(row: dict[str, Any]) -> dict[str, str]:
    gradient, forward = row["gradient"], row["forward"]["forward_s"]
    sweeps = gradient["forward_s"] + gradient["reverse_s"]
    core_ns = 1e9 * min(row["ranks"], len(os.sched_getaffinity(0))) / row["wet_cell_steps"]
    threads = {kind: sum(seconds) for kind, seconds in gradient["threads"].items()}
    return {
        "grid".ljust(11): row["name"],
        "ranks": str(row["ranks"]),
        "vectors": row["vectors"],
        "wet": f"{row['wet_share']:.0%}",
        "forward": f"{forward * core_ns:.1f}",
        "gradient": f"{sweeps * core_ns:.1f}",
        "reverse": f"{gradient['reverse_s'] / forward:.2f}",
        "repeats": f"{gradient['recomputed_steps'] / gradient['steps']:.2f}",
        "idle": f"{threads['waiting_s'] / sum(threads.values()):.0%}",
        "slowest": f"{max(gradient['ranks_s']) / mean(gradient['ranks_s']):.2f}",
    }


def main() -> None:
    given, rows = parse_arguments(), list[dict[str, Any]]()
    # A store goes on deleting old checkpoints for a moment after the command has returned.
    with tempfile.TemporaryDirectory(dir="/var/tmp", ignore_cleanup_errors=True) as work:
        for trial in trials(given):
            for row in measure(trial, Path(work)):
                cells = columns(row)
                if not rows:
                    print(*cells)
                print(*(cell.rjust(len(title)) for title, cell in cells.items()), flush=True)
                rows.append(row)
                if given.json:
                    given.json.write_text(json.dumps(rows, indent=1))
    print("reverse: in forward runs; repeats: for each step; idle: of the threads' time;")
    print("slowest: the slowest rank's work, over the mean")
    print(f"worst error {max((row['error'] for row in rows), default=0):.1e}")


if __name__ == "__main__":
    main()
