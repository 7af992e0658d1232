"""Upgrades a real cluster of the last release one node at a time, and goes back once on the way.

    .venv/bin/python tests/history/rolling.py FOLDER --released COMMAND

A job, a detached calibration and clients of both releases run throughout. Nodes are stopped and
killed. The job and the calibration must end with the bits that the last release gives them alone.
"""

import argparse
import json
import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from threading import Event

sys.path.append(str(Path(__file__).absolute().parents[1]))

import numpy as np
from by_hand import await_event, free_address, starter
from cases import coastal
from faults import SETTINGS, SLOWLY
from harness import EXECUTABLE, MODELS, PATIENCE_S, ask, ebbtide, eventually, parsed, words

NODES, CONTROLLERS = 4, 3
ADMIN = {"cluster": "cluster.json"}
CELLS = 200
STIFF = f"""import numpy as np
import ebbtide as eb

def stiff(comm, inputs):
    eb.add_misfit(np.sum(np.logspace(0, 8, {CELLS}) * (inputs["x"][...] - 1) ** 2))
"""


def tell(text):
    print(text, flush=True)


class Trial:
    def __init__(self, start, old, new):
        self.start, self.old, self.new, self.running = start, old, new, {}
        self.addresses = [free_address() for _ in range(NODES)]
        first = ",".join(self.addresses[:CONTROLLERS])
        ebbtide("init", "cluster.json", controllers=first, executable=old).check_returncode()
        for node in range(NODES):
            self.boot(node, old)
        self.await_all()
        for user in ("ada", "eve"):
            ebbtide("grant", user, out=f"{user}.json", executable=old, **ADMIN).check_returncode()
        self.ask("revoke", "eve")

    def ask(self, *arguments, **options):
        return ask(*arguments, **{"executable": self.old} | ADMIN | options)

    def boot(self, node, executable):
        address = self.addresses[node]
        process = self.start(f"node{node}", address, executable=executable, threads=4, **ADMIN)
        self.running[node] = process, ask_build(executable)

    def await_all(self):
        expected = {self.addresses[node]: build for node, (_, build) in self.running.items()}

        def are_up():
            assert all(process.poll() is None for process, _ in self.running.values())
            done = ebbtide("machines", json=True, executable=self.old, **ADMIN)
            machines = json.loads(done.stdout)["machines"] if done.returncode == 0 else []
            return {it["address"]: it["builds"][0] for it in machines if it["up"]} == expected

        eventually(are_up, "all the machines")

    def leader(self):
        machines = self.ask("machines")["machines"]
        return self.addresses.index(next(it["address"] for it in machines if it["leader"]))

    def restart(self, node, executable, is_killed=False):
        release = "new" if executable == self.new else "old"
        tell(
            f"node {node} is {'killed' if is_killed else 'stopped'}, and gets the {release} release"
        )
        process, _ = self.running[node]
        process.kill() if is_killed else process.terminate()
        process.wait(PATIENCE_S)
        with Path(f"node{node}.earlier.log").open("a") as log:
            log.write(Path(f"node{node}.log").read_text())
        self.boot(node, executable)
        self.await_all()

    def small(self, executable, name):
        """Each client traces the model itself. Its numbers are whole, so all builds agree."""
        options = {"ranks": 2, "wrt": "x", "interpret": True, "fresh": True, "out": f"{name}.npz"}
        options |= {"executable": executable, "cluster": "ada.json"}
        report = ask("gradient", f"{MODELS}:ring", "small.npz", **options)
        with np.load(f"{name}.npz") as found:
            return report, [found[key].tolist() for key in ("misfit", "gradient_x")]

    @contextmanager
    def clients(self):
        """Gives the list of their results."""
        stop, reports, (_, expected) = Event(), [], self.small(self.old, "first")

        def keep_asking(executable, name):
            while not stop.wait(0.5):
                report, found = self.small(executable, name)
                assert found == expected, (name, found, expected)
                reports.append(report)

        with ThreadPoolExecutor() as pool:
            both = pool.map(keep_asking, (self.old, self.new), ("old", "new"))
            try:
                yield reports
            finally:
                stop.set()
            list(both)

    def upgrade(self):
        old, new = self.old, self.new
        self.restart(0, new)
        self.restart(1, new, is_killed=True)
        self.restart(2, new)
        self.ask("backup", "backup", executable=new)
        # Only now is the leader sure to have run the new release.
        leader = self.leader()
        self.restart(leader, old)
        for node in set(range(CONTROLLERS)) - {leader}:
            self.restart(node, old, is_killed=node == 0)
        self.restart(NODES - 1, old, is_killed=True)
        self.ask("restore", "backup")
        self.ask("backup", "backup")
        for node in range(NODES):
            self.restart(node, new, is_killed=node == 1)
        for node in range(NODES):
            await_event(f"node{node}", "format_upgraded")


def ask_build(executable):
    return json.loads(ebbtide("which-build", executable=executable).stdout)["id"]


def alone(executable, command, *arguments, **options):
    """The checksum that it gives with no cluster and no fault, however long that takes."""
    options |= {"dir": "alone", "threads": 2, "out": f"{command}.npz", "json": True}
    line = words(executable, command, *arguments, **options)
    return parsed(subprocess.run(line, capture_output=True, text=True))["checksum"]


def run(old, new, steps, iterations):
    Path("models.py").write_text(STIFF)
    np.savez("small.npz", x=np.arange(4.0))
    np.savez("stiff.npz", x=np.linspace(-1.2, 0.5, CELLS))
    np.savez("long.npz", **coastal(nx=36, ny=24, steps=steps, gauges=4, observe_every=50))
    search = ("calibrate", "models.py:stiff", "stiff.npz")
    searching = {"ranks": 1, "wrt": "x", "iterations": iterations, "tolerance": 0}
    with starter() as start, ThreadPoolExecutor() as pool:
        unbroken = [
            pool.submit(alone, old, "gradient", "coastal", "long.npz", **SETTINGS),
            pool.submit(alone, old, *search, **searching),
        ]
        trial = Trial(start, old, new)
        jobs = [
            trial.ask("submit", "coastal", "long.npz", machines=NODES, **SLOWLY)["job"],
            trial.ask(*search, detach=True, **searching)["job"],
        ]
        eventually(lambda: trial.ask("status", jobs[0])["checkpoint"], "a checkpoint")
        with trial.clients() as reports:
            trial.upgrade()
            stages = [trial.ask("status", job)["stage"] for job in jobs]
            assert "saved" not in stages, f"{stages}: give more --steps or --iterations"
            tell("the cluster is upgraded")
            trial.restart(trial.leader(), new, is_killed=True)
            count = len(reports)
            eventually(lambda: len(reports) > count + 3, "results from the new release")

        for job, expected in zip(jobs, unbroken, strict=True):
            subprocess.run(words(new, "wait", job, **ADMIN), check=True, stderr=subprocess.DEVNULL)
            for executable in (old, new):
                found = trial.ask("result", job, out="found.npz", executable=executable)
                assert found["checksum"] == expected.result(), f"job {job} has other bits"
        for report in reports:
            found = trial.ask("verify", report["job"], executable=new, cluster="ada.json")
            assert found["checksum"] == report["checksum"]
        assert ebbtide("users", cluster="eve.json").returncode != 0, "a revocation is undone"
        logs = "".join(path.read_text() for path in Path().glob("node*.log"))
        assert "job_given_another_build" not in logs and "panicked" not in logs
        trial.ask("backup", "backup", executable=new)
        tell(f"both have the old release's bits, and all {len(reports)} small jobs were right")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("folder", type=Path)
    parser.add_argument("--released", type=Path, required=True, help="the last release's command")
    parser.add_argument("--steps", type=int, default=30_000, help="of the job")
    parser.add_argument("--iterations", type=int, default=1000, help="of the calibration")
    options = parser.parse_args()
    released = options.released.absolute()
    options.folder.mkdir()
    os.chdir(options.folder)
    run(released, EXECUTABLE, options.steps, options.iterations)
