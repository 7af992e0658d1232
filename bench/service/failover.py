"""Times how a large cluster forms, and how it gets over each of these scenes.

    failover.py [--nodes N] [--zones N] [--scenes leader power] [--ebbtide COMMAND]

    leader   The leader goes silent while clients wait. Only `power` can follow it.
    power    Every node is killed, and all start together.
    crowd    Thousands of callers ask the controllers for more than they can answer.
             Another user's job is timed during that, and one after it.
    wide     A job runs on all the nodes, beside a stream of small ones. See `outages.py`.
    tenth    The same, and a random tenth of the nodes go silent.
    zone     The same, and the leader's zone goes silent.

Every node and client is a process on this machine. The three controllers have the first two of the
cores that the script may use, and the disk. The other nodes share the remaining cores, and keep
their folders in memory, since their syncs would hold up a disk that they do not really share.

A scene ends when a new job has been saved, and its gradient is checked. The power cut kills the
processes, and so loses no unsynced write.
"""

import argparse
import json
import os
import random
import re
import shutil
import signal
import subprocess
import sys
import time
from collections import Counter
from collections.abc import Callable
from contextlib import suppress
from datetime import datetime
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any

import numpy as np
import psutil

from bench.machines import nodes
from bench.service import load_model, outages
from bench.service.outages import WATCHED_S

CONTROLLERS = 3
INSTALLED = Path(sys.executable).with_name("ebbtide")
CALLERS_A_PROCESS = 1000


class Cluster:
    def __init__(self, given: argparse.Namespace, folder: Path, elsewhere: Path) -> None:
        self.elsewhere = elsewhere
        self.given, self.folder, self.file = given, folder, folder / "cluster.json"
        network = f"127.{random.randrange(1, 255)}"
        self.addresses = [f"{network}.{i // 250}.{i % 250 + 1}:7400" for i in range(given.nodes)]
        cores = sorted(os.sched_getaffinity(0))
        self.own_cores, self.shared_cores = cores[:2], cores[2:] or cores
        # The script's own commands stand for a user at another machine.
        os.sched_setaffinity(0, self.own_cores)
        self.gate = os.pipe()
        self.nodes: list[psutil.Popen] = []
        self.clients: list[psutil.Popen] = []
        controllers = ",".join(self.addresses[:CONTROLLERS])
        line = [given.ebbtide, "init", self.file, "--controllers", controllers]
        subprocess.run(line, check=True, capture_output=True)
        self.short, self.long = self.problem("short", 16, 10), self.problem("long", 128, 10**7)

    def problem(self, name: str, side: int, steps: int) -> list[Any]:
        program, inputs = self.folder / f"{name}.program", self.folder / f"{name}.npz"
        np.savez(inputs, **load_model.make_inputs(side, steps))
        model = f"{load_model.__file__}:plate"
        line = [INSTALLED, "trace", model, inputs, "--ranks", "1", "--out", program]
        subprocess.run(list(map(str, line)), check=True, capture_output=True)
        return [program, inputs]

    def line(self, *words: object, file: Path | None = None) -> list[str]:
        return list(map(str, (self.given.ebbtide, *words, "--cluster", file or self.file)))

    def ask(self, *words: object, patience: float = 30, file: Path | None = None) -> Any:
        """Gives an empty answer if there is none."""
        with suppress(subprocess.SubprocessError):
            line = self.line(*words, "--json", file=file)
            return json.loads(
                subprocess.check_output(line, stderr=subprocess.DEVNULL, timeout=patience)
            )
        return {}

    def spawn(self, cores: list[int], log: str, *words: object) -> psutil.Popen:
        """The process waits for `release`, or the first would starve the start of the rest."""
        line = "sh", "-c", 'read go; exec "$@"', "sh", *self.line(*words)
        with open(self.folder / log, "a") as out:
            # Linux shares a core by session, and in one a crowd would starve the controllers.
            process = psutil.Popen(
                line, stdin=self.gate[0], stdout=out, stderr=out, start_new_session=True
            )
        process.cpu_affinity(cores)
        return process

    def release(self) -> float:
        gate, self.gate, now = self.gate, os.pipe(), time.monotonic()
        for end in gate:
            os.close(end)
        return now

    def start(self) -> float:
        for i, address in enumerate(self.addresses):
            pair = [self.shared_cores[(i + k) % len(self.shared_cores)] for k in (0, 1)]
            folder = (self.folder if i < CONTROLLERS else self.elsewhere) / str(i)
            words = ["node", "--dir", folder, "--address", address, "--threads", 1]
            words += ["--zone", i % self.given.zones] if self.given.zones else []
            cores = self.own_cores if i < CONTROLLERS else pair
            self.nodes.append(self.spawn(cores, f"{i}.log", *words, "--memory", "1GiB"))
        return self.release()

    def kill(self) -> None:
        for process in self.clients + self.nodes:
            with suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)
        psutil.wait_procs(self.clients + self.nodes)
        self.nodes, self.clients = [], []

    def events(self, name: str, nodes: str = f"[0-{CONTROLLERS - 1}]") -> list[Any]:
        """In order. The first controllers are the only ones within a short scene's time."""
        logs = (log.read_text() for log in self.folder.glob(f"{nodes}.log"))
        lines = (line for log in logs for line in log.splitlines())
        events = (json.loads(line) for line in lines if f'"event":"{name}"' in line)
        return sorted(events, key=lambda event: event["timestamp"])

    def until(self, since: float, look: Callable[[float], object]) -> float:
        """The seconds until `look` holds, which is told how many are left."""
        while (left := since + self.given.patience - time.monotonic()) > 0:
            if look(left):
                return round(time.monotonic() - since, 1)
            time.sleep(0.2)
        return float("inf")

    def is_whole(self, left: float) -> bool:
        machines = self.ask("machines", patience=left).get("machines", [])
        return sum(machine["up"] for machine in machines) == len(self.nodes)

    def saves_a_job(self, left: float, file: Path | None = None) -> bool:
        out = self.folder / "result.npz"
        words = "gradient", *self.short, "--wrt", "kappa", "--fresh", "--out", out
        if not self.ask(*words, patience=left, file=file):
            return False
        expected = load_model.answer(load_model.make_inputs(16, 10))["gradient_kappa"]
        np.testing.assert_allclose(np.load(out)["gradient_kappa"], expected, atol=1e-12)
        return True

    def cores_used(self) -> dict[str, float]:
        groups = {"controllers": self.nodes[:CONTROLLERS], "others": self.nodes[CONTROLLERS:]}
        groups["clients"] = self.clients

        def spent() -> list[float]:
            return [sum(sum(p.cpu_times()[:2]) for p in group) for group in groups.values()]

        began, before = time.monotonic(), spent()
        time.sleep(5)
        seconds = time.monotonic() - began
        rates = (round((b - a) / seconds, 2) for a, b in zip(before, spent(), strict=True))
        return dict(zip(groups, rates, strict=True))


def tell(scene: str, **figures: object) -> None:
    print(scene, json.dumps(figures | {"load": round(os.getloadavg()[0])}), flush=True)


def boot(cluster: Cluster, scene: str) -> None:
    joins, downs = (len(cluster.events(name)) for name in ("machine_up", "machine_down"))
    began = cluster.start()
    # After a power cut, the ledger lists the nodes' former lives as up.
    cluster.until(began, lambda _: len(cluster.events("machine_up")) >= joins + len(cluster.nodes))
    up_s, saved_s = (cluster.until(began, it) for it in (cluster.is_whole, cluster.saves_a_job))
    given_up = len(cluster.events("machine_down")) - downs
    tell(scene, up_s=up_s, saved_s=saved_s, given_up=given_up)
    if saved_s == float("inf"):
        raise SystemExit("the cluster does not work")


def lose_leader(cluster: Cluster) -> None:
    if cluster.given.clients:
        job = cluster.ask("submit", *cluster.long, "--wrt", "kappa", "--max-recompute", 9)["job"]
        for _ in range(cluster.given.clients):
            cluster.clients.append(cluster.spawn(cluster.shared_cores, "waits.log", "wait", job))
        cluster.release()
    time.sleep(5)
    tell("cores", **cluster.cores_used())
    (leader,) = (it["address"] for it in cluster.ask("machines")["machines"] if it["leader"])
    terms, downs = (len(cluster.events(name)) for name in ("leading", "machine_down"))
    began, date = time.monotonic(), time.time()
    cluster.nodes[cluster.addresses.index(leader)].suspend()
    saved_s = cluster.until(began, cluster.saves_a_job)
    time.sleep(max(0, began + WATCHED_S - time.monotonic()))
    dates = sorted(datetime.fromisoformat(it["timestamp"]) for it in cluster.events("leading"))
    elected_s = [round(it.timestamp() - date, 1) for it in dates[terms:]]
    sound = max(0, len(cluster.events("machine_down")) - downs - 1)
    waiting = sum(client.poll() is None for client in cluster.clients)
    tell("leader", elected_s=elected_s, saved_s=saved_s, sound_given_up=sound, waiting=waiting)


def crowd(cluster: Cluster) -> None:
    terms, downs = (len(cluster.events(name)) for name in ("leading", "machine_down"))
    line = [sys.executable, str(Path(__file__).with_name("crowd.py")), str(cluster.file)]
    line += [f"--callers={CALLERS_A_PROCESS}", f"--seconds={WATCHED_S}", "--source=127.0.0.2"]
    other, crowds = cluster.folder / "ada.json", []
    subprocess.run(cluster.line("grant", "ada", "--out", other), check=True)
    for i in range(cluster.given.callers // CALLERS_A_PROCESS):
        words = line + ["--reconnect"] * (i % 2)
        crowds.append(psutil.Popen(words, stdout=subprocess.PIPE, start_new_session=True))
        crowds[-1].cpu_affinity(cluster.shared_cores)
    time.sleep(WATCHED_S / 2)
    during_s = cluster.until(time.monotonic(), lambda left: cluster.saves_a_job(left, other))
    answers = sum((Counter(json.loads(it.communicate()[0])) for it in crowds), Counter[str]())
    after_s = cluster.until(time.monotonic(), cluster.saves_a_job)
    elections = len(cluster.events("leading")) - terms
    given_up = len(cluster.events("machine_down")) - downs
    tell(
        "crowd",
        answers=answers,
        elections=elections,
        given_up=given_up,
        saved_s=[during_s, after_s],
    )


def run_wide(cluster: Cluster, scene: str) -> None:
    cluster.until(time.monotonic(), cluster.is_whole)
    machines, silent = cluster.ask("machines")["machines"], []
    if scene == "tenth":
        silent = random.sample(machines, len(machines) // 10)
    elif scene == "zone":
        (zone,) = (it["zone"] for it in machines if it["leader"])
        silent = [it for it in machines if it["zone"] == zone]

    def send(number: int) -> None:
        for machine in silent:
            nodes.signal_tree(
                cluster.nodes[cluster.addresses.index(machine["address"])].pid, number
            )

    def note(news: object) -> None:
        print(f"{time.monotonic() - began:.1f}", json.dumps(news), file=sys.stderr)

    began, downs = time.monotonic(), len(cluster.events("machine_down", "*"))
    watch = outages.Watch(cluster.given.ebbtide, cluster.file, cluster.folder, note)
    figures = watch.run(len(machines), lambda: send(signal.SIGSTOP))
    given_up = {event["machine"] for event in cluster.events("machine_down", "*")[downs:]}
    given_up -= {it["address"] for it in silent}
    voters = {it["address"] for it in cluster.ask("machines")["machines"] if it["controller"]}
    for address in sorted(given_up)[:3]:
        log = (cluster.folder / f"{cluster.addresses.index(address)}.log").read_text()
        events = Counter(re.findall(r'"event":"(\w+)"', log))
        note({"given_up": address, "is_voter": address in voters, "events": events})
    tell(scene, **figures, sound_given_up=len(given_up))
    send(signal.SIGCONT)


def play(cluster: Cluster, scene: str) -> None:
    if scene == "leader":
        lose_leader(cluster)
    elif scene == "power":
        cluster.kill()
        boot(cluster, scene)
    elif scene == "crowd":
        crowd(cluster)
    else:
        run_wide(cluster, scene)


def main() -> None:
    parser = argparse.ArgumentParser(usage=__doc__)
    add = parser.add_argument
    add("--nodes", type=int, default=1000)
    add("--clients", type=int, default=400, help="how many wait for a job as the leader is lost")
    add("--zones", type=int, default=0)
    add("--callers", type=int, default=8000, help="in the crowd")
    add("--steps", type=int, default=1000, help="of the wide job")
    wide = "wide", "tenth", "zone"
    scenes = "leader", "power", "crowd", *wide
    add("--scenes", nargs="*", choices=scenes, default=scenes[:2])
    add("--patience", type=float, default=70, help="the seconds after which a scene is given up")
    add("--elsewhere", default="/dev/shm", help="for the folders of all but the controllers")
    add("--logs", type=Path, help="a folder that keeps the nodes' logs")
    add("--ebbtide", default=INSTALLED, help="the command")
    given = parser.parse_args()
    if "zone" in given.scenes and given.zones < 3:
        parser.error("the scene `zone` needs three zones or more")
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    with TemporaryDirectory() as folder, TemporaryDirectory(dir=given.elsewhere) as elsewhere:
        if set(wide) & set(given.scenes):
            outages.prepare(Path(folder), given.nodes, given.steps)
        cluster = Cluster(given, Path(folder), Path(elsewhere))
        try:
            boot(cluster, "forming")
            for scene in given.scenes:
                play(cluster, scene)
        finally:
            cluster.kill()
            if given.logs:
                given.logs.mkdir(parents=True, exist_ok=True)
                for log in Path(folder).glob("*.log"):
                    shutil.copy(log, given.logs)


if __name__ == "__main__":
    main()
