"""Times jobs on a running cluster while machines are lost, which is the caller's to cause.

    outages.py prepare FOLDER [--ranks N] [--steps N] [--coastal INPUTS]
    outages.py watch FOLDER --cluster FILE [--machines N] [--ebbtide COMMAND]
    outages.py save FOLDER --cluster FILE --at TIME [--machines N] [--clients N] [--ebbtide COMMAND]

`prepare` traces a small job and a wide one, runs them on this machine, and notes their checksums.
Both are a heat equation, and are held to its closed form, unless the wide one is the coastal model.
The other actions then need only that folder, the command and the standard library.

`watch` follows the wide job and a stream of small ones, and prints the Unix time of each change. A
job that resumes is `starting` until its ranks have read their checkpoint, and the `longest_wait_s`
of a small job spans any election.

`save` measures from the Unix time at which the nodes start or the leader is lost, until so many
machines are up and a new small job is saved. Meanwhile the clients wait for a job that never ends.

Both end by fetching every result that was ever saved from that folder, and checking its bits.
"""

import argparse
import json
import sys
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from itertools import groupby
from pathlib import Path
from statistics import median
from subprocess import DEVNULL, CalledProcessError, Popen
from tempfile import TemporaryDirectory
from typing import Any

from bench.machines.losses import Trace
from bench.machines.nodes import ask

INSTALLED = Path(sys.executable).with_name("ebbtide")
POLL_S = 0.25
USERS = 4
REPEATS = 10
TILE = 16
SWEEPS = "forward", "reverse", "saved"
LONG_WAIT_S = 2
ENDLESS_STEPS = 10**7
# A new leader gives up on the nodes of a thousand that it has not heard after 16 s.
WATCHED_S = 22


def job(folder: Path, name: str) -> list[object]:
    options = (folder / f"{name}.options").read_text().split()
    return [folder / f"{name}.program", folder / f"{name}.npz", *options, "--fresh"]


def prepare(folder: Path, ranks: int, steps: int, coastal: Path | None = None) -> None:
    import numpy as np

    from bench.service import load_model
    from bench.service.remote import ebbtide

    def trace(name: str, count: int, inputs: Any, model: str, options: str) -> None:
        (folder / f"{name}.options").write_text(options)
        program, file = job(folder, name)[:2]
        np.savez(str(file), **inputs)
        ebbtide("trace", model, file, "--ranks", count, "--out", program)

    def run(name: str) -> dict[str, Any]:
        with TemporaryDirectory() as desk:
            out, store = Path(desk, "out.npz"), Path(desk, "store")
            report = ask(INSTALLED, "gradient", *job(folder, name), "--out", out, "--dir", store)
            (folder / f"{name}.checksum").write_text(report["checksum"])
            return dict(np.load(out))

    def heat(name: str, count: int, length: int) -> None:
        inputs, answer = load_model.make_modes(round(TILE * count**0.5), length)
        trace(name, count, inputs, *plate)
        found, expected = run(name)["gradient_kappa"], answer["gradient_kappa"]
        if not np.linalg.norm(found - expected) <= 1e-9 * np.linalg.norm(expected):
            raise SystemExit(f"the {name} job's gradient is wrong on one machine")

    folder.mkdir(parents=True, exist_ok=True)
    plate = f"{load_model.__file__}:plate", "--wrt kappa"
    trace("endless", 1, load_model.make_inputs(128, ENDLESS_STEPS), *plate)
    heat("small", 1, 10)
    if coastal:
        trace("wide", ranks, np.load(coastal), "coastal", "")
        run("wide")
    else:
        heat("wide", ranks, steps)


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

    def note_saved(self, saved: str, name: str) -> None:
        with open(self.folder / "saved", "a") as file:
            print(saved, (self.folder / f"{name}.checksum").read_text(), file=file)

    def save_small_job(self, user: int) -> str:
        # A budget of its own keeps each user from attaching to another's job.
        words = *job(self.folder, "small"), "--memory", f"{16 + user}MiB", "--interpret"
        with TemporaryDirectory() as desk:
            saved: str = self.ask("gradient", *words, "--out", Path(desk, "out.npz"))["job"]
        self.note_saved(saved, "small")
        return saved

    def save_small_jobs(self, user: int) -> None:
        while not self.done.wait(POLL_S):
            began, saved = time.monotonic(), self.save_small_job(user)
            wait = self.waits[saved] = time.monotonic() - began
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
        self.note_saved(trace[0]["job"], "wide")
        return times(trace) | {
            "small_jobs": len(self.waits),
            "median_wait_s": round(median(self.waits.values()), 2),
            "longest_wait_s": round(max(self.waits.values()), 1),
            **self.outcome(),
        }

    def save(self, at: float, machines: int, clients: int) -> dict[str, Any]:
        with ExitStack() as stack:
            waiting = self.start_clients(stack, clients) if clients else []
            time.sleep(max(0, at - time.time()))
            while machines and self.count_up() < machines:
                time.sleep(POLL_S)
            self.save_small_job(0)
            saved_s = round(time.time() - at, 1)
            self.tell({"saved_s": saved_s})
            threading.Timer(max(2, WATCHED_S - saved_s), self.done.set).start()
            self.count_machines()
            left = sum(client.poll() is None for client in waiting)
        return {"saved_s": saved_s, "still_waiting": left, **self.outcome()}

    def count_up(self) -> int:
        return sum(it["up"] for it in self.ask("machines")["machines"])

    def start_clients(self, stack: ExitStack, count: int) -> list[Popen[bytes]]:
        endless = self.ask("submit", *job(self.folder, "endless"), "--max-recompute", 9)["job"]
        stack.callback(self.ask, "cancel", endless)
        line = self.ebbtide, "wait", endless, "--cluster", self.cluster
        clients = [stack.enter_context(Popen(line, stderr=DEVNULL)) for _ in range(count)]
        for client in clients:
            stack.callback(client.kill)
        self.tell({"waiting": count})
        return clients

    def outcome(self) -> dict[str, int]:
        sums = dict(line.split() for line in (self.folder / "saved").read_text().splitlines())
        with ThreadPoolExecutor(USERS) as pool:
            list(pool.map(self.check, sums, sums.values()))
        failed = len(self.failures)
        return {"checked": len(sums), "seen_down": len(self.down), "failed_commands": failed}

    def check(self, saved: str, checksum: str) -> None:
        if self.ask("verify", saved)["checksum"] != checksum:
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
    add("action", choices=("prepare", "watch", "save"))
    add("folder", type=Path)
    add("--ranks", type=int, default=1000)
    add("--steps", type=int, default=1000)
    add("--coastal", type=Path, metavar="INPUTS")
    add("--cluster", type=Path)
    add("--at", type=float, default=time.time())
    add("--clients", type=int, default=0)
    add("--machines", type=int, default=1000)
    add("--ebbtide", type=Path, default=INSTALLED, help="the command")
    given = parser.parse_args()

    def tell(news: object) -> None:
        print(f"{time.time():.1f}", json.dumps(news), flush=True)

    watch = Watch(given.ebbtide, given.cluster, given.folder, tell)
    if given.action == "prepare":
        prepare(given.folder, given.ranks, given.steps, given.coastal)
    elif not given.cluster:
        parser.error(f"`{given.action}` needs --cluster")
    elif given.action == "watch":
        tell(watch.run(given.machines))
    else:
        tell(watch.save(given.at, given.machines, given.clients))


if __name__ == "__main__":
    main()
