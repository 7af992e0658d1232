"""Inputs that are changed after they were opened, on disk or in memory."""

import gc
import os
import shutil
import subprocess
import sys

import netCDF4
import numpy as np
import pytest
import xarray as xr
import zarr
from numpy.testing import assert_array_equal

import ebbtide as eb
from ebbtide.files import Dataset

DEPTH = xr.Dataset({"v": (("y", "x"), np.arange(1.0, 13).reshape(3, 4))})


def packed(path, step, data=DEPTH):
    save = data.to_zarr if path.suffix == ".zarr" else data.to_netcdf
    save(path, mode="w", encoding={"v": {"dtype": "i2", "scale_factor": step, "_FillValue": -1}})
    return path


@pytest.mark.parametrize("mark", [{"_FillValue": 0.0}, {"missing_value": -1, "_FillValue": None}])
def test_a_cell_may_be_set_to_the_fill_value_of_its_file(tmp_path, mark):
    DEPTH.where(DEPTH.v > 1).to_netcdf(tmp_path / "a.nc", encoding={"v": mark})
    dataset = xr.load_dataset(tmp_path / "a.nc")
    dataset.v[2] = [0, -1, 0, -1]
    assert_array_equal(Dataset(dataset)["v"], dataset.v)


@pytest.mark.filterwarnings("ignore:Consolidated")
@pytest.mark.parametrize("name", ["a.nc", "a.zarr"])
def test_a_file_that_is_replaced_after_its_header_was_read_is_refused(tmp_path, name):
    dataset = Dataset(path := packed(tmp_path / name, 0.125))
    path.rename(tmp_path / "old")
    packed(path, 0.5)
    with pytest.raises(eb.InputError, match="has changed while it was being read"):
        dataset["v"]
    assert_array_equal(Dataset(path)["v"], DEPTH.v)


def test_a_file_is_read_afresh_though_the_user_has_its_old_contents_open(tmp_path):
    with xr.open_dataset(path := packed(tmp_path / "a.nc", 0.125)) as old:
        assert_array_equal(Dataset(path)["v"], old.v)
        shutil.copy(packed(tmp_path / "b.nc", 0.5, DEPTH * 3), path)
        assert_array_equal(Dataset(path)["v"], DEPTH.v * 3)


def test_a_file_that_the_user_is_writing_is_read_as_it_now_is(tmp_path):
    with netCDF4.Dataset(packed(tmp_path / "a.nc", 0.5), "a") as file:
        file["v"][:] = 7
        file.sync()
        assert (Dataset(tmp_path / "a.nc")["v"] == 7).all()


STATIONS = """
import netCDF4, numpy as np, xarray as xr
from ebbtide.files import Dataset
names = ["Dover", "Calais", "Ostend"]
xr.Dataset({"v": ("s", [1.0, 2, 3], {"valid_range": [0, 30.0]})}, {"s": names}).to_netcdf("a.nc")
"""
HOLDERS = {
    "xarray": """
held = xr.open_dataset("a.nc")
for _ in range(3):
    assert Dataset(held)["v"].tolist() == [1, 2, 3]
assert xr.load_dataset("a.nc").s.values.tolist() == names
""",
    "a writer in another folder": """
import os
path = os.path.abspath("a.nc")
with netCDF4.Dataset("a.nc", "a") as file:
    os.chdir("..")
    for k in range(3):
        file["v"][:] = k
        assert Dataset(path)["v"].tolist() == [k] * 3
        assert list(file["s"][:]) == names
""",
    "a subclass": """
class Forcing(netCDF4.Dataset):
    pass
with Forcing("a.nc", "a") as file:
    for k in range(3):
        file["v"][:] = k
        assert Dataset("a.nc")["v"].tolist() == [k] * 3
        assert list(file["s"][:]) == names
""",
    "a writer": """
with netCDF4.Dataset("a.nc", "a") as file:
    for k in range(3):
        file["v"][:] = k
        file.createDimension(f"t{k}", None)
        file.createVariable(f"w{k}", "f8", f"t{k}", zlib=True)[:5000] = np.arange(5000) + k
        dataset = Dataset("a.nc")
        assert (dataset["v"][0], dataset[f"w{k}"][-1]) == (k, 4999 + k)
        assert file["s"][:].tolist() == names
assert xr.load_dataset("a.nc").v.values.tolist() == [2, 2, 2]
""",
}


@pytest.mark.parametrize("holder", HOLDERS)
def test_a_file_with_text_may_be_held_open(tmp_path, holder):
    """The NetCDF library would take the whole Python down."""
    subprocess.run([sys.executable, "-c", STATIONS + HOLDERS[holder]], cwd=tmp_path, check=True)


@pytest.mark.parametrize("kind", ["f4", "f8"])
def test_unwritten_cells_of_a_later_file_are_missing(tmp_path, kind):
    for name, fill in ("a.nc", netCDF4.default_fillvals[kind]), ("b.nc", None):
        with netCDF4.Dataset(tmp_path / name, "w") as file:
            file.createDimension("n", 2)
            file.createVariable("v", kind, "n", fill_value=fill)[0] = 1
    joined = xr.concat([xr.load_dataset(tmp_path / name) for name in ("a.nc", "b.nc")], "n")
    assert_array_equal(Dataset(joined)["v"], [1, np.nan, 1, np.nan])


@pytest.mark.parametrize("kind", ["NETCDF4", "NETCDF3_64BIT"])
def test_a_writer_is_flushed_or_else_refused(tmp_path, kind):
    DEPTH.to_netcdf(path := tmp_path / "a.nc", format=kind)
    with netCDF4.Dataset(path, "a") as file:
        file["v"][:] = 7
        assert (Dataset(path)["v"] == 7).all()
    with netCDF4.Dataset(path, diskless=True), open(path, "r+b") as plain:
        assert (Dataset(path)["v"] == 7).all()
        os.set_inheritable(plain.fileno(), True)  # As that of a library in C is.
        with pytest.raises(eb.InputError, match="open for writing"):
            Dataset(path)
    with netCDF4.Dataset(path, "a", diskless=True, persist=True) as file:
        file["v"][:] = 8
        with pytest.raises(eb.InputError, match="diskless"):
            Dataset(path)


@pytest.mark.parametrize(
    ("form", "layout"), [(2, {}), (3, {}), (3, {"shards": (1, 4)})], ids=["2", "3", "shards"]
)
@pytest.mark.parametrize("value", [5, np.nan], ids=["written", "emptied"])
def test_a_store_whose_chunk_is_written_again_is_refused(tmp_path, form, layout, value):
    how = {"zarr_format": form, "encoding": {"v": {"chunks": (1, 2)} | layout}}
    DEPTH.to_zarr(path := tmp_path / "a.zarr", consolidated=False, **how)
    for file in path.rglob("*"):
        os.utime(file, (0, 0))
    inputs, opened = Dataset(path), eb.open(path)
    zarr.open_group(path, mode="a")["v"][2] = value
    assert_array_equal(opened.v[:2], DEPTH.v[:2])
    for read in lambda: inputs["v"], opened.v[2, 3].load, opened.v[[0, 2]].load:
        with pytest.raises(eb.InputError, match="has changed while it was being read"):
            read()
    assert inputs.header() != Dataset(path).header()


def test_an_opened_mask_is_not_read_from_a_later_file(tmp_path):
    for name, limit in ("a.nc", 3), ("b.nc", 6):
        (limit < DEPTH).to_netcdf(tmp_path / name)
    opened = eb.open(tmp_path / "a.nc")
    (tmp_path / "b.nc").replace(tmp_path / "a.nc")
    with pytest.raises(eb.InputError, match="has changed while it was being read"):
        opened.v.load()


OWN_FILES = """
from importlib.util import module_from_spec, spec_from_file_location
import xarray as xr
import ebbtide as eb

TABLE = xr.open_dataset("table.nc")
spec = spec_from_file_location("settings", "settings.py")
spec.loader.exec_module(settings := module_from_spec(spec))

def model(comm, inputs):
    eb.record("seen", inputs["one"] * [TABLE["drag"].values[0], settings.DRAG])
"""


def test_a_named_model_reads_its_own_files_afresh(forward, tmp_path, monkeypatch, request):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setattr(sys, "dont_write_bytecode", False)
    gc.disable()
    request.addfinalizer(gc.enable)
    (tmp_path / "rough.py").write_text(OWN_FILES)
    for drag in 1.0, 2.0:
        xr.Dataset({"drag": ("bed", [drag])}).to_netcdf("made.nc")
        shutil.copyfile("made.nc", "table.nc")
        (tmp_path / "settings.py").write_text(f"DRAG = {drag}")
        os.utime("settings.py", (1000, 1000))
        result = forward("rough.py:model", {"one": 1.0}, interpret=True)
        assert_array_equal(result.outputs["seen"], [drag, drag])


KEPT_ALIVE = """
import typing, netCDF4, xarray, ebbtide as eb
class Table(netCDF4.Dataset): ...
class Tables:
    bed = {0}("table.nc")
def model(comm, inputs, tables: typing.Optional[Tables] = None):
    again = {0}("table.nc")
    eb.add_misfit(float(again["drag"][0]) * inputs["one"])
"""


@pytest.mark.parametrize("opener", ["xarray.open_dataset", "netCDF4.Dataset", "Table"])
def test_so_it_does_though_a_cache_or_an_error_keeps_it(forward, tmp_path, monkeypatch, opener):
    monkeypatch.chdir(tmp_path)
    (tmp_path / "rough.py").write_text(KEPT_ALIVE.format(opener))
    errors = []
    for drag in 1.0, 2.0:
        xr.Dataset({"drag": ("bed", [drag])}).to_netcdf("made.nc")
        shutil.copyfile("made.nc", "table.nc")
        assert forward("rough.py:model", {"one": 1.0}, interpret=True).misfit == drag
        with pytest.raises(eb.InputError, match="no input named") as caught:
            eb.trace("rough.py:model", {})
        errors.append(caught)
