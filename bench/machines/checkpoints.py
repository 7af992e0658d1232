"""Measures what durable checkpoints add to a gradient's wait.

    checkpoints.py [--pairs N] [--cluster FILE] -- PROGRAM INPUTS OPTIONS...

The job runs in turn as it does by default, and with its checkpoints a year apart. Without
`--cluster`, it has one node on this machine. Only the standard library is needed.
"""

import argparse
import json
import subprocess
import sys
import tempfile
from pathlib import Path
from statistics import median

from bench.machines.losses import Bench
from bench.machines.nodes import ask

NEVER = ["--checkpoint-interval", 365 * 24 * 3600]


def measure(bench: Bench, pairs: int) -> None:
    def wait(saving: bool) -> float:
        trace = bench.run([] if saving else NEVER)
        seen = len({json.dumps(status["checkpoint"]) for status in trace if status["checkpoint"]})
        print(f"{trace[-1]['time']:.1f} s with {seen} checkpoints", flush=True)
        if trace[-1]["recoveries"] or bool(seen) != saving:
            raise SystemExit("the run was interrupted, or too short to take a checkpoint")
        if trace[-1]["checksum"] != checksum:
            raise SystemExit("the checkpoints changed the result")
        return float(trace[-1]["time"])

    # The first run compiles the kernels.
    checksum = bench.run(NEVER)[-1]["checksum"]
    # Each kind goes first in every other pair, so that a drift favours neither.
    orders = [(True, False) if pair % 2 else (False, True) for pair in range(pairs)]
    waits = [{saving: wait(saving) for saving in order} for order in orders]
    added = sorted(100 * (pair[True] / pair[False] - 1) for pair in waits)
    print(f"added: median {median(added):.1f}%, from {added[0]:.1f}% to {added[-1]:.1f}%")


def main() -> None:
    parser = argparse.ArgumentParser(usage=__doc__)
    add = parser.add_argument
    add("job", nargs="+", help="the arguments of `ebbtide submit`")
    add("--ebbtide", default=Path(sys.executable).with_name("ebbtide"), help="the command")
    add("--pairs", type=int, default=4)
    add("--cluster", type=Path, help="real machines")
    given = parser.parse_args()
    if given.cluster:
        return measure(Bench(given, given.cluster), given.pairs)
    with tempfile.TemporaryDirectory() as folder:
        ask(given.ebbtide, "up", "--nodes", 1, "--dir", folder)
        try:
            measure(Bench(given, Path(folder)), given.pairs)
        finally:
            subprocess.run([given.ebbtide, "down", "--dir", folder], check=True)


if __name__ == "__main__":
    main()
