"""Measures what the loss of a machine adds to a job's wait, with a spare free.

A loss costs the time until the job is back where it was: detection, restart and redone work. The
node is frozen, not killed, so that it is found out by its silence, as a dead machine would be.
"""

import argparse
import json
import signal
import subprocess
import tempfile
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from statistics import median
from typing import Any

import numpy as np
import psutil
from timing import EXECUTABLE

from ebbtide.models.coastal_inputs import Case, make_inputs

Status = dict[str, Any]


def ask(*arguments: object) -> Status:
    line = [str(EXECUTABLE), *map(str, arguments), "--json"]
    answer: Status = json.loads(subprocess.run(line, stdout=subprocess.PIPE, check=True).stdout)
    return answer


def hit(pid: int, number: signal.Signals) -> None:
    node = psutil.Process(pid)
    for process in [*node.children(), node]:
        with suppress(psutil.NoSuchProcess):
            process.send_signal(number)


def lose_machines(job: str, up: list[object], cluster: list[object], losses: int) -> list[float]:
    def until(reached: Callable[[Status], bool]) -> Status:
        while not reached(status := ask("status", job, *cluster)):
            if status["stage"] in ("saved", "failed"):
                raise SystemExit(f"the job ended too soon: {status}")
            time.sleep(0.05)
        return status

    def lose(turn: int, at: float) -> float:
        pids = {node["address"]: node["pid"] for node in ask(*up)["nodes"]}
        before = until(lambda now: now["fraction"] >= at)
        victim, start = pids[before["nodes"][turn % len(before["nodes"])]], time.monotonic()
        hit(victim, signal.SIGSTOP)
        try:
            until(lambda now: now["recoveries"] > before["recoveries"])
            until(lambda now: now["fraction"] > before["fraction"] and now["stage"] != "starting")
        finally:
            hit(victim, signal.SIGKILL)
        cost = time.monotonic() - start
        print(f"{before['stage']:8} {before['fraction']:4.0%} {cost:5.1f} s", flush=True)
        return cost

    return [lose(turn, (turn + 0.5) / (losses + 1)) for turn in range(losses)]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    for name, default in {"side": 1024, "steps": 20_000, "ranks": 512, "losses": 10}.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("--machines", type=int, default=4, help="besides the spare")
    parser.add_argument("--threads", type=int, default=6, help="on each machine")
    parser.add_argument("--memory", default="128MiB")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as work:
        inputs, folder, nodes = (
            Path(work, "inputs.npz"),
            Path(work, "cluster"),
            options.machines + 1,
        )
        np.savez(inputs, **make_inputs(Case(nx=options.side, ny=options.side, steps=options.steps)))
        up = ["up", "--dir", folder, "--nodes", nodes, "--threads", nodes * options.threads]
        cluster: list[object] = ["--cluster", folder]
        job = ["coastal", inputs, "--ranks", options.ranks, "--memory", options.memory, "--fresh"]
        job += ["--machines", options.machines, *cluster]
        try:
            ask(*up)
            unbroken = ask("gradient", *job, "--out", Path(work, "result.npz"))
            start = time.monotonic()
            broken = ask("submit", *job)["job"]
            costs = lose_machines(broken, up, cluster, options.losses)
            ask("wait", broken, *cluster)
            broken_s = time.monotonic() - start
            if ask("verify", broken, *cluster)["checksum"] != unbroken["checksum"]:
                raise SystemExit("the losses changed the gradient")
        finally:
            subprocess.run([EXECUTABLE, "down", "--dir", folder], check=False)
    print(f"a loss costs {median(costs):.1f} s in the median, and {max(costs):.1f} s at worst")
    print(f"the wait: {unbroken['total_s']:.0f} s unbroken, {broken_s:.0f} s with the losses")


if __name__ == "__main__":
    main()
