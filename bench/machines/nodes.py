"""Machines as processes on this one, each behind a relay that delays what it is sent.

Each node has an address of its own, so that messages are packed and speeds are watched as between
machines. Only the command, rustc and the standard library are needed.
"""

import argparse
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any

PORTS_A_NODE, PATIENCE_S = 10, 60
# The delay and the mean jitter in microseconds, and a link's megabytes a second.
NETWORKS = {
    "quick": (0, 0, 100_000),
    "cloud": (500, 100, 400),
    "slow": (500, 300, 42),
    # A small grid then waits for crossings about as much as the main job does on real machines.
    "far": (8000, 4000, 400),
}


def ask(*words: object) -> Any:
    return json.loads(subprocess.check_output([*map(str, words), "--json"]))


def count_up(cluster: Path, *command: object) -> int:
    line = [*map(str, command), "machines", "--cluster", str(cluster), "--json"]
    answer = subprocess.run(line, capture_output=True).stdout
    return sum(machine["up"] for machine in json.loads(answer)["machines"]) if answer else 0


def signal_tree(node: int, number: int) -> None:
    """Hits a node and its workers."""
    pids = [node]
    for file in Path(f"/proc/{node}/task").glob("*/children"):
        with suppress(OSError):  # Its thread has ended.
            pids += map(int, file.read_text().split())
    for pid in pids:
        with suppress(ProcessLookupError):
            os.kill(pid, number)


def parser(usage: str | None) -> argparse.ArgumentParser:
    made = argparse.ArgumentParser(usage=usage)
    add = made.add_argument
    add("job", nargs="+", help="the arguments of `ebbtide gradient`")
    add("--ebbtide", default=Path(sys.executable).with_name("ebbtide"), help="the command")
    add("--network", choices=NETWORKS, default="cloud", help="between local nodes")
    add("--threads", type=int, default=2, help="of each local node")
    add("--memory", default="8GiB", help="of each local node")
    add("--port", type=int, default=14000, help=f"the first of {PORTS_A_NODE} for each local node")
    return made


class Nodes:
    def __init__(self, given: argparse.Namespace, folder: Path, count: int) -> None:
        self.given, self.folder, self.file = given, folder, folder / "cluster.json"
        self.addresses = [f"127.0.0.{2 + n}:{given.port + PORTS_A_NODE * n}" for n in range(count)]
        self.relays: dict[str, subprocess.Popen[bytes]] = {}
        self.nodes: dict[str, subprocess.Popen[bytes]] = {}

    def form(self) -> None:
        source, relay = Path(__file__).with_name("relay.rs"), self.folder / "relay"
        subprocess.check_call(["rustc", "-O", "--edition=2021", source, "-o", relay])
        controllers = ",".join(self.addresses[: 3 if len(self.addresses) >= 3 else 1])
        line = [self.given.ebbtide, "init", self.file, "--controllers", controllers]
        subprocess.run(line, check=True, capture_output=True)
        for address in self.addresses:
            link = (*address.split(":"), PORTS_A_NODE, *NETWORKS[self.given.network])
            self.relays[address] = self._spawn(relay, *link)
            self.start(address)
        self.await_all()

    def await_all(self) -> None:
        deadline = time.monotonic() + PATIENCE_S
        while self.count_up() < len(self.addresses):
            if time.monotonic() > deadline:
                raise SystemExit("the nodes did not start")
            time.sleep(0.5)

    def count_up(self) -> int:
        return count_up(self.file, self.given.ebbtide)

    def start(self, address: str) -> None:
        given, port = self.given, int(address.split(":")[1])
        self.nodes[address] = self._spawn(
            *(given.ebbtide, "node", "--cluster", self.file, "--dir", self.folder / address),
            *("--address", address, "--listen", "127.0.0.1", "--threads", given.threads),
            *("--worker-ports", f"{port + 1}-{port + PORTS_A_NODE - 1}", "--memory", given.memory),
        )

    def signal(self, address: str, number: int) -> None:
        signal_tree(self.nodes[address].pid, number)

    def replace(self, address: str) -> None:
        """It comes back with an empty disk."""
        self.signal(address, signal.SIGKILL)
        self.nodes[address].wait()
        shutil.rmtree(self.folder / address)
        self.start(address)

    def end(self) -> None:
        for address in self.nodes:
            self.signal(address, signal.SIGKILL)
        for process in [*self.nodes.values(), *self.relays.values()]:
            process.kill()
            process.wait()

    def _spawn(self, *words: object) -> subprocess.Popen[bytes]:
        with (self.folder / "log").open("ab") as log:
            return subprocess.Popen([*map(str, words)], stderr=log)


@contextmanager
def running(given: argparse.Namespace, count: int) -> Iterator[Nodes]:
    with tempfile.TemporaryDirectory() as folder:
        nodes = Nodes(given, Path(folder), count)
        try:
            nodes.form()
            yield nodes
        finally:
            nodes.end()
