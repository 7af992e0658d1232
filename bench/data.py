"""Long forcing and a long output: the wait, and the most memory that each kind of process holds.

python bench/data.py FOLDER --gigabytes 2
"""

import argparse
import os
import resource
import shutil
import subprocess
import sys
import tempfile
import time
from contextlib import suppress
from pathlib import Path

import netCDF4
import numpy as np
import psutil

SIDE = 1024
#: What each process may allocate.
MOST_BYTES = 2 << 30
COMMAND = Path(sys.executable).with_name("ebbtide")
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


def timed(what: str, *words: object) -> bool:
    began, peaks = time.monotonic(), {"client": 0, "node": 0, "worker": 0}
    cluster = str(words[-1])
    client = psutil.Popen([COMMAND, *map(str, words)], stdout=subprocess.DEVNULL)
    nodes = [x for x in psutil.process_iter(["cmdline"]) if cluster in str(x.info["cmdline"])]
    while client.poll() is None:
        with suppress(psutil.Error):
            for process in [each for top in nodes for each in (top, *top.children())]:
                role = next((x for x in process.cmdline()[1:2] if x in peaks), "client")
                peaks[role] = max(peaks[role], process.memory_info().rss)
        time.sleep(0.05)
    held = ", ".join(f"{role} {size >> 20} MiB" for role, size in peaks.items())
    print(f"{what:14}{time.monotonic() - began:6.1f} s, exit {client.returncode}; {held}")
    return not client.returncode


def measure(folder: Path, records: int, nodes: int) -> None:
    cells = np.random.default_rng(0).integers(2**20, size=(SIDE, SIDE)).astype("f4")
    inputs, out, models, cluster = (folder / x for x in ("in.nc", "out.nc", "m.py", "cluster"))
    models.write_text(MODELS)
    os.environ |= {"XDG_CACHE_HOME": str(folder), "TMPDIR": str(folder)}

    def on_a_new_cluster(*jobs: tuple[object, ...]) -> bool:
        subprocess.check_output([COMMAND, "up", f"--nodes={nodes}", "--dir", cluster])
        common = inputs, "--ranks=16", "--out", out, "--cluster", cluster
        try:
            return all(timed(str(what), *words, *common) for what, *words in jobs)
        finally:
            subprocess.check_output([COMMAND, "down", "--dir", cluster])
            shutil.rmtree(cluster)

    began = time.monotonic()
    write_inputs(inputs, cells, records, 0)
    print(f"writing {inputs.stat().st_size / 1e9:.1f} GB took {time.monotonic() - began:.1f} s")
    time.sleep(2)  # A newer file's hash is not remembered.
    forced = "gradient", f"{models}:forced", "--wrt=runoff", "--fresh"
    if on_a_new_cluster(("input", *forced), ("input again", *forced)):
        with netCDF4.Dataset(out) as saved:
            slope = records * cells.astype(float) + records * (records - 1) / 2
            assert (saved["gradient_runoff"][:] == slope).all()
    write_inputs(inputs, cells, 1, records // 2)
    if on_a_new_cluster(("output", "forward", f"{models}:filmed")):
        with netCDF4.Dataset(out) as saved:
            assert all((saved["level"][n] == cells + n).all() for n in range(0, records // 2, 17))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path, help="needs room for three times the size")
    parser.add_argument("--gigabytes", type=float, default=2)
    parser.add_argument("--nodes", type=int, default=1)
    arguments = parser.parse_args()
    resource.setrlimit(resource.RLIMIT_DATA, (MOST_BYTES, MOST_BYTES))
    with tempfile.TemporaryDirectory(dir=arguments.folder) as made:
        measure(Path(made), round(arguments.gigabytes * 1e9 / (4 * SIDE**2)), arguments.nodes)
