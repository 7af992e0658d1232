"""Inputs that travel in parts: what is sent and read, and what a kill or a full disk leaves."""

import json
import signal
import subprocess
from contextlib import suppress
from pathlib import Path

import netCDF4
import numpy as np
import pytest
from faults import Cluster, flip_a_bit
from harness import EXECUTABLE, PATIENCE_S, ebbtide, eventually, finish, parsed, start, words
from manual import skip
from test_full_disks import MOUNT, PRIVATE
from test_security import request

HOURS, SIDE, CHUNK, PART = 1536, 256, 2 << 20, 16 << 20
BYTES = 4 * HOURS * SIDE**2
CELLS = np.arange(SIDE**2, dtype="f4").reshape(SIDE, SIDE)
SLOPE = HOURS * CELLS.astype(float) + HOURS * (HOURS - 1) / 2
MODEL = """
import ebbtide as eb

def catchment(comm, inputs):
    grid = eb.Grid(comm, inputs["runoff"].shape)
    runoff = grid.read(inputs["runoff"])
    step = lambda water, n: water + runoff * grid.read(inputs["rain"], n)
    eb.add_misfit(eb.time_loop(step, eb.zeros(grid.tile_shape), len(inputs["rain"])))
"""


@pytest.fixture(scope="module")
def job(tmp_path_factory):
    folder = tmp_path_factory.mktemp("rain")
    (folder / "model.py").write_text(MODEL)
    with netCDF4.Dataset(folder / "rain.nc", "w") as file:
        for name, size in {"time": HOURS, "y": SIDE, "x": SIDE}.items():
            file.createDimension(name, size)
        rain = file.createVariable("rain", "f4", ("time", "y", "x"))
        for hour in range(HOURS):
            rain[hour] = CELLS + hour
        file.createVariable("runoff", "f8", ("y", "x"))[:] = 0.5
    yield words(f"{folder}/model.py:catchment", folder / "rain.nc", ranks=3, wrt="runoff")
    (folder / "rain.nc").unlink()


@pytest.fixture
def lab(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
    lab = Cluster(tmp_path / "lab", 3)
    yield lab
    lab.down()
    for chunk in chunks(lab):
        chunk.unlink()


def chunks(lab):
    """Every copy of every chunk of the rain, but the first."""
    return lab.copies("*-*/[0-9a-f]" + "?" * 63 + "-[1-9]*")


def begin(lab, job, **options):
    options = {"cluster": lab.folder, "out": lab.folder.parent / "out.npz", "json": True} | options
    return start("gradient", *job, interpret=True, **options)


def check(lab, process):
    parsed(finish(process))
    with np.load(lab.folder.parent / "out.npz") as saved:
        assert (saved["gradient_runoff"] == SLOPE).all()


def halfway(lab, job, **options):
    """A client that is paused in the middle of its upload."""
    client = begin(lab, job, **options)
    eventually(lambda: len(chunks(lab)) > BYTES // CHUNK, "a third of the copies")
    client.send_signal(signal.SIGSTOP)
    assert len({chunk.name for chunk in chunks(lab)}) < BYTES // CHUNK - 1
    return client


def only(lab, address):
    """A folder through which just that node is asked."""
    keys = json.loads((lab.folder / "cluster.json").read_text()) | {"addresses": [address]}
    (lab.folder.parent / "cluster.json").write_text(json.dumps(keys))
    return lab.folder.parent


def scratch_bytes(node):
    with suppress(FileNotFoundError):
        links = Path(f"/proc/{node.process.pid}/fd").iterdir()
        own = [link for link in links if link.readlink().parent == node.dir / "scratch"]
        return sum(512 * link.stat().st_blocks for link in own)
    return 0


def moved(lab, what):
    """The bytes that all the stores have read, or written."""
    name, total = f"ebbtide_store_{what}_bytes_total", 0
    for address in lab.nodes:
        lines = request(only(lab, address), "GET", "/metrics")[1].splitlines()
        (line,) = (line for line in lines if line.startswith(name))
        total += float(line.split()[-1])
    return total


def test_an_upload_goes_on_where_its_client_was_killed(lab, job):
    halfway(lab, job).kill()
    early = {chunk: chunk.stat().st_mtime_ns for chunk in chunks(lab)}
    check(lab, begin(lab, job))
    again = [chunk for chunk, date in early.items() if chunk.stat().st_mtime_ns != date]
    assert len({int(chunk.name.split("-")[1]) * CHUNK // PART for chunk in again}) <= 6
    assert len(again) < len(early)


@pytest.mark.parametrize("number", [signal.SIGKILL, signal.SIGSTOP])
@pytest.mark.parametrize("victim", ["leader", "other"])
def test_an_upload_outlasts_a_node(lab, job, victim, number):
    leader = lab.leader()
    node = next(node for node in lab.nodes.values() if (node is leader) == (victim == "leader"))
    client = halfway(lab, job)
    with lab.without(node, number):
        client.send_signal(signal.SIGCONT)
        check(lab, client)


@pytest.mark.parametrize("victim", ["leader", "other"])
def test_so_does_the_fetching(lab, job, victim):
    leader = lab.leader()
    node = next(node for node in lab.nodes.values() if (node is leader) == (victim == "leader"))
    client = begin(lab, job, machines=3)
    eventually(lambda: scratch_bytes(node) > PART, "a copy of the input")
    with lab.without(node, signal.SIGKILL):
        assert client.poll() is None
    check(lab, client)


def test_each_machine_reads_its_part_once_and_nothing_moves_again(lab, job):
    check(lab, begin(lab, job, machines=3))
    eventually(lambda: len(chunks(lab)) == 3 * (BYTES // CHUNK - 1), "the third copies")
    first = {what: moved(lab, what) for what in ("read", "written")}
    assert BYTES <= first["read"] < 1.5 * BYTES
    check(lab, begin(lab, job, machines=3, fresh=True))
    assert all(moved(lab, what) - first[what] < PART for what in first)


def test_a_part_that_has_rotted_everywhere_is_sent_again(lab, job):
    lab.hold_jobs()
    client = begin(lab, job)
    eventually(lambda: lab.ask("status")["jobs"], "the job")
    for chunk in lab.copies("*-*/*-100"):
        flip_a_bit(chunk)
    for address in lab.nodes:
        assert ebbtide("drain", address, undo=True, cluster=lab.folder).returncode == 0
    check(lab, client)


def test_another_user_must_send_every_part(lab, job, tmp_path):
    check(lab, begin(lab, job))
    hash = chunks(lab)[0].name.split("-")[0]
    assert ebbtide("grant", "ada", out=tmp_path / "ada.json", cluster=lab.folder).returncode == 0
    token = json.loads((tmp_path / "ada.json").read_text())["token"]

    def ask(method, path, body=None):
        status, answer = request(lab.folder, method, f"/v1/uploads{path}", body, token=token)[:2]
        return json.loads(answer) if status == 200 else status

    upload = [{"hash": hash, "len": BYTES}]
    assert ask("POST", "", json.dumps(upload)) == upload
    assert ask("PUT", f"/{hash}/parts/0?proof={','.join([hash] * 5)}", bytes(PART)) == 400
    assert ask("POST", f"/{hash}/parts") == list(range(BYTES // PART))


def test_a_quota_refuses_it_before_a_byte_is_sent(lab, job, tmp_path):
    assert ebbtide("grant", "ada", out=tmp_path / "ada.json", cluster=lab.folder).returncode == 0
    assert ebbtide("limit", "ada", storage="300MiB", cluster=lab.folder).returncode == 0
    done = finish(begin(lab, job, cluster=tmp_path / "ada.json"))
    assert done.returncode == 2 and "quota" in done.stderr and not chunks(lab), done.stderr


def test_so_does_a_small_disk(job, tmp_path):
    if subprocess.run([*PRIVATE, MOUNT, tmp_path], capture_output=True).returncode:
        skip("this system lets no user mount a small disk")
    script = f'{MOUNT} && "$@" --dir "$0/jobs"; echo $? $(find "$0/jobs" -path "*store*" -size +1M)'
    line = [*PRIVATE, script, tmp_path / "small", EXECUTABLE, "gradient", *job]
    line += ["--out", tmp_path / "out.npz"]
    done = subprocess.run(line, capture_output=True, text=True, timeout=PATIENCE_S)
    assert done.stdout.split() == ["2"] and "the inputs need 384" in done.stderr, done.stderr
