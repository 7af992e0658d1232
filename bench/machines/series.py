"""Measures the waits of a series of gradients, in some of which a machine is lost.

    series.py [--gradients N] [--losses N] [--machines N] [--cluster FILE] -- PROGRAM INPUTS ...

A first gradient compiles the kernels, and does not count. Without `--cluster`, the machines are
nodes on this one, with one to spare, and a victim goes silent and comes back with an empty disk.
With it, the losses are the caller's to cause, once `losing` is printed. Only the standard library
is needed.
"""

import argparse
from functools import partial
from pathlib import Path
from statistics import median
from typing import Any

from bench.machines import nodes
from bench.machines.losses import Bench, LocalMachines

AIM = 1.3


def measure(bench: Bench, given: argparse.Namespace, machines: LocalMachines | None) -> None:
    options = ["--machines", given.machines, "--series", "bench"]
    checksum = bench.run(options)[-1]["checksum"]
    print("losing", flush=True)
    # The losses are spread over the series, and each comes later in its gradient than the last.
    parts = [(loss + 0.5) / given.losses for loss in range(given.losses)]
    struck = {int(part * given.gradients): part for part in parts}

    def watch(number: int, status: dict[str, Any]) -> None:
        if machines:
            is_due = status["fraction"] > struck.get(number, 1) and not status["recoveries"]
            machines.tend(status, is_due)

    ends = []
    for number in range(given.gradients):
        ends.append(end := bench.run(options, partial(watch, number))[-1])
        print(f"{number}: {end['time']:.1f} s, with {end['recoveries']} recoveries", flush=True)
        if end["checksum"] != checksum:
            raise SystemExit("the result changed")
    waits, recoveries = [end["time"] for end in ends], sum(end["recoveries"] for end in ends)
    ratio = max(waits) / median(waits)
    verdict = "is within" if ratio <= AIM else "MISSES"
    print(f"median {median(waits):.1f} s, worst {max(waits):.1f} s, with {recoveries} recoveries")
    if recoveries < given.losses:
        raise SystemExit(f"{given.losses} recoveries were expected")
    print(f"the worst is {ratio:.2f} times the median, which {verdict} {AIM}")


def main() -> None:
    parser = nodes.parser(__doc__)
    add = parser.add_argument
    add("--gradients", type=int, default=100)
    add("--losses", type=int, default=2)
    add("--machines", type=int, default=4, help="those that hold ranks")
    add("--cluster", type=Path, help="real machines")
    parser.set_defaults(notice=False)
    given = parser.parse_args()
    if given.cluster:
        return measure(Bench(given, given.cluster), given, None)
    with nodes.running(given, given.machines + 1) as local:
        measure(Bench(given, local.file), given, LocalMachines(local))


if __name__ == "__main__":
    main()
