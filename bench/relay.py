"""Times a gradient on four nodes of this machine, through a quick relay and a slow one in turn.

    relay.py -- PROGRAM INPUTS OPTIONS...

The slow relay delays bytes as the virtual machines' network does. Each node has an address of its
own, so that payloads are compressed as between machines. Only the command, rustc and the standard
library are needed. Give it an idle machine with eight cores.
"""

import argparse
import json
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from statistics import median
from typing import Any

NODES, PORTS_A_NODE, PATIENCE_S = 4, 10, 60
# The delay and the mean jitter in microseconds, and a link's megabytes a second.
NETWORKS = {"quick": (0, 0, 100_000), "slow": (500, 300, 42)}


def run(*words: object) -> str:
    return subprocess.run([*map(str, words)], check=True, stdout=subprocess.PIPE, text=True).stdout


@contextmanager
def cluster(given: argparse.Namespace, folder: Path, network: str) -> Iterator[Path]:
    file, started = folder / "cluster.json", []

    def start(*words: object) -> None:
        started.append(subprocess.Popen([*map(str, words)], stderr=subprocess.DEVNULL))

    if not file.exists():
        run(given.ebbtide, "init", file, "--controllers", f"127.0.0.2:{given.port}")
    try:
        for node in range(NODES):
            host = f"127.0.0.{2 if given.one_address else 2 + node}"
            port = given.port + PORTS_A_NODE * node
            start(folder / "relay", host, port, PORTS_A_NODE, *NETWORKS[network])
            start(
                *(given.ebbtide, "node", "--cluster", file, "--dir", folder / str(node)),
                *("--address", f"{host}:{port}", "--listen", "127.0.0.1", "--threads", 2),
                *("--worker-ports", f"{port + 1}-{port + PORTS_A_NODE - 1}", "--memory", "4GiB"),
            )
        deadline = time.monotonic() + PATIENCE_S
        while run(given.ebbtide, "machines", "--cluster", file).count("127.0.0.") < NODES:
            if time.monotonic() > deadline:
                raise SystemExit("the nodes did not start")
            time.sleep(0.5)
        yield file
    finally:
        for process in started:
            process.kill()
            process.wait()


def gradient(given: argparse.Namespace, folder: Path, network: str) -> Any:
    with cluster(given, folder, network) as file:
        place = ("--cluster", file, "--machines", NODES, "--out", folder / "gradient.npz")
        report = json.loads(run(given.ebbtide, "gradient", *given.job, *place, "--fresh", "--json"))
    if (report["machines"], report["recoveries"]) != (NODES, 0) or report["reverse_s"] == 0:
        raise SystemExit(f"the job did not run as asked: {report}")
    return report


def main() -> None:
    parser = argparse.ArgumentParser(usage=__doc__)
    add = parser.add_argument
    add("job", nargs="+", help="the arguments of `ebbtide gradient`")
    add("--ebbtide", default=Path(sys.executable).with_name("ebbtide"), help="the command")
    add("--port", type=int, default=14000, help="the first of 40")
    add("--rounds", type=int, default=3)
    add("--one-address", action="store_true", help="share one, so that nothing is compressed")
    given = parser.parse_args()
    checksums, ratios = set(), []
    with tempfile.TemporaryDirectory() as name:
        folder, source = Path(name), Path(__file__).with_suffix(".rs")
        run("rustc", "-O", "--edition=2021", source, "-o", folder / "relay")
        for _ in range(given.rounds):
            seconds = {}
            for network in NETWORKS:
                report = gradient(given, folder, network)
                forward, reverse = report["forward_s"], report["reverse_s"]
                print(f"{network}: {forward:.2f} s forward, {reverse:.2f} s in reverse", flush=True)
                seconds[network] = forward + reverse
                checksums.add(report["checksum"])
            ratios.append(seconds["slow"] / seconds["quick"])
    if len(checksums) > 1:
        raise SystemExit(f"the checksums differ: {checksums}")
    print(f"slow over quick: {median(ratios):.2f} ({min(ratios):.2f} to {max(ratios):.2f})")
    print("checksum", *checksums)


if __name__ == "__main__":
    main()
