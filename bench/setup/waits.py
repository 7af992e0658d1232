"""Times all that is outside the sweeps, through each interface, and checks every answer.

Each interface runs three jobs of the coastal model on one store, each with new parameter values:

new      an empty store, so that it traces (if the interface can), plans and compiles
traced   a saved program, on an embedded cluster that starts and ends with the job
warm     the same, on a cluster that is running and has run the program before

HTTP can neither trace nor start a cluster, so its times leave those out.
"""

import argparse
import json
import os
import subprocess
import tempfile
import time
from collections import defaultdict
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from statistics import median
from typing import Any

import numpy as np

import ebbtide as eb
from bench.cases import ANSWERS, BENCHMARKS, PARAMETERS, worst_error
from bench.https import Session
from bench.timing import EXECUTABLE
from ebbtide.models.coastal_inputs import Case, make_inputs

SIZES = {"small": (BENCHMARKS["A"].case, 1), "large": (Case(steps=6, observe_every=2), 512)}
MODES = ("new", "traced", "warm")
QUIETLY: Any = {"fresh": True, "progress": False}
ROOT = Path(__file__).parents[2]
RUST_CLIENT = Path(os.environ.get("CARGO_TARGET_DIR", ROOT / "target"), "release/examples/client")


@dataclass
class Job:
    mode: str
    ranks: int
    program: Path
    inputs: Path
    store: Path
    out: Path

    @property
    def place(self) -> list[object]:
        return ["--cluster" if self.mode == "warm" else "--dir", self.store]


# The seconds by the caller's clock, and the job's report. The result is left in `Job.out`.
Timed = tuple[float, dict[str, Any]]


def run(*line: object) -> Timed:
    started = time.perf_counter()
    done = subprocess.run(list(map(str, line)), capture_output=True, text=True)
    if done.returncode:
        raise SystemExit(f"{line} failed: {done.stderr}")
    return time.perf_counter() - started, json.loads(done.stdout or "{}")


def command(job: Job) -> Timed:
    model = "coastal" if job.mode == "new" else job.program
    line = [model, job.inputs, "--ranks", job.ranks, "--out", job.out, *job.place]
    return run(EXECUTABLE, "gradient", *line, "--fresh", "--json")


def python(job: Job) -> Timed:
    model: Any = "coastal" if job.mode == "new" else eb.load(job.program)
    inputs = dict(np.load(job.inputs))
    place: Any = {"cluster" if job.mode == "warm" else "dir": job.store}
    started = time.perf_counter()
    result = eb.gradient(model, inputs, ranks=job.ranks, **QUIETLY, **place)
    seconds = time.perf_counter() - started
    result.save(job.out)
    return seconds, vars(result.stats)


def rust(job: Job) -> Timed:
    return run(RUST_CLIENT, EXECUTABLE, job.program, job.inputs, job.out, job.store)


def http(job: Job) -> Timed:
    arrays = np.load(job.inputs)
    traced = eb.load(job.program)
    inputs = {name: arrays[name] for name in traced.inputs}
    with eb.Cluster(dir=job.store):
        session = Session(job.store / "cluster.json")
        started = time.perf_counter()
        id = session.gradient(job.program.read_bytes(), job.ranks, inputs)
        seconds = time.perf_counter() - started
        return seconds, run(EXECUTABLE, "result", id, "--out", job.out, *job.place, "--json")[1]


INTERFACES: dict[str, Callable[[Job], Timed]] = {
    each.__name__: each for each in (command, python, rust, http)
}


def prepare(size: str, work: Path) -> dict[str, Any]:
    """Saves the program and each mode's inputs, and gives their answers on one rank."""
    case, ranks = SIZES[size]
    arrays, answers = make_inputs(case), {}
    eb.trace("coastal", arrays, ranks=ranks).save(work / "program")
    for change, mode in enumerate(MODES):
        inputs = arrays | {name: arrays[name] * (1 + change / 100) for name in PARAMETERS}
        np.savez(work / f"{mode}.npz", **inputs)
        answer = eb.gradient("coastal", inputs, dir=work / "serial", **QUIETLY)
        answers[mode] = {str(name): x.values for name, x in answer.to_dataset().items()}
    if (
        size == "small"
        and not worst_error(answers["new"], np.load(ANSWERS / "A.npz"), True) < 1e-10
    ):
        raise SystemExit("the run on one rank is wrong")
    return answers


def measure(size: str, interfaces: list[str], repeats: int, work: Path) -> None:
    (case, ranks), answers = SIZES[size], prepare(size, work)
    outside = defaultdict(list)

    def time_job(name: str, mode: str, store: Path) -> None:
        job = Job(mode, ranks, work / "program", work / f"{mode}.npz", store, work / "out.npz")
        seconds, report = INTERFACES[name](job)
        error = worst_error(np.load(job.out), answers[mode], gradients=True)
        job.out.unlink()
        if not (error < 1e-11 and report["steps"] == case.steps):
            raise SystemExit(f"{size}, {name}, {mode} is wrong, by {error}: {report}")
        outside[name, mode].append(seconds - report["forward_s"] - report["reverse_s"])

    for name in interfaces * repeats:
        with tempfile.TemporaryDirectory(dir=work) as folder:
            store = Path(folder)
            time_job(name, "new", store)
            time_job(name, "traced", store)
            with eb.Cluster(dir=store):
                eb.gradient(work / "program", work / "new.npz", cluster=store, **QUIETLY)
                time_job(name, "warm", store)
    for name in interfaces:
        cells = (f"{median(s):.2f} ({max(s):.2f})" for s in (outside[name, m] for m in MODES))
        print(f"| {size} | {name} | {' | '.join(cells)} |", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--sizes", nargs="+", choices=SIZES, default=list(SIZES))
    parser.add_argument("--interfaces", nargs="+", choices=INTERFACES, default=list(INTERFACES))
    parser.add_argument("--repeats", type=int, default=3)
    arguments = parser.parse_args()
    if "rust" in arguments.interfaces:
        build = ["cargo", "build", "--quiet", "--release", "--workspace", "--example", "client"]
        subprocess.run(build, cwd=ROOT, check=True)
    print("Seconds outside the sweeps: the median, and in brackets the worst.\n")
    print("| Job | Interface | New | Traced | Warm |\n|---|---|---|---|---|")
    for size in arguments.sizes:
        with tempfile.TemporaryDirectory() as work:
            measure(size, arguments.interfaces, arguments.repeats, Path(work))


if __name__ == "__main__":
    main()
