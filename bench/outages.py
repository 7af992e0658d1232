"""Follows a wide job and a stream of small ones on a running cluster, while machines are lost.

    outages.py prepare FOLDER [--ranks N] [--steps N]
    outages.py watch FOLDER --cluster FILE [--machines N] [--ebbtide COMMAND]

`prepare` traces both jobs, runs them on this machine, holds them to their closed form, and notes
their checksums. `watch` then needs only that folder, the command and the standard library.

It prints the Unix time of each change, and the losses are the caller's to cause, once there is a
checkpoint. A job that resumes is `starting` until its ranks have read that, and the
`longest_wait_s` of a small job spans any election.
At the end it fetches every result again, and fails unless all have the right bits.
"""

import argparse
import json
import sys
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from itertools import groupby
from pathlib import Path
from statistics import median
from subprocess import CalledProcessError
from tempfile import TemporaryDirectory
from typing import Any

from losses import Trace
from nodes import ask

INSTALLED = Path(sys.executable).with_name("ebbtide")
POLL_S = 0.25
USERS = 4
REPEATS = 10
TILE = 16
SWEEPS = "forward", "reverse", "saved"
LONG_WAIT_S = 2


def job(folder: Path, name: str) -> list[object]:
    return [folder / f"{name}.program", folder / f"{name}.npz", "--wrt", "kappa", "--fresh"]


def prepare(folder: Path, ranks: int, steps: int) -> None:
    import load_model
    import numpy as np
    from remote import ebbtide

    folder.mkdir(parents=True, exist_ok=True)
    for name, count, length in (("small", 1, 10), ("wide", ranks, steps)):
        inputs, answer = load_model.make_modes(round(TILE * count**0.5), length)
        program, file = job(folder, name)[:2]
        np.savez(str(file), **inputs)
        ebbtide("trace", f"{load_model.__file__}:plate", file, "--ranks", count, "--out", program)
        with TemporaryDirectory() as desk:
            out, store = Path(desk, "out.npz"), Path(desk, "store")
            report = ask(INSTALLED, "gradient", *job(folder, name), "--out", out, "--dir", store)
            found, expected = np.load(out)["gradient_kappa"], answer["gradient_kappa"]
        if not np.linalg.norm(found - expected) <= 1e-9 * np.linalg.norm(expected):
            raise SystemExit(f"the {name} job's gradient is wrong on one machine")
        (folder / f"{name}.checksum").write_text(report["checksum"])


class Watch:
    def __init__(
        self, ebbtide: Path, cluster: Path, folder: Path, tell: Callable[[object], None]
    ) -> None:
        self.ebbtide, self.cluster, self.folder, self.tell = ebbtide, cluster, folder, tell
        self.done = threading.Event()
        self.waits: dict[str, float] = {}
        self.down: set[str] = set()
        self.failures: list[object] = []

    def ask(self, *words: object) -> Any:
        """A command that fails is counted and repeated, so that it does not end a costly run."""
        line = self.ebbtide, *words, "--cluster", self.cluster
        for _ in range(REPEATS):
            try:
                return ask(*line)
            except CalledProcessError:
                self.failures.append(words[0])
                self.tell({"failed": words[0]})
        return ask(*line)

    def save_small_jobs(self, user: int) -> None:
        # A budget of its own keeps each user from attaching to another's job.
        words = *job(self.folder, "small"), "--memory", f"{16 + user}MiB", "--interpret"
        with TemporaryDirectory() as desk:
            while not self.done.wait(POLL_S):
                began = time.monotonic()
                report = self.ask("gradient", *words, "--out", Path(desk, "out.npz"))
                wait = self.waits[report["job"]] = time.monotonic() - began
                if wait > LONG_WAIT_S:
                    self.tell({"small_job_s": round(wait, 1)})

    def count_machines(self) -> None:
        last = None
        while not self.done.wait(1):
            machines = self.ask("machines")["machines"]
            self.down |= {it["address"] for it in machines if not it["up"]}
            leaders = [(it["address"], it["zone"]) for it in machines if it["leader"]]
            if last != (last := {"up": sum(it["up"] for it in machines), "leader": leaders}):
                self.tell(last)

    def follow(self, machines: int, strike: Callable[[], object]) -> Trace:
        began, trace = time.monotonic(), Trace()
        wide = self.ask("submit", *job(self.folder, "wide"), "--machines", machines)["job"]
        shown = "stage", "machines", "recoveries", "note", "has_checkpoint"
        while not trace or trace[-1]["stage"] != "saved":
            status = self.ask("status", wide) | {"time": time.monotonic() - began, "nodes": None}
            status["has_checkpoint"] = bool(status["checkpoint"])
            if not trace or any(status[key] != trace[-1][key] for key in shown):
                self.tell({key: status[key] for key in shown})
            if status["stage"] in ("failed", "cancelled"):
                raise SystemExit(f"the job ended: {status}")
            if status["checkpoint"] and not any(earlier["checkpoint"] for earlier in trace):
                strike()
            trace.append(status)
            time.sleep(POLL_S)
        return trace

    def run(self, machines: int, strike: Callable[[], object] = lambda: None) -> dict[str, Any]:
        """`strike` is called at the wide job's first checkpoint."""
        with ThreadPoolExecutor(USERS + 1) as pool:
            tasks = [pool.submit(self.save_small_jobs, user) for user in range(USERS)]
            tasks.append(pool.submit(self.count_machines))
            try:
                trace = self.follow(machines, strike)
            finally:
                self.done.set()
            for task in tasks:
                task.result()
            names = dict.fromkeys(self.waits, "small") | {trace[0]["job"]: "wide"}
            list(pool.map(self.check, names, names.values()))
        return times(trace) | {
            "small_jobs": len(self.waits),
            "median_wait_s": round(median(self.waits.values()), 2),
            "longest_wait_s": round(max(self.waits.values()), 1),
            "seen_down": len(self.down),
            "failed_commands": len(self.failures),
        }

    def check(self, saved: str, name: str) -> None:
        if self.ask("verify", saved)["checksum"] != (self.folder / f"{name}.checksum").read_text():
            raise SystemExit(f"the bits of job {saved} differ")


def times(trace: Trace) -> dict[str, Any]:
    running = [s for s in trace if s["stage"] in SWEEPS and s["forward_steps"]]
    first, *later = (next(same) for _, same in groupby(running, lambda s: s["recoveries"]))
    return {
        "accepted_s": round(trace[0]["time"], 1),
        "first_step_s": round(first["time"], 1),
        "checkpoint_s": next((round(s["time"], 1) for s in trace if s["checkpoint"]), None),
        "resumed_s": [round(s["time"], 1) for s in later if s["resumed_from"]],
        "started_over_s": [round(s["time"], 1) for s in later if not s["resumed_from"]],
        "machines": [s["machines"] for s in (first, *later)],
        "recoveries": trace[-1]["recoveries"],
        "saved_s": round(trace[-1]["time"], 1),
    }


def main() -> None:
    parser = argparse.ArgumentParser(usage=__doc__)
    add = parser.add_argument
    add("action", choices=("prepare", "watch"))
    add("folder", type=Path)
    add("--ranks", type=int, default=1000)
    add("--steps", type=int, default=1000)
    add("--cluster", type=Path)
    add("--machines", type=int, default=1000)
    add("--ebbtide", type=Path, default=INSTALLED, help="the command")
    given = parser.parse_args()

    def tell(news: object) -> None:
        print(f"{time.time():.1f}", json.dumps(news), flush=True)

    if given.action == "prepare":
        prepare(given.folder, given.ranks, given.steps)
    elif given.cluster:
        tell(Watch(given.ebbtide, given.cluster, given.folder, tell).run(given.machines))
    else:
        parser.error("`watch` needs --cluster")


if __name__ == "__main__":
    main()
