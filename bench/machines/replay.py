"""Runs the coastal gradient on recorded uneven machines, imitated on this one.

    python -m bench.machines.replay --steps 1200 [-- OPTIONS OF ebbtide gradient]

Each machine is a network namespace with cores of its own and a 32nd of the main grid. Time is taken
from those cores, and packets are carried, as `recorded.npz` says. It holds each core's speed on 32
real machines of 8 cores, in `percent` for every 2 ms, and each link's `mb_per_s`. With fewer cores
a machine, delays are longer and links slower by the same factor.

The floor is the job's time at the sum of the speeds that the machines have by themselves. Use the
ratio to choose between designs, and real machines for the verdict. It needs root, `ip`, `g++` and
idle cores, which it takes at a real-time priority.
"""

import argparse
import json
import os
import statistics
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path
from typing import Any

import numpy as np

from bench.machines.nodes import PATIENCE_S, ask, count_up

HERE = Path(__file__).resolve().parent
RECORDED_MACHINES, RECORDED_CORES, RANKS_A_MACHINE = 32, 8, 16
SHOWN = (
    *("forward_s", "reverse_s", "total_s", "machines", "recoveries", "recomputed_steps"),
    *("offline_steps", "sent_bytes", "waiting", "checksum"),
)


def run(*words: object) -> None:
    subprocess.run([*map(str, words)], check=True, stdout=subprocess.DEVNULL)


def space(machine: int) -> str:
    return f"replay{os.getpid()}-{machine}"


def host(machine: int) -> str:
    return f"10.99.0.{machine + 1}"


def sweeps_s(report: dict[str, Any]) -> float:
    return report["forward_s"] + report["reverse_s"]


class Replay:
    def __init__(self, given: argparse.Namespace, stack: ExitStack) -> None:
        self.given, self.stack = given, stack
        self.folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))

    def first_core(self, machine: int) -> int:
        return self.given.first_core + machine * self.given.cores

    def on(self, machine: int) -> list[str]:
        cores = f"{self.first_core(machine)}-{self.first_core(machine + 1) - 1}"
        return ["ip", "netns", "exec", space(machine), "taskset", "-c", cores]

    def start(self, words: list[Any], **options: Any) -> subprocess.Popen[bytes]:
        process = subprocess.Popen([*map(str, words)], **options)
        self.stack.callback(process.wait)
        self.stack.callback(process.kill)
        return process

    def job(self, machines: int) -> tuple[list[Any], float]:
        """The words of a gradient for so many machines, and its wet columns."""
        given, side = self.given, round(1024 * (machines / RECORDED_MACHINES) ** 0.5)
        inputs, program = (self.folder / f"{machines}.{kind}" for kind in ("npz", "program"))
        run(
            *(sys.executable, "-m", "ebbtide.models.coastal_inputs", "--nx", side, "--ny", side),
            *("--steps", given.steps, "--gauges", 7 * machines, "--seed", given.seed),
            *("--out", inputs),
        )
        shared = [inputs, "--ranks", RANKS_A_MACHINE * machines]
        plain = set(given.options) & {"--plain-ranks"}
        run(given.ebbtide, "trace", "coastal", *shared, "--out", program, *plain)
        words = [given.ebbtide, "gradient", program, *shared, "--memory", given.memory, "--fresh"]
        return words, np.load(inputs)["mask"].sum()

    def start_machines(self) -> None:
        """They are spread evenly from the fastest that was recorded to the slowest."""
        given, recorded = self.given, np.load(HERE / "recorded.npz")
        spread = np.linspace(0, RECORDED_MACHINES - 1, given.machines).round().astype(int)
        chosen = np.random.default_rng(given.seed).permutation(spread)
        dilation = RECORDED_CORES // given.cores
        percent = recorded["percent"][chosen].reshape(given.machines, given.cores, dilation, -1)
        speeds, replay = self.folder / "speeds", self.folder / "replay"
        percent.mean(2).round().astype(np.uint8).tofile(speeds)
        run("g++", "-std=c++20", "-O2", "-pthread", HERE / "replay.cpp", "-o", replay)
        words = [replay, speeds, percent.shape[-1], dilation, given.cores]
        for machine, rate in enumerate(recorded["mb_per_s"][chosen]):
            run("ip", "netns", "add", space(machine))
            self.stack.callback(run, "ip", "netns", "delete", space(machine))
            for line in (
                "tuntap add tunnel mode tun",
                f"address add {host(machine)}/24 dev tunnel",
                "link set tunnel up mtu 60000",
                "link set lo up",
            ):
                run("ip", "-n", space(machine), *line.split())
            words += [space(machine), self.first_core(machine), rate]
        ready = self.start(words, stdin=subprocess.PIPE, stdout=subprocess.PIPE).stdout
        if not (ready and ready.readline()):
            raise SystemExit("the machines did not start")

    def times_alone(self, job: list[Any]) -> list[float]:
        def alone(machine: int) -> float:
            own = self.folder / f"alone{machine}"
            return sweeps_s(ask(*self.on(machine), *job, "--dir", own, "--out", f"{own}.npz"))

        with ThreadPoolExecutor(self.given.machines) as pool:
            return sorted(pool.map(alone, range(self.given.machines)))

    def form_cluster(self) -> Path:
        given, file = self.given, self.folder / "cluster.json"
        run(given.ebbtide, "init", file, "--controllers", f"{host(0)}:7400")
        for machine in range(given.machines):
            node = [given.ebbtide, "node", "--cluster", file, "--memory", "3GiB"]
            place = ["--dir", self.folder / f"node{machine}", "--address", f"{host(machine)}:7400"]
            self.start([*self.on(machine), *node, *place], stderr=subprocess.DEVNULL)
        deadline = time.monotonic() + PATIENCE_S
        while count_up(file, "ip", "netns", "exec", space(0), given.ebbtide) < given.machines:
            if time.monotonic() > deadline:
                raise SystemExit("the nodes did not start")
            time.sleep(0.5)
        return file


def main() -> None:
    parser = argparse.ArgumentParser(usage=__doc__)
    add = parser.add_argument
    add("--machines", type=int, default=16)
    add("--cores", type=int, default=2, choices=(1, 2, 4, 8), help="of each machine")
    add("--first-core", type=int, default=0)
    add("--steps", type=int, default=4000)
    add("--memory", default="64MiB", help=f"for each of a machine's {RANKS_A_MACHINE} ranks")
    add("--runs", type=int, default=1)
    add("--seed", type=int, default=0, help="chooses the inputs, and where the slow machines lie")
    add("--ebbtide", default=Path(sys.executable).with_name("ebbtide"), help="the command")
    add("options", nargs="*", help="for `ebbtide gradient`, after --")
    given = parser.parse_args()
    with ExitStack() as stack:
        replay = Replay(given, stack)
        (share, share_columns), (whole, columns) = replay.job(1), replay.job(given.machines)
        replay.start_machines()
        alone = replay.times_alone(share)
        floor = columns / share_columns / sum(1 / seconds for seconds in alone)
        whole += ["--cluster", replay.form_cluster(), "--out", replay.folder / "out.npz"]
        whole += [word for word in given.options if word != "--plain-ranks"]
        reports = [ask("ip", "netns", "exec", space(0), *whole) for _ in range(given.runs)]
    for report in reports:
        print(json.dumps({key: report[key] for key in SHOWN}))
    print(f"alone {alone[0]:.1f}, {statistics.median(alone):.1f} and {alone[-1]:.1f} s")
    print(f"floor {floor:.1f} s")
    print(f"sweeps over the floor: {statistics.median(map(sweeps_s, reports)) / floor:.2f}")


if __name__ == "__main__":
    main()
