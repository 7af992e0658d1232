"""Times a gradient on four nodes of this machine, through a quick relay and a slow one in turn.

    relay.py -- PROGRAM INPUTS OPTIONS...

The slow relay delays bytes as the virtual machines' network does. Only the command, rustc and the
standard library are needed. Give it an idle machine with eight cores.
"""

import argparse
from statistics import median
from typing import Any

import nodes

NODES = 4


def gradient(given: argparse.Namespace, network: str) -> Any:
    with nodes.running(argparse.Namespace(**vars(given) | {"network": network}), NODES) as local:
        place = ("--cluster", local.file, "--machines", NODES, "--out", local.folder / "out.npz")
        report = nodes.ask(given.ebbtide, "gradient", *given.job, *place, "--fresh")
    if (report["machines"], report["recoveries"]) != (NODES, 0) or report["reverse_s"] == 0:
        raise SystemExit(f"the job did not run as asked: {report}")
    return report


def main() -> None:
    parser = nodes.parser(__doc__)
    parser.add_argument("--rounds", type=int, default=3)
    parser.set_defaults(network="slow")
    given = parser.parse_args()
    checksums, ratios = set(), []
    for _ in range(given.rounds):
        seconds = []
        for network in "quick", given.network:
            report = gradient(given, network)
            forward, reverse = report["forward_s"], report["reverse_s"]
            print(f"{network}: {forward:.2f} s forward, {reverse:.2f} s in reverse", flush=True)
            seconds.append(forward + reverse)
            checksums.add(report["checksum"])
        ratios.append(seconds[1] / seconds[0])
    if len(checksums) > 1:
        raise SystemExit(f"the checksums differ: {checksums}")
    spread = f"{median(ratios):.2f} ({min(ratios):.2f} to {max(ratios):.2f})"
    print(f"{given.network} over quick: {spread}")
    print("checksum", *checksums)


if __name__ == "__main__":
    main()
