"""A command's output replaces none of its inputs, is no more public than the file that it
replaces, and `down` ends only its own machine's nodes. A new cluster's folder is synced."""

import fcntl
import io
import re
import subprocess
import sys

import numpy as np
import pytest
import xarray as xr
from callers import Caller
from harness import EXECUTABLE, ask, ebbtide
from manual import program

import ebbtide as eb

MODEL = """
import numpy as np
import ebbtide as eb
from helper import POWER

def model(comm, inputs):
    eb.default_wrt("h")
    eb.add_misfit(np.load("weights.npz")["w"] * inputs["h"] ** POWER)
"""
JOB = "model.py:model in.npz --ranks 1"


@pytest.fixture
def folder(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("PYTHONDONTWRITEBYTECODE", "1")
    (tmp_path / "model.py").write_text(MODEL)
    (tmp_path / "helper.py").write_text("POWER = 2")
    np.savez("in.npz", h=np.ones(2))
    np.savez("weights.npz", w=np.ones(2))
    xr.Dataset({"h": ("n", np.ones(2))}).to_zarr("in.zarr", zarr_format=2)
    xr.Dataset({"misfit": 1.0}).to_netcdf("other.nc")
    xr.Dataset({"misfit": 1.0}).to_zarr("other.zarr", zarr_format=2)
    np.savez("other.npz", misfit=1.0)
    for name in "table.nc", "saved.npz", "cluster.json":
        (tmp_path / name).write_text("precious")
    (tmp_path / "link.npz").symlink_to("in.npz")
    return tmp_path


@pytest.mark.parametrize(
    "line",
    [
        f"trace {JOB} --out model.py",
        f"trace {JOB} --out helper.py",
        f"trace {JOB} --out link.npz",
        "trace model:model in.npz --ranks 1 --out model.py",
        "trace model.py:model in.zarr --ranks 1 --out in.zarr/h/1",
        f"gradient {JOB} --out weights.npz --dir STORE",
        f"calibrate {JOB} --out weights.npz --dir STORE",
        f"calibrate {JOB} --out ./in.npz --dir STORE",
        "forward saved.npz in.npz --out saved.npz --dir STORE",
        f"profile {JOB} --cluster cluster.json --trace cluster.json",
        *(f"gradient {JOB} --out other.{x} --dir STORE" for x in ("npz", "nc", "zarr")),
        f"calibrate {JOB} --out other.nc --dir STORE",
        f"forward {JOB} --out table.nc --dir STORE",
        f"profile {JOB} --trace cluster.json --dir STORE",
        "gauges in.zarr table.csv --out other.nc",
        "gauges in.zarr table.nc --out table.nc",
        "gauges in.zarr other.csv --stations table.nc --out table.nc",
    ],
)
def test_no_output_replaces_an_input(folder, store, line):
    def contents():
        return {path: path.read_bytes() for path in folder.rglob("*") if path.is_file()}

    before = contents()
    done = ebbtide(*[store if word == "STORE" else word for word in line.split()])
    assert done.returncode == 1
    assert "would overwrite" in done.stderr
    assert contents() == before


@pytest.mark.parametrize("out", ["a.npz", "a.nc", "a.zarr"])
def test_an_earlier_result_is_replaced_unless_the_model_reads_it(folder, store, out):
    job = ["gradient", *JOB.split(), "--interpret", "--dir", store, "--out", out]
    if out != "a.zarr":
        (folder / out).touch()
    assert [ebbtide(*job).returncode for _ in range(2)] == [0, 0]
    opening = "np.load" if out == "a.npz" else '__import__("xarray").load_dataset'
    reading = f'np.asarray({opening}("{out}")["gradient_h"])'
    (folder / "model.py").write_text(MODEL.replace('np.load("weights.npz")["w"]', reading))
    assert "which the job reads" in ebbtide(*job).stderr


@pytest.mark.parametrize("command", ["gradient", "calibrate"])
@pytest.mark.parametrize(
    "reading",
    [
        '__import__("netCDF4").Dataset("a.nc")["gradient_h"][:].filled()',
        'len(__import__("subprocess").check_output(["cat", "link.nc"]))',
    ],
)
def test_an_earlier_result_is_spared_whatever_the_model_reads_it_with(
    folder, store, command, reading
):
    job = [*JOB.split(), "--interpret", "--dir", store, "--out", "a.nc"]
    assert ebbtide("gradient", *job).returncode == 0
    before = (folder / "a.nc").read_bytes()
    (folder / "link.nc").symlink_to("a.nc")
    (folder / "model.py").write_text(MODEL.replace('np.load("weights.npz")["w"]', reading))
    assert "which the job reads" in ebbtide(command, *job).stderr
    assert (folder / "a.nc").read_bytes() == before


def test_python_does_not_save_over_the_inputs(folder, store):
    def model(comm, inputs):
        eb.add_misfit(inputs["h"] ** 2)

    options = {"wrt": "h", "dir": store, "interpret": True, "progress": False}
    for run in eb.gradient, eb.calibrate:
        with pytest.raises(eb.InputError, match="would overwrite"):
            run(model, "in.npz", **options).save("link.npz")


@pytest.mark.parametrize("out", ["a.program", "a.npz", "a.nc", "a.zarr"])
def test_a_replaced_file_keeps_its_mode_and_its_links(folder, store, out):
    def write(out):
        command = "trace" if "program" in out else f"forward --interpret --dir {store}"
        done = ebbtide(*f"{command} {JOB}".split(), out=out)
        assert done.returncode == 0, done.stderr

    write(out)
    file, link, mode = folder / out, folder / f"to-{out}", 0o700 if "zarr" in out else 0o600
    file.chmod(mode)
    link.symlink_to(out)
    before = file.stat()
    write(link.name)
    assert link.is_symlink()
    assert file.stat().st_ino != before.st_ino
    assert file.stat().st_mode & 0o777 == mode


def test_down_leaves_alone_a_process_id_from_another_machine(tmp_path):
    ask("up", nodes=1, dir=tmp_path)
    assert ebbtide("down", dir=tmp_path).returncode == 0
    waiting = [sys.executable, "-c", "import sys; sys.stdin.read()"]
    with (
        subprocess.Popen(waiting, stdin=subprocess.PIPE) as stranger,
        open(tmp_path / "node0" / "node.lock", "w") as lock,
    ):
        fcntl.flock(lock, fcntl.LOCK_EX)
        print(stranger.pid, file=lock, flush=True)
        done = ebbtide("down", dir=tmp_path)
        assert stranger.poll() is None
    assert done.returncode == 1
    assert "another machine" in done.stderr


def test_a_new_folder_and_its_cluster_file_are_synced(tmp_path):
    folder, log = tmp_path / "new" / "cluster", tmp_path / "calls"
    watch = [program("strace"), "-y", "-o", log, "-e", "trace=fsync,/^rename"]
    try:
        subprocess.run([*watch, EXECUTABLE, "up", "--nodes", "1", "--dir", folder], check=True)
    finally:
        ebbtide("down", dir=folder)
    before, after = log.read_text().split(f'{folder}/cluster.json"')
    synced = re.compile(r"fsync\(\d+<(.*)>\)").findall
    assert {str(tmp_path), str(folder.parent)} <= {*synced(before)}
    assert synced(after)[0] == str(folder)


def test_a_fetched_result_spares_its_inputs_and_names_no_others(folder, store):
    job = eb.submit("model.py:model", "in.npz", wrt="h", dir=store)
    job.wait(progress=False)
    np.savez("other.npz", h=np.zeros(2))
    assert "would overwrite" in ebbtide("result", job.id, out="in.npz", dir=store).stderr
    done = ebbtide("result", job.id, inputs="other.npz", out="r.npz", dir=store)
    assert "`h` differs" in done.stderr
    assert ebbtide("result", job.id, inputs="in.npz", out="r.npz", dir=store).returncode == 0


def test_an_earlier_output_does_not_change_what_a_model_reads(folder):
    xr.Dataset(attrs={"w": [3.0, 4]}).to_netcdf("weights.nc")
    reading = '__import__("netCDF4").Dataset("weights.nc").__dict__["w"]'
    (folder / "model.py").write_text(MODEL.replace('np.load("weights.npz")["w"]', reading))
    job = ["gradient", *JOB.split(), "--interpret", "--dir", "store", "--out", "g.nc"]
    assert [ebbtide(*job).returncode for _ in range(2)] == [0, 0]


def test_a_file_that_a_model_reads_with_netcdf4_is_not_replaced(folder):
    xr.Dataset({"w": ("n", np.ones(2))}).to_netcdf("weights.nc")
    before = (folder / "weights.nc").read_bytes()
    reading = '__import__("netCDF4").Dataset("weights.nc")["w"][:].filled()'
    (folder / "model.py").write_text(MODEL.replace('np.load("weights.npz")["w"]', reading))
    job = ["gradient", *JOB.split(), "--interpret", "--dir", "store", "--out"]
    assert "would overwrite" in ebbtide(*job, "weights.nc").stderr
    assert (folder / "weights.nc").read_bytes() == before
    assert [ebbtide(*job, "g.nc").returncode for _ in range(2)] == [0, 0]


def test_the_demo_replaces_no_inputs_but_its_own(folder):
    from ebbtide._command import demo_inputs

    np.savez("inputs.npz", h=np.ones(2))
    assert "would overwrite" in ebbtide("demo", "--out", ".", "--dir", "store").stderr
    assert [*np.load("inputs.npz")] == ["h"]
    demo_inputs("own.npz")
    demo_inputs("own.npz")


@pytest.mark.parametrize("name", ["inputs.nc", "gauges.csv", "calibrated.nc", "maps.png"])
def test_the_tutorial_replaces_no_files_but_its_own(folder, name):
    from ebbtide.tutorial.__main__ import run

    (folder / "other.nc").rename(name)
    with pytest.raises(eb.InputError, match="would overwrite"):
        run(None, folder, cells=300, gauges=2, iterations=1)
    assert xr.load_dataset(name, engine="netcdf4")["misfit"] == 1


def test_a_saved_program_replaces_only_a_program(folder):
    traced = eb.trace(lambda comm, inputs: eb.add_misfit(inputs["h"]), "in.npz")
    traced.save("program")
    traced.save("program")
    with pytest.raises(eb.InputError, match="that is not a program"):
        traced.save("in.npz")
    assert [*np.load("in.npz")] == ["h"]


def test_the_demo_replaces_no_picture_but_its_own(folder):
    from matplotlib.figure import Figure

    from ebbtide.files.sparing import save_picture

    Figure().savefig(picture := folder / "maps.png")
    before = picture.read_bytes()
    assert "would overwrite" in ebbtide("demo", "--out", ".", "--dir", "store").stderr
    assert picture.read_bytes() == before
    for _ in range(2):
        save_picture(Figure(), folder / "own.png")


@pytest.mark.parametrize("out", ["a.npz", "a.nc"])
def test_the_command_spares_what_was_added_to_a_result(folder, store, out):
    job = ["gradient", *JOB.split(), "--interpret", "--dir", store, "--out", out]
    assert ebbtide(*job).returncode == 0
    if out == "a.npz":
        np.savez(out, **dict(np.load(out)), mine=42)
    else:
        xr.Dataset({"mine": 42}).to_netcdf(out, mode="a")
    before = (folder / out).read_bytes()
    assert "`mine`, which may have been added" in ebbtide(*job).stderr
    assert (folder / out).read_bytes() == before


def test_an_npz_is_opened_once_for_all_its_arrays(folder):
    """Another file may take its name between two openings."""
    np.savez("two.npz", a=1.0, b=2)

    def model(comm, inputs):
        eb.add_misfit(inputs["a"] * inputs["b"] * inputs["b"].dtype.itemsize)

    eb.trace(model, "two.npz").save("two.program")
    watch = [program("strace"), "-f", "-o", "calls", "-e", "trace=/^open"]
    subprocess.run([*watch, EXECUTABLE, "plan", "two.program", "two.npz", "--wrt", "a"], check=True)
    assert (folder / "calls").read_text().count("two.npz") == 1


def test_a_result_of_flipped_inputs_is_not_fetched_mirrored(folder, store):
    h = ("lat", "lon"), [[2.0, 2], [1, 1]]
    xr.Dataset({"h": h}, {"lat": [51.0, 50], "lon": [0.0, 1]}).to_netcdf("sea.nc")
    job = eb.submit(lambda comm, x: eb.add_misfit(x["h"] ** 2), "sea.nc", wrt="h", dir=store)
    job.wait(progress=False)
    assert "--model-layout" in ebbtide("result", job.id, out="r.npz", dir=store).stderr
    for words, column in (["--model-layout"], [2, 4]), (["--inputs", "sea.nc"], [4, 2]):
        assert ebbtide("result", job.id, *words, out="r.npz", dir=store).returncode == 0
        assert np.load("r.npz")["gradient_h"][:, 0].tolist() == column


def test_nor_is_it_over_http(cluster):
    h = xr.DataArray([[2.0, 2], [1, 1]], {"lat": [51.0, 50], "lon": [0.0, 1]})
    options = {"wrt": "h", "cluster": cluster, "interpret": True}
    job = eb.submit(lambda comm, x: eb.add_misfit(x["h"] ** 2), {"h": h}, **options)
    job.wait(progress=False)
    user, path = Caller(cluster / "cluster.json"), f"/v1/jobs/{job.id}/result.npz"
    code, refusal = user.ask("GET", path)
    assert code == 400 and "model_layout=true" in refusal["message"]
    file = io.BytesIO(user.ask("GET", f"{path}?model_layout=true")[1])
    assert np.load(file)["gradient_h"][:, 0].tolist() == [2, 4]
