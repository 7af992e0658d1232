"""Measures what each doubling of the machines gains, for a plain run and for a gradient.

    doubling.py [--machines N...] [--cluster FILE] [--checksum HEX] -- PROGRAM INPUTS OPTIONS...

It prints the median wait, the part of the threads' time that is spent waiting, and what a machine
sends in a second. The planner's own choice of machines comes last. Every gradient must have one
checksum, and every run one misfit. Without `--cluster`, the machines are nodes on this one. Only
the standard library is needed.
"""

import argparse
import tempfile
from collections import defaultdict
from itertools import product
from pathlib import Path
from statistics import median
from typing import Any

from bench.machines import nodes


def measure(given: argparse.Namespace, cluster: Path, out: Path) -> None:
    def run(command: str, machines: int | None) -> Any:
        place = ["--cluster", cluster, "--out", out, *["--machines", machines] * bool(machines)]
        report = nodes.ask(given.ebbtide, command, *given.job, *place, "--fresh")
        print(command, machines, report, flush=True)
        return report

    # These compile the kernels.
    first = {command: run(command, max(given.machines)) for command in ("forward", "gradient")}
    if given.checksum not in (None, first["gradient"]["checksum"]):
        raise SystemExit("the gradient is wrong")
    runs = defaultdict(list)
    for _, command, machines in product(range(given.rounds), first, [*given.machines, None]):
        runs[command, machines].append(report := run(command, machines))
        expected = first[command]["checksum"], first["gradient"]["misfit"]
        if (report["checksum"], report["misfit"]) != expected:
            raise SystemExit("the answer has changed")

    print("| Run | Machines | Waits, s | Gain | Waiting | MB/s | Moves |\n" + "|---" * 7 + "|")
    before: dict[str, float] = {}
    for (command, machines), reports in runs.items():
        wait = median(report["total_s"] for report in reports)
        used = "/".join(sorted({str(report["machines"]) for report in reports}))
        # A release reports neither of the next two.
        waiting = median(report.get("waiting", 0) for report in reports)
        rates = (
            report.get("sent_bytes", 0)
            / report["machines"]
            / (report["forward_s"] + report["reverse_s"])
            for report in reports
        )
        cells = [
            command,
            used if machines else f"{used}, by choice",
            ", ".join(f"{report['total_s']:.1f}" for report in reports),
            f"{before.get(command, wait) / wait:.2f}",
            f"{waiting:.0%}",
            f"{median(rates) / 1e6:.1f}",
            str(sum(report["recoveries"] for report in reports)),
        ]
        print("|", " | ".join(cells), "|")
        before[command] = wait


def main() -> None:
    parser = nodes.parser(__doc__)
    add = parser.add_argument
    add("--machines", type=int, nargs="+", default=[1, 2, 4, 8])
    add("--rounds", type=int, default=3)
    add("--cluster", type=Path, help="real machines")
    add("--checksum", help="that of the gradient on one machine")
    given = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        if given.cluster:
            return measure(given, given.cluster, Path(folder, "out.npz"))
        with nodes.running(given, max(given.machines)) as local:
            measure(given, local.file, Path(folder, "out.npz"))


if __name__ == "__main__":
    main()
