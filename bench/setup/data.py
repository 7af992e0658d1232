"""Long forcing and a long output: the wait, and the most memory that each kind of process holds.

python -m bench.setup.data FOLDER --gigabytes 2
python -m bench.setup.data FOLDER --gigabytes 6 --nodes 3 --kill
"""

import argparse
import os
import pty
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from contextlib import closing, suppress
from pathlib import Path

import netCDF4
import numpy as np
import psutil

from bench.machines.nodes import ask, signal_tree

SIDE = 1024
#: What each process may allocate.
MOST_BYTES = 2 << 30
COMMAND = Path(sys.executable).with_name("ebbtide")
#: The words of a progress line that tell each stage, the surest first.
STAGES = {
    "to send": "sending",
    "to fetch": "copying",
    "forward": "running",
    "reverse": "running",
    "saving": "saving",
    "": "starting",
}
#: How long a stage goes on before each kill, and how long a client is silent once it fetches.
PAUSE_S = 1
MODELS = """
import ebbtide as eb

def forced(comm, inputs):
    grid = eb.Grid(comm, inputs["runoff"].shape)
    runoff = grid.read(inputs["runoff"])
    step = lambda water, n: water + runoff * grid.read(inputs["rain"], n)
    eb.add_misfit(eb.time_loop(step, eb.zeros(grid.tile_shape), len(inputs["rain"])))

def filmed(comm, inputs):
    grid = eb.Grid(comm, inputs["runoff"].shape)
    step = lambda level, n: grid.record("level", level) or level + 1
    eb.add_misfit(eb.time_loop(step, grid.read(inputs["runoff"]), int(inputs["steps"])))
"""


def write_inputs(path: Path, cells: np.ndarray, records: int, steps: int) -> None:
    with netCDF4.Dataset(path, "w") as file:
        file.set_fill_off()
        for name, size in {"time": records, "y": SIDE, "x": SIDE}.items():
            file.createDimension(name, size)
        rain = file.createVariable("rain", "f4", ("time", "y", "x"))
        for record in range(records):
            rain[record] = cells + record
        file.createVariable("runoff", "f8", ("y", "x"))[:] = cells
        file.createVariable("steps", "i4")[...] = steps
    with open(path, "rb") as written:
        os.fsync(written.fileno())


class Cluster:
    def __init__(self, folder: Path, size: int) -> None:
        self.folder, self.size = folder, size
        self.up()

    def up(self) -> None:
        nodes = ask(COMMAND, "up", f"--nodes={self.size}", "--dir", self.folder)["nodes"]
        self.nodes = {node["address"]: psutil.Process(node["pid"]) for node in nodes}
        for node in self.nodes.values():  # `up` would share its own limit out among them.
            node.rlimit(psutil.RLIMIT_DATA, (MOST_BYTES, MOST_BYTES))

    def restart(self, *, is_leader: bool) -> None:
        machines = ask(COMMAND, "machines", "--cluster", self.folder)["machines"]
        node = next(self.nodes[x["address"]] for x in machines if x["leader"] == is_leader)
        signal_tree(node.pid, signal.SIGKILL)
        node.wait()
        self.up()

    def close(self) -> None:
        subprocess.check_output([COMMAND, "down", "--dir", self.folder])
        shutil.rmtree(self.folder)


def timed(what: str, cluster: Cluster, kills: list[tuple[str, str]], *words: object) -> None:
    """`kills` are the stage and the victim of each. The command shows progress on a terminal."""
    (screen, terminal), line = pty.openpty(), ["prlimit", f"--data={MOST_BYTES}", COMMAND, *words]
    line += ["--cluster", cluster.folder]
    os.set_blocking(screen, False)

    def start() -> psutil.Popen:
        return psutil.Popen([*map(str, line)], stdout=subprocess.DEVNULL, stderr=terminal)

    client, stage, shown, made = start(), "hashing", "", []
    peaks, seconds = {"client": 0, "node": 0, "worker": 0}, defaultdict[str, float](float)
    began = heard = settled = now = time.monotonic()
    least_free = free = shutil.disk_usage(cluster.folder).free
    while client.poll() is None:
        time.sleep(0.05)
        before, then, now = stage, now, time.monotonic()
        seconds[stage] += now - then
        try:
            shown, heard = os.read(screen, 1 << 16).decode().rsplit("\x1b[K")[-1], now
            if shown:
                stage = next(name for word, name in STAGES.items() if word in shown)
        except BlockingIOError:
            if stage == "saving" and now > heard + PAUSE_S:
                seconds[stage] -= now - heard
                seconds[stage := "fetching and writing"] += now - heard
        settled = settled if stage == before else now
        due = [kill for kill in kills if kill[0] == stage and kill not in made]
        if due and now > settled + PAUSE_S:
            made.append(due[0])
            if due[0][1] == "client":
                signal_tree(client.pid, signal.SIGKILL)
                client.wait()
                client = start()
            else:
                cluster.restart(is_leader=due[0][1] == "leader")
            heard = settled = time.monotonic() + 3 * PAUSE_S * (due[0][1] == "client")
        with suppress(psutil.Error):
            for top in (client, *cluster.nodes.values()):
                for process in (top, *top.children()):
                    role = next((x for x in process.cmdline()[1:2] if x in peaks), "client")
                    peaks[role] = max(peaks[role], process.memory_info().rss)
        least_free = min(least_free, shutil.disk_usage(cluster.folder).free)
    print(f"{what}: {now - began:.1f} s, and {(free - least_free) / 1e9:.1f} GB of the nodes' disk")
    print("   ", ", ".join(f"{name} {taken:.1f} s" for name, taken in seconds.items()))
    print("   ", ", ".join(f"{role} {size >> 20} MiB" for role, size in peaks.items()), flush=True)
    for kill in kills:
        print(f"    the {kill[1]} was {'killed' if kill in made else 'missed'} while {kill[0]}")
    if client.returncode:
        with suppress(BlockingIOError):
            shown += os.read(screen, 1 << 16).decode()
        raise SystemExit(shown)


def measure(folder: Path, of_nodes: Path, given: argparse.Namespace) -> None:
    records = round(given.gigabytes * 1e9 / (4 * SIDE**2))
    cells = np.random.default_rng(0).integers(2**20, size=(SIDE, SIDE)).astype("f4")
    inputs, out, models = (folder / name for name in ("in.nc", "out.nc", "m.py"))
    common = inputs, "--ranks=16", "--out", out
    models.write_text(MODELS)
    os.environ |= {"XDG_CACHE_HOME": str(folder), "TMPDIR": str(of_nodes)}

    def kills(*stages: str) -> list[tuple[str, str]]:
        victims = ["other node"] * (given.nodes > 1) + ["leader", "client"]
        return [(stage, victim) for stage in stages for victim in victims if given.kill]

    if "input" in given.jobs:
        began = time.monotonic()
        write_inputs(inputs, cells, records, 0)
        print(f"writing {inputs.stat().st_size / 1e9:.1f} GB took {time.monotonic() - began:.1f} s")
        time.sleep(2)  # A newer file's hash is not remembered.
        # With no budget, a longer run would be given more snapshots.
        forced = "gradient", f"{models}:forced", *common, "--wrt=runoff", "--memory=20MiB"
        slope = records * cells.astype(float) + records * (records - 1) / 2
        runs = [("input", kills("sending", "copying"), []), ("input again", [], ["--fresh"])]
        with closing(Cluster(of_nodes / "cluster", given.nodes)) as cluster:
            for what, faults, more in runs:
                timed(what, cluster, faults, *forced, *more)
                with netCDF4.Dataset(out) as saved:
                    assert (saved["gradient_runoff"][:] == slope).all()
    if "output" in given.jobs:
        write_inputs(inputs, cells, 1, records // 2)
        with closing(Cluster(of_nodes / "cluster", given.nodes)) as cluster:
            faults = kills("saving", "fetching and writing")
            timed("output", cluster, faults, "forward", f"{models}:filmed", *common)
        with netCDF4.Dataset(out) as saved:
            saved.set_auto_mask(False)
            assert all((saved["level"][n] == cells + n).all() for n in range(records // 2))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("folder", type=Path, help="for the user's files, which take the size once")
    add("--nodes-folder", type=Path, help="for all else, if that is not to be in the same")
    add("--gigabytes", type=float, default=2)
    add("--nodes", type=int, default=1)
    add("--jobs", nargs="+", choices=["input", "output"], default=["input", "output"])
    add("--kill", action="store_true", help="the client, the leader and a node, in each transfer")
    arguments = parser.parse_args()
    with (
        tempfile.TemporaryDirectory(dir=arguments.folder) as made,
        tempfile.TemporaryDirectory(dir=arguments.nodes_folder or made) as of_nodes,
    ):
        measure(Path(made), Path(of_nodes), arguments)
