"""A result that no process holds: its numbers, its files, and what a kill or a full disk leaves."""

import os
import signal
import subprocess
import sys
from contextlib import suppress
from pathlib import Path

import numpy as np
import pytest
import xarray as xr
from blake3 import blake3
from callers import Caller
from faults import Cluster
from harness import (
    EXECUTABLE,
    PATIENCE_S,
    descendants,
    eventually,
    finish,
    nodes,
    parsed,
    start,
    words,
)
from manual import skip
from psutil import Error, Process
from test_full_disks import MOUNT, PRIVATE
from test_large_inputs import scratch_bytes

import ebbtide as eb

STEPS, ROWS, COLUMNS = 1024, 256, 384
BYTES = 8 * STEPS * ROWS * COLUMNS
SEA = xr.Dataset(
    {"start": (("lon", "lat"), np.arange(ROWS * COLUMNS, dtype=float).reshape(COLUMNS, ROWS))},
    {"lat": -0.1 * np.arange(ROWS), "lon": 0.1 * np.arange(COLUMNS), "row": ("lat", range(ROWS))},
)
MODEL = f"""
import ebbtide as eb

def film(comm, inputs):
    grid = eb.Grid(comm, inputs["start"].shape)
    eb.label_output("level", units="m", dims=("step", "lat", "lon"))

    def step(level, n):
        grid.record("level", level)
        eb.record("most", grid.max(level))
        return level + 1

    eb.add_misfit(eb.time_loop(step, grid.read(inputs["start"]), {STEPS}))
"""
# As under a batch system's `ulimit -v`, which counts all that is mapped.
LIMITED = f"""
import resource, sys, psutil, ebbtide as eb

job = eb.Job(sys.argv[1], cluster=eb.Cluster(dir=sys.argv[2]), model_layout=True)
first = float(job.result(False).outputs["level"][3, 5, 7])
limit = psutil.Process().memory_info().vms + {BYTES * 7 // 8}
resource.setrlimit(resource.RLIMIT_AS, (limit, limit))
assert job.result(False).outputs["level"][3, 5, 7] == first
"""


@pytest.fixture
def job(tmp_path):
    (tmp_path / "model.py").write_text(MODEL)
    SEA.to_netcdf(tmp_path / "sea.nc")
    yield words(f"{tmp_path}/model.py:film", tmp_path / "sea.nc", ranks=6, interpret=True)
    for file in [x for x in tmp_path.rglob("*") if x.is_file() and x.stat().st_size > 2**20]:
        file.unlink(missing_ok=True)


@pytest.fixture
def lab(tmp_path, job):
    lab = Cluster(tmp_path / "lab", 3)
    yield lab
    lab.down()


def check(level):
    assert level.dims == ("step", "lon", "lat") and level.units == "m"
    xr.testing.assert_identical(level.row, SEA.row)
    for first in range(0, STEPS, 64):
        steps = np.arange(first, first + 64)[:, None, None]
        assert (level[first : first + 64].values == SEA.start.values + steps).all()


@pytest.mark.parametrize("suffix", ["nc", "zarr"])
def test_no_process_holds_it(job, tmp_path, suffix):
    out, most = tmp_path / f"out.{suffix}", 0
    client = start("forward", *job, dir=tmp_path / "store", out=out, json=True)

    def has_ended():
        nonlocal most
        with suppress(Error):
            tops = [Process(client.pid), *nodes(tmp_path / "store")]
            most = max(most, *(x.memory_info().rss for x in tops + descendants(tops)))
        return client.poll() is not None

    eventually(has_ended, "the command")
    parsed(finish(client))
    assert 0 < most < BYTES
    with xr.open_dataset(out) as saved:
        check(saved.level)
        assert (saved.most == ROWS * COLUMNS - 1 + np.arange(STEPS)).all()


def test_python_reads_it_as_it_is_used(job, tmp_path):
    options = {"dir": tmp_path / "store", "ranks": 6, "interpret": True, "progress": False}
    result = eb.forward(*job[:2], **options)
    check(level := result.outputs["level"])
    assert not level.variable._in_memory
    limited = [sys.executable, "-c", LIMITED, result.provenance["job"], options["dir"]]
    subprocess.run(limited, check=True, env=os.environ | {"MALLOC_ARENA_MAX": "1"})


def test_a_large_gradient_keeps_its_checksum(tmp_path, job):
    def model(comm, inputs):
        grid = eb.Grid(comm, (ROWS, COLUMNS))
        eb.time_loop(lambda _, n: eb.add_misfit(n * grid.read(inputs["x"], n)), None, 700)

    x, options = np.zeros((700, ROWS, COLUMNS)), {"ranks": 2, "interpret": True, "progress": False}
    result = eb.gradient(model, {"x": x}, wrt="x", dir=tmp_path / "store", **options)
    x += np.arange(700)[:, None, None]
    assert result.checksum == blake3(bytes(8)).update(x.ravel().view("u1")).hexdigest()
    assert not result.gradient["x"].variable._in_memory and (result.gradient["x"] == x).all()


def fetched_bytes(client):
    with suppress(FileNotFoundError):
        return max(link.stat().st_size for link in Path(f"/proc/{client.pid}/fd").iterdir())
    return 0


@pytest.mark.parametrize("victim", ["client", "leader", "other"])
@pytest.mark.parametrize("moment", ["merging", "storing", "fetching"])
def test_a_kill_costs_only_time(lab, job, tmp_path, moment, victim):
    def begin():
        return start("forward", *job, cluster=lab.folder, machines=3, out=out, json=True)

    out, leader = tmp_path / "out.nc", lab.leader()
    node = next(node for node in lab.nodes.values() if (node is leader) == (victim == "leader"))
    client = begin()
    has_begun = {
        "merging": lambda: any(scratch_bytes(node) > 2**24 for node in lab.nodes.values()),
        "storing": lambda: lab.copies("*-*/*-40"),
        "fetching": lambda: fetched_bytes(client) > 2**24,
    }
    eventually(has_begun[moment], moment)
    if victim == "client":
        client.kill()
        assert client.wait() < 0 and not out.exists()
        parsed(finish(begin()))
    else:
        with lab.without(node, signal.SIGKILL):
            assert not out.exists()
        parsed(finish(client))
    with xr.open_dataset(out) as saved:
        check(saved.level)


def test_a_small_disk_refuses_the_job_first(job, tmp_path):
    if subprocess.run([*PRIVATE, MOUNT, tmp_path], capture_output=True).returncode:
        skip("this system lets no user mount a small disk")
    line = [*PRIVATE, f'{MOUNT} && "$@" --dir "$0/jobs"', tmp_path / "small", EXECUTABLE]
    line += ["forward", *job, "--out", tmp_path / "out.nc"]
    done = subprocess.run(line, capture_output=True, text=True, timeout=PATIENCE_S)
    assert done.returncode == 2 and "making and saving a result of 768" in done.stderr, done.stderr


def test_so_do_disks_that_have_room_only_together(job, tmp_path):
    mount = MOUNT.replace("64m", "900m")
    if subprocess.run([*PRIVATE, mount, tmp_path], capture_output=True).returncode:
        skip("this system lets no user mount a small disk")
    up, down = (f'"$1" {word} --dir "$0/lab" >&2' for word in ("up --nodes 3", "down"))
    line = [*PRIVATE, f'{mount} && {up} && "$@" --cluster "$0/lab"; echo $?; {down}']
    line += [tmp_path / "small", EXECUTABLE, "forward", *job, "--out", tmp_path / "out.nc"]
    done = subprocess.run(line, capture_output=True, text=True, timeout=PATIENCE_S)
    assert done.stdout.split() == ["2"] and "on the job's first machine" in done.stderr, done.stderr


def test_a_blocks_gradient_is_merged_in_windows_that_end_inside_its_rows(tmp_path):
    def model(comm, inputs):
        grid = eb.Grid(comm, x.shape[1:])
        eb.add_misfit(grid.read(inputs["x"]) ** 2)
        eb.add_misfit(3 * grid.read(inputs["y"]) * grid.read(inputs["x"])[1])

    x = np.random.default_rng(0).integers(2**20, size=(5, 901, 1001)).astype(float)
    options = {"ranks": 2, "wrt": ["x", "y"], "dir": tmp_path / "store", "progress": False}
    inputs, slope = {"x": x, "y": x[0]}, 2 * x
    slope[1] += 3 * x[0]
    assert eb.trace(model, inputs, ranks=2).blocks == "yes"
    gradient = eb.gradient(model, inputs, **options).gradient
    assert (gradient["x"] == slope).all() and (gradient["y"] == 3 * x[1]).all()


def test_a_node_draws_it_without_holding_it(job, tmp_path):
    def still(comm, inputs):
        level = inputs["x"][0]
        eb.time_loop(lambda u, n: (eb.record("level", level), u)[1], 0.0, 40)
        eb.add_misfit(inputs["x"] ** 2)

    def kibibytes(field):
        return int((node / "status").read_text().split(f"{field}:")[1].split()[0])

    # The fourth layer lies across two parts of the result.
    x, lab = np.arange(5.0 * 2**20).reshape(5, 1024, 1024), Cluster(tmp_path / "lab", 1)
    try:
        (submitted := eb.submit(still, {"x": x}, wrt="x", cluster=lab.folder)).wait(progress=False)
        node = Path(f"/proc/{lab.leader().process.pid}")
        (node / "clear_refs").write_text("5")  # This sets its peak back.
        before, user = kibibytes("VmRSS"), Caller(lab.folder / "cluster.json")
        (drawn,) = user.ask("GET", f"/v1/jobs/{submitted.id}/maps?layer=3")[1]["maps"]
        assert kibibytes("VmHWM") - before < 300 << 10
        assert drawn["cells"] == [*2 * x[3].reshape(256, 4, 256, 4).mean((1, 3)).ravel()]
    finally:
        lab.down()
