"""Uneven traffic from 400 users. Every answer is checked, and the waits are held to the target.

    python -m bench.service.load [--kill]                 on nodes that it starts on this machine
    python -m bench.service.load --cluster cluster.json   on a running one, with the nodes' file

Three users fill the cluster with large jobs, and now and then ask for a small one. Five submit
bursts of small jobs. The rest are light: they submit one or two jobs each, most of them around the
middle of the run, and a few of those are large. Some run chains in which each job depends on the
last. A few jobs repeat another user's, and a few have impossible budgets.

Tracing the programs needs the `ebbtide` package. With a `--programs` folder that an earlier run has
filled (`--users 0` does nothing else), the binary and NumPy are enough.
"""

import argparse
import json
import os
import random
import secrets
import signal
import subprocess
import tempfile
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from dataclasses import asdict, dataclass, field, replace
from pathlib import Path
from typing import Any

import numpy as np

from bench.service import load_model
from bench.service.remote import Watcher, ask, ebbtide, local_cluster

# Ranks, and how often a job has so many.
SIZES = {16: 40, 32: 25, 64: 15, 128: 10, 256: 6, 512: 4}
# The ranks of a large job. Its tiles are 9 times as wide as the others'.
LARGE = 48
HEAVY_USERS, LARGE_USERS = 5, 3
KINDS = ("light", "light large", "chain", "small", "duplicate", "impossible", "burst", "large")
# A burst's jobs wait for each other by design.
TARGETS = {
    "Light users'": ("light", "light large", "chain"),
    "Small jobs'": ("light", "chain", "small"),
}
TARGET_S = 5
CROWD = 50
TOLERANCE = 1e-10


@dataclass(frozen=True)
class Wish:
    at: float
    user: str
    kind: str
    ranks: int
    scale: float
    jobs: int = 1


@dataclass
class Record:
    """One job, as its user saw it. Times are seconds from the start of the run."""

    wish: Wish
    asked: float
    answered: float = 0.0
    status: dict[str, Any] = field(default_factory=dict)
    attempts: list[dict[str, Any]] = field(default_factory=list)
    checksum: str | None = None
    fault: str | None = None

    def queued(self) -> float:
        """By the cluster's clock, before its first attempt and between all the others."""
        times = self.status["times"]
        running = sum(attempt["ended"] - attempt["began"] for attempt in self.attempts)
        return float(times["ended"] - times["submitted"] - running)

    def unstarted(self) -> float:
        """From the user's command, so with the uploads, and any wait for there to be a leader."""
        times = self.status["times"]
        return float(self.answered - self.asked - (times["ended"] - times["started"]))


def traffic(users: int, seconds: float, burst: int, large: int, seed: int) -> list[Wish]:
    dice, wishes = random.Random(seed), []

    def wish(at: float, user: int, kind: str, jobs: int = 1) -> Wish:
        (ranks,) = dice.choices(list(SIZES), list(SIZES.values()))
        ranks = LARGE if "large" in kind else ranks
        return Wish(at * seconds, f"user{user}", kind, ranks, 1 + dice.random(), jobs)

    for user in range(min(HEAVY_USERS, users)):
        wishes += [wish(0.1 * user, user, "burst") for _ in range(burst)]
    for user in range(HEAVY_USERS, min(HEAVY_USERS + LARGE_USERS, users)):
        wishes += [wish(0, user, "large") for _ in range(large)]
        wishes += [wish(dice.uniform(0.1, 1), user, "small") for _ in range(large)]
    for user in range(HEAVY_USERS + LARGE_USERS, users):
        for _ in range(1 + (dice.random() < 0.2)):
            at, draw = dice.triangular(0, 1), dice.random()
            if draw < 0.03:
                wishes.append(wish(at / 2, user, "chain", jobs=8))
            elif draw < 0.06:
                wishes.append(wish(at, user, "impossible"))
            elif draw < 0.11:
                twin = dice.choice([other for other in wishes if other.kind in ("burst", "light")])
                wishes.append(replace(twin, at=twin.at + at, user=f"user{user}", kind="duplicate"))
            elif draw < 0.13 and large:
                wishes.append(wish(at, user, "light large"))
            else:
                wishes.append(wish(at, user, "light"))
    return sorted(wishes, key=lambda wish: wish.at)


def prepare(folder: Path, ranks: int, tile: int, steps: int) -> tuple[Path, Any, Any]:
    """A program, its inputs and their answer."""
    side = round(tile * ranks**0.5)
    if ranks == LARGE:
        inputs, answer = load_model.make_modes(side, steps)
    else:
        inputs, answer = load_model.make_inputs(side, steps), None
    program = folder / f"plate-{ranks}-{tile}-{steps}"
    known = program.with_suffix(".npz")
    if not program.exists():
        np.savez(known, **inputs, **answer or load_model.answer(inputs))
        ebbtide("trace", f"{load_model.__file__}:plate", known, "--ranks", ranks, "--out", program)
    return program, inputs, dict(np.load(known))


class Run:
    def __init__(self, folder: Path, programs: dict[int, tuple[Path, Any, Any]]) -> None:
        self.folder, self.programs = folder, programs
        self.records: list[Record] = []
        self.start = time.monotonic()
        # An earlier run's results must not stand in for this one's.
        self.salt = 1 + secrets.randbits(40) / 2**40
        # Like a script, a user submits one job at a time.
        self.turns: dict[str, threading.Lock] = {}

    def now(self) -> float:
        return time.monotonic() - self.start

    def pursue(self, wish: Wish) -> None:
        for _ in range(wish.jobs):
            record = Record(wish, self.now())
            self.records.append(record)
            try:
                with tempfile.TemporaryDirectory(dir=self.folder) as desk:
                    self.gradient(record, Path(desk))
            except Exception as error:
                record.fault = str(error)
                return
            wish = replace(wish, scale=1 + record.status.get("misfit", 0) % 1)

    def gradient(self, record: Record, desk: Path) -> None:
        wish, scale = record.wish, record.wish.scale * self.salt
        (program, inputs, known), file = self.programs[wish.ranks], self.folder / wish.user
        options = ["--wrt", "kappa", "--cluster", file]
        options += ["--series", "calibration"] if wish.kind == "chain" else []
        options += ["--memory", "1KiB"] if wish.kind == "impossible" else []
        with self.turns.setdefault(wish.user, threading.Lock()):
            np.savez(desk / "inputs.npz", **inputs | {"scale": scale})
            record.asked = self.now()
            try:
                job = ask("submit", program, desk / "inputs.npz", *options)["job"]
            except RuntimeError as refusal:
                if wish.kind != "impossible" or "refused: a memory budget" not in str(refusal):
                    raise
                record.answered = self.now()
                return
        if wish.kind == "impossible":
            raise RuntimeError(f"an impossible budget was queued as job {job}")
        if wish.kind == "burst":
            Watcher(file).ended(job)
        else:
            # The command leaves a silent node sooner than the script's own connection does.
            ebbtide("wait", job, "--cluster", file)
        record.answered = self.now()
        record.status = status = Watcher(file).ended(job)
        with closing(Watcher(file)) as watcher:
            record.attempts = watcher.get(f"/v1/jobs/{job}/history")["attempts"]
        report = ask("result", job, "--out", desk / "out.npz", "--cluster", file)
        record.checksum = report["checksum"]
        with np.load(desk / "out.npz") as result:
            for name in ("misfit", "gradient_kappa"):
                error = np.linalg.norm(result[name] / scale - known[name])
                if not error <= TOLERANCE * np.linalg.norm(known[name]):
                    raise RuntimeError(f"job {job} has a wrong {name}")
        if (report["steps"], report["misfit"]) != (inputs["steps"], status["misfit"]):
            raise RuntimeError(f"job {job} reports {report} and {status}")


def check_duplicates(records: list[Record]) -> None:
    runs: dict[tuple[int, float], object] = {}
    for record in records:
        if record.checksum:
            run = (record.status["job"], record.status["times"], record.checksum)
            if runs.setdefault((record.wish.ranks, record.wish.scale), run) != run:
                record.fault = "a duplicate had a run of its own"


def spread(records: list[Record], time: Callable[[Record], float]) -> str:
    median, worst = np.percentile([time(record) for record in records], [50, 99])
    return f"{median:12.2f} {worst:7.2f}"


def tabulate(title: str, records: list[Record]) -> None:
    print(f"{title}: the median and the worst 1%, in seconds")
    print(f"{'':12}{'jobs':>5}{'to the answer':>21}{'in the queue':>21}{'to the first start':>21}")
    for kind in KINDS:
        if ours := [record for record in records if record.wish.kind == kind]:
            columns = [spread(ours, lambda record: record.answered - record.asked)]
            if kind not in ("duplicate", "impossible"):
                columns += [spread(ours, Record.queued), spread(ours, Record.unstarted)]
            print(f"{kind:12}{len(ours):5}", *columns)


def judge(records: list[Record], most_at_once: int) -> None:
    for whose, kinds in TARGETS.items():
        if queued := [record.queued() for record in records if record.wish.kind in kinds]:
            worst = np.percentile(queued, 99)
            outcome = "met" if worst < TARGET_S else "MISSED"
            print(f"{whose} worst 1% in the queue: {worst:.2f} s. Under {TARGET_S} s: {outcome}.")
    if light := [r.unstarted() for r in records if r.wish.kind in TARGETS["Light users'"]]:
        print(f"Light users' worst 1% to the first start: {np.percentile(light, 99):.2f} s.")
    if most_at_once < CROWD:
        print(f"The target is for {CROWD} jobs at once, which this run did not reach.")


def report(records: list[Record]) -> None:
    sound = [record for record in records if not record.fault]
    tabulate("All jobs", sound)
    saved = {record.status["job"]: record.status for record in sound if record.checksum}
    if saved:
        starts, ends = (
            np.sort([s["times"][t] for s in saved.values()]) for t in ("started", "ended")
        )

        def running_at(moments: Any) -> Any:
            return np.searchsorted(starts, moments) - np.searchsorted(ends, moments)

        crowded = [
            r for r in sound if r.status and running_at(r.status["times"]["submitted"]) >= CROWD
        ]
        tabulate(f"Those that came while {CROWD} or more were running", crowded)
        running = running_at(np.linspace(starts[0], ends[-1], 1000))
        recovered = sum(status["recoveries"] > 0 for status in saved.values())
        print(
            f"{len(saved)} gradients in {ends[-1] - starts[0]:.0f} s, {recovered} of them resumed. "
            f"Running at once: median {np.median(running):.0f}, most {running.max()}."
        )
        judge([record for record in sound if record.checksum], running.max())
    faults = [record for record in records if record.fault]
    for record in faults[:10]:
        print(f"{record.wish}: {record.fault}")
    print(f"{len(faults)} of {len(records)} answers were wrong or missing.")


def fleet(cluster: Path) -> tuple[set[str], str]:
    """The machines that are up, and the leader."""
    machines = ask("machines", "--cluster", cluster)["machines"]
    (leader,) = (machine["address"] for machine in machines if machine["leader"])
    return {machine["address"] for machine in machines if machine["up"]}, leader


def strike(cluster: Path, processes: dict[str, int], command: str | None, number: int) -> None:
    """The machine is one that runs a job, and no controller if there is such a one."""
    machines = ask("machines", "--cluster", cluster)["machines"]
    busy = {node for job in ask("status", "--cluster", cluster)["jobs"] for node in job["nodes"]}
    machines.sort(key=lambda m: (m["leader"], m["address"] not in busy, m["controller"]))
    machine, leader = machines[0]["address"], machines[-1]["address"]
    print(f"At the peak, {machine} and the leader {leader} are to die.", flush=True)
    if command:
        subprocess.run(["sh", "-c", command, "sh", machine, leader], check=True)
    else:
        for address in (machine, leader):
            os.kill(processes[address], number)


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    option = parser.add_argument
    option("--cluster", type=Path, help="the nodes' file of a running cluster")
    option("--nodes", type=int, default=8, help="of the cluster that is started without it")
    option("--cores", type=int, default=64, help="of those nodes together")
    option("--users", type=int, default=400)
    option("--seconds", type=float, default=60, help="in which the jobs come; the peak is halfway")
    option("--burst", type=int, default=100, help="the jobs in each burst")
    option("--large", type=int, default=6, help="the large jobs of each user who has many")
    option("--tile", type=int, default=16, help="the side of a rank's tile")
    option("--steps", type=int, default=1000)
    option("--large-steps", type=int, help="of a large job; by default 100 times as many")
    option("--seed", type=int, default=0)
    option("--programs", type=Path, help="a folder that keeps the traced programs")
    option("--kill", action="store_true", help="a machine and the leader, at the peak")
    option("--silently", action="store_true", help="with --kill: pause them, so no port closes")
    option("--kill-with", metavar="COMMAND", help="the same on --cluster: it gets them as $1 $2")
    option("--start-at", type=float, help="a Unix time, so that faults can be set for the peak")
    option("--record", type=Path, help="a file for what each job's user saw, as JSON")
    options = parser.parse_args()
    if options.kill and options.cluster:
        parser.error("--cluster needs --kill-with")
    return options


def main() -> None:
    options = parse()
    with ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        (kept := options.programs or folder).mkdir(exist_ok=True)
        programs = {ranks: prepare(kept, ranks, options.tile, options.steps) for ranks in SIZES}
        if options.large:
            programs[LARGE] = prepare(
                kept, LARGE, 9 * options.tile, options.large_steps or 100 * options.steps
            )
        wishes = traffic(options.users, options.seconds, options.burst, options.large, options.seed)
        if not wishes:
            return
        cluster, processes = options.cluster or folder / "cluster", {}
        if not options.cluster:
            processes = stack.enter_context(local_cluster(cluster, options.nodes, options.cores))
        for user in {wish.user for wish in wishes}:
            ebbtide("grant", user, "--cluster", cluster, "--out", folder / user)
        up, leader = fleet(cluster)
        time.sleep(max(0, (options.start_at or 0) - time.time()))
        run = Run(folder, programs)
        with ThreadPoolExecutor(len(wishes) + 1) as pool:

            def at_peak() -> None:
                if options.kill or options.kill_with:
                    time.sleep(options.seconds / 2)
                    number = signal.SIGSTOP if options.silently else signal.SIGKILL
                    strike(cluster, processes, options.kill_with, number)

            print(f"The peak is at {time.time() + options.seconds / 2:.0f}, Unix time.", flush=True)
            tasks = [pool.submit(at_peak)]
            for wish in wishes:
                time.sleep(max(0, wish.at - run.now()))
                tasks.append(pool.submit(run.pursue, wish))
        for task in tasks:
            task.result()
        lost = up - fleet(cluster)[0]
    print(f"{len(lost)} of {len(up)} machines were lost; the leader among them: {leader in lost}.")
    check_duplicates(run.records)
    report(run.records)
    if options.record:
        options.record.write_text(json.dumps([asdict(record) for record in run.records]))
    raise SystemExit(any(record.fault for record in run.records))


if __name__ == "__main__":
    main()
