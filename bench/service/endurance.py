"""Runs a series of gradients on three local nodes, each with new parameter values, and watches
the memory, open files and disk that the nodes and the client hold. Every tenth answer is checked
against one rank's. Results are kept for a few seconds, or the disk would grow by each of them.
"""

import argparse
import json
import os
import subprocess
import tempfile
import time
from contextlib import suppress
from pathlib import Path

import numpy as np
import psutil

import ebbtide as eb
from bench.cases import PARAMETERS
from bench.timing import EXECUTABLE
from ebbtide.models.coastal_inputs import Case, make_inputs
from ebbtide.models.coastal_model import coastal

CASE = Case(nx=128, ny=128, nz=4, steps=400)
NODES, RANKS, SAMPLES = 3, 12, 10
# Longer than a node takes to delete what has lapsed.
SETTLING_S = 15
MIB = 1 << 20


def held(pids: list[int], folder: Path) -> dict[str, float]:
    nodes, client = [psutil.Process(pid) for pid in pids], psutil.Process()
    processes = [*nodes, *(worker for node in nodes for worker in node.children())]
    stored = other = 0
    for path in folder.rglob("*"):
        with suppress(FileNotFoundError):
            size = path.stat().st_blocks * 512
            stored, other = (
                (stored + size, other) if "store" in path.parts else (stored, other + size)
            )
    return {
        "node MiB": sum(process.memory_info().rss for process in processes) / MIB,
        "node files": sum(process.num_fds() for process in processes),
        "client MiB": client.memory_info().rss / MIB,
        "client files": client.num_fds(),
        "store MiB": stored / MIB,
        "other disk MiB": other / MIB,
    }


def run(folder: Path, pids: list[int], gradients: int) -> None:
    inputs, rng = make_inputs(CASE), np.random.default_rng(0)
    many, one = (eb.trace(coastal, inputs, ranks=ranks) for ranks in (RANKS, 1))
    with eb.Cluster(folder) as cluster:
        for number in range(1, gradients + 1):
            for name in PARAMETERS:
                inputs[name] = inputs[name] + 1e-3 * rng.normal(size=inputs[name].shape)
            started = time.monotonic()
            result = eb.gradient(
                many, inputs, cluster=cluster, machines=NODES, series="endurance", progress=False
            )
            seconds = time.monotonic() - started
            if result.stats.reused or result.stats.steps != CASE.steps:
                raise SystemExit("the steps did not run")
            if number % 10 == 0:
                known = eb.gradient(one, inputs, cluster=cluster, progress=False)
                for name in PARAMETERS:
                    error = np.linalg.norm(result.gradient[name] - known.gradient[name])
                    if not error <= 1e-11 * np.linalg.norm(known.gradient[name]):
                        raise SystemExit(f"gradient {number} is wrong")
            if number % max(1, gradients // SAMPLES) == 0:
                time.sleep(SETTLING_S)
                row = held(pids, folder) | {"seconds": seconds, "load": os.getloadavg()[0]}
                print(
                    number,
                    *(f"{key} {value:.1f}" for key, value in row.items()),
                    sep=", ",
                    flush=True,
                )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--gradients", type=int, default=200)
    given = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        up = [EXECUTABLE, "up", "--nodes", NODES, "--threads", NODES, "--dir", folder, "--json"]
        nodes = json.loads(subprocess.check_output(list(map(str, up))))["nodes"]
        try:
            limit = [str(EXECUTABLE), "limit", "--retention", "10s", "--cluster", folder]
            subprocess.run(limit, check=True)
            run(Path(folder), [node["pid"] for node in nodes], given.gradients)
        finally:
            subprocess.run([EXECUTABLE, "down", "--dir", folder], check=True)


if __name__ == "__main__":
    main()
