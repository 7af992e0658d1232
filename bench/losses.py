"""Measures what losing a machine adds to a gradient's wait.

    losses.py [--losses N] [--machines N] [--cluster FILE] -- PROGRAM INPUTS OPTIONS...

The job runs unbroken, and then again while machines are lost at even intervals. Without
`--cluster`, they are nodes on this machine, with one to spare: a victim goes silent, and comes back
with an empty disk. With it, the losses are the caller's to cause, once `losing` is printed.

A loss *stalls* the job until it passes the step that it had reached. It *adds* the growth of the
job's lag behind the unbroken run, from that loss to the next, which takes in later recomputation.
Only the standard library is needed.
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
from collections.abc import Callable, Sequence
from itertools import pairwise
from pathlib import Path
from statistics import median
from typing import Any

POLL_S = 0.1
# Each status of a run, with its `time` since the submission and its `place` in the two sweeps.
Trace = list[dict[str, Any]]


def ask(*words: object) -> Any:
    return json.loads(subprocess.check_output([*map(str, words), "--json"]))


class Bench:
    def __init__(self, given: argparse.Namespace, cluster: Path) -> None:
        self.given, self.cluster = given, cluster

    def ask(self, *words: object) -> Any:
        return ask(self.given.ebbtide, *words, "--cluster", self.cluster)

    def run(
        self,
        options: Sequence[object],
        watch: Callable[[dict[str, Any]], None] = lambda status: None,
    ) -> Trace:
        started, trace = time.monotonic(), Trace()
        job = self.ask("submit", *self.given.job, *options, "--fresh")["job"]
        while not trace or trace[-1]["stage"] != "saved":
            time.sleep(POLL_S)
            status = self.ask("status", job)
            if status["stage"] in ("failed", "cancelled"):
                raise SystemExit(f"the job ended: {status}")
            done = status["steps"] if status["stage"] == "saved" else status["reversed_steps"]
            status |= {"time": time.monotonic() - started, "place": status["forward_steps"] + done}
            trace.append(status)
            watch(status)
        trace[-1]["checksum"] = self.ask("verify", job)["checksum"]
        with tempfile.TemporaryDirectory() as folder:
            result = self.ask("result", job, "--out", Path(folder, "result.npz"))
        trace[-1]["recomputed_steps"] = result["recomputed_steps"]
        return trace


class LocalMachines:
    def __init__(self, given: argparse.Namespace, folder: Path) -> None:
        self.line = [given.ebbtide, "up", "--nodes", given.machines + 1, "--dir", folder]
        self.line += ["--threads", given.threads] if given.threads else []
        self.nodes = ask(*self.line)["nodes"]
        self.lost: tuple[dict[str, Any], list[int], int] | None = None
        self.losses = 0

    def watch(self, status: dict[str, Any], losses: int) -> None:
        self.tend(
            status, self.losses < losses and status["fraction"] > (self.losses + 0.5) / losses
        )

    def tend(self, status: dict[str, Any], is_due: bool) -> None:
        """Brings back a machine that the job has got over, and loses the next if that is due."""
        if self.lost and status["recoveries"] > self.lost[2] and status["stage"] != "starting":
            self.replace()
        if is_due and not self.lost and status["stage"] in ("forward", "reverse"):
            address = status["nodes"][self.losses % len(status["nodes"])]
            node = next(node for node in self.nodes if node["address"] == address)
            lists = Path(f"/proc/{node['pid']}/task").glob("*/children")
            pids = [node["pid"], *(int(pid) for file in lists for pid in file.read_text().split())]
            self.lost, self.losses = (node, pids, status["recoveries"]), self.losses + 1
            for pid in pids:
                os.kill(pid, signal.SIGSTOP)

    def replace(self) -> None:
        if self.lost:
            (node, pids, _), self.lost = self.lost, None
            for pid in reversed(pids):
                os.kill(pid, signal.SIGKILL)
            shutil.rmtree(node["dir"])
            self.nodes = ask(*self.line)["nodes"]


def reached(trace: Trace, place: int) -> float:
    return float(next(status["time"] for status in trace if status["place"] >= place))


def costs(unbroken: Trace, broken: Trace) -> list[dict[str, Any]]:
    """One entry for each time that a running job was interrupted."""
    running = [status for status in broken if status["stage"] in ("forward", "reverse", "saving")]
    changes = pairwise([*running, broken[-1]])
    last_seen = [was for was, now in changes if now["recoveries"] > was["recoveries"]]
    # A later epoch may end at a step that an earlier one had reached too.
    since = [[s for s in broken if s["recoveries"] >= was["recoveries"]] for was in last_seen]
    ends = [
        (s["place"], reached(rest, s["place"])) for s, rest in zip(last_seen, since, strict=True)
    ]
    ends.append((broken[-1]["place"], broken[-1]["time"]))
    lags = [0.0] + [moment - reached(unbroken, place) for place, moment in ends[1:]]
    return [
        {
            "sweep": status["stage"],
            "at_s": round(moment, 1),
            "stalled_s": round(reached(rest, min(place + 1, ends[-1][0])) - moment, 1),
            "added_s": round(after - before, 1),
        }
        for status, rest, (place, moment), (before, after) in zip(
            last_seen, since, ends, pairwise(lags), strict=False
        )
    ]


def report(unbroken: Trace, broken: Trace, wanted: int) -> None:
    losses, wait, longer = costs(unbroken, broken), unbroken[-1]["time"], broken[-1]["time"]
    print(*map(json.dumps, losses), sep="\n")
    print(f"unbroken {wait:.1f} s, with {unbroken[-1]['recoveries']} recoveries")
    print(f"with {len(losses)} losses {longer:.1f} s")
    repeats = [trace[-1]["recomputed_steps"] for trace in (unbroken, broken)]
    print("repeated steps: {} unbroken, and {} besides the work that was lost".format(*repeats))
    if unbroken[-1]["checksum"] != broken[-1]["checksum"]:
        raise SystemExit("the losses changed the result")
    if unbroken[-1]["recoveries"] or len(losses) < wanted:
        raise SystemExit(f"no recovery was expected in the first run, and {wanted} in the second")
    for key in ("stalled_s", "added_s"):
        figures = [loss[key] for loss in losses]
        print(f"{key}: median {median(figures):.1f}, worst {max(figures):.1f}")


def main() -> None:
    parser = argparse.ArgumentParser(usage=__doc__)
    add = parser.add_argument
    add("job", nargs="+", help="the arguments of `ebbtide submit`")
    add("--ebbtide", default=Path(sys.executable).with_name("ebbtide"), help="the command")
    add("--losses", type=int, default=10)
    add("--machines", type=int, default=4, help="those that hold ranks")
    add("--threads", type=int, help="of all the local nodes together")
    add("--cluster", type=Path, help="real machines, which have compiled the job before")
    add("--json", type=Path, help="where to save both runs' statuses")
    given = parser.parse_args()
    options = ["--machines", given.machines]
    if given.cluster:
        bench = Bench(given, given.cluster)
        unbroken = bench.run(options)
        print("losing", flush=True)
        broken = bench.run(options)
    else:
        with tempfile.TemporaryDirectory() as folder:
            bench, machines = Bench(given, Path(folder)), LocalMachines(given, Path(folder))
            try:
                # The first run compiles the kernels.
                _, unbroken = bench.run(options), bench.run(options)
                broken = bench.run(options, lambda status: machines.watch(status, given.losses))
            finally:
                machines.replace()
                subprocess.run([given.ebbtide, "down", "--dir", folder], check=True)
    if given.json:
        given.json.write_text(json.dumps({"unbroken": unbroken, "broken": broken}))
    report(unbroken, broken, given.losses)


if __name__ == "__main__":
    main()
