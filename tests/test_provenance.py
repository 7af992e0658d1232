"""Every saved result has its coordinates and units, and says what made it."""

import json
import os
import re
import zipfile

import numpy as np
import pytest
import xarray as xr
from blake3 import blake3
from harness import ask, ebbtide

import ebbtide as eb

MODEL = """
import ebbtide as eb

def square(comm, inputs):
    grid = eb.Grid(comm, inputs["depth"].shape)
    area = grid.read(inputs["depth"]) ** 2
    grid.record("area", area)
    eb.add_misfit(area)
    eb.label_output("area", units="m2")
    eb.label_output("misfit", units="m2")
"""
DEPTH = np.arange(6.0).reshape(2, 3)
# Stored with x first and north first, so the model sees DEPTH.
INPUTS = xr.Dataset(
    {"depth": (("lon", "lat"), DEPTH[::-1].T, {"units": "m"})},
    {"lon": [1.0, 2.0, 3.0], "lat": ("lat", [51.0, 50.0], {"units": "degrees_north"})},
)


def load(path):
    if path.suffix != ".npz":
        return xr.load_dataset(path)
    arrays = dict(np.load(path))
    attrs = json.loads(arrays.pop("provenance").item())
    axes, units = attrs.pop("axes"), attrs.pop("units")
    labels = {name: {"units": text} for name, text in units.items()}
    return xr.Dataset({k: (axes[k], x, labels.get(k)) for k, x in arrays.items()}, attrs=attrs)


@pytest.fixture
def model(desk):
    (desk.folder / "sø.py").write_text(MODEL)
    return f"{desk.folder}/sø.py:square"


@pytest.mark.parametrize("suffix", ["npz", "nc", "zarr"])
def test_python_and_the_commands_save_the_same(desk, model, suffix):
    inputs, program = desk.folder / "inputs.nc", desk.folder / "square.program"
    INPUTS.to_netcdf(inputs)
    eb.trace(model, inputs, ranks=2).save(program)
    outs = [desk.folder / f"{way}.{suffix}" for way in ("python", "command", "program", "fetched")]
    options = {"ranks": 2, "wrt": "depth", "interpret": True, "dir": desk.store}
    result = eb.gradient(model, inputs, **options)
    result.save(outs[0])
    job = ask("gradient", model, inputs, out=outs[1], **options)["job"]
    ask("gradient", program, inputs, out=outs[2], **options)
    ask("result", job, inputs=inputs, out=outs[3], dir=desk.store)

    for saved in map(load, outs):
        xr.testing.assert_equal(saved.gradient_depth, 2 * INPUTS.depth)
        xr.testing.assert_equal(saved.area, INPUTS.depth**2)
        units = [saved[name].units for name in ("gradient_depth", "area", "misfit", "lat")]
        assert units == ["m2/(m)", "m2", "m2", "degrees_north"]
        listed = saved.attrs.pop("written_with", None)
        notes = {f"{name}:{key}" for name, x in saved.variables.items() for key in x.attrs}
        assert suffix == "npz" or {*json.loads(listed)} == {*saved.variables, *saved.attrs, *notes}
        assert saved.attrs == {
            "source": f"ebbtide {eb.__version__}",
            "model": "sø.py:square",
            "program_checksum": blake3(program.read_bytes()).hexdigest(),
            "ranks": 2,
            "rank_check": "proved to be that of one rank",
            "inputs": str(inputs),
            "input_checksums": f"depth: {blake3(DEPTH.tobytes()).hexdigest()}",
            "job": job,
            "checksum": result.checksum,
        }


@pytest.mark.parametrize("dims", [(), ("x",), ("area", "x"), ("z", "y", "x")])
def test_an_npz_is_the_same_with_and_without_python(desk, dims):
    (desk.folder / "sø.py").write_text(MODEL.replace('"area", units', f'"area", {dims=}, units'))
    model, inputs = f"{desk.folder}/sø.py:square", desk.save({"depth": DEPTH})
    options = {"wrt": "depth", "ranks": 1, "dir": desk.store, "interpret": True}
    ask("gradient", model, inputs, out=desk.out, **options)
    result = eb.gradient(model, inputs, **options)
    result.save(desk.folder / "python.npz")
    entries = []
    for path in desk.out, desk.folder / "python.npz":
        with zipfile.ZipFile(path) as archive:
            entries.append([(name, archive.read(name)) for name in archive.namelist()])
    assert entries[0] == entries[1]
    saved = json.loads(np.load(desk.out)["provenance"].item())
    assert saved.pop("units") == {"misfit": "m2", "area": "m2"}
    assert saved.pop("axes") == {name: [*x.dims] for name, x in result.to_dataset().items()}
    assert saved == result.provenance


def test_inputs_that_are_written_during_the_run_label_nothing(desk, model):
    inputs, other, out = (desk.folder / name for name in ("inputs.nc", "other.nc", "out.nc"))
    INPUTS.to_netcdf(inputs)
    INPUTS.assign_coords(lat=[-10.0, -11.0]).to_netcdf(other)
    last_line = f"    import os; os.replace({str(other)!r}, {str(inputs)!r})\n"
    (desk.folder / "sø.py").write_text(MODEL + last_line)
    os.utime(inputs, (0, 0))
    done = ebbtide("forward", model, inputs, ranks=1, out=out, dir=desk.store, interpret=True)
    assert done.returncode == 1 and "written during the run" in done.stderr and not out.exists()

    (2 * INPUTS).to_netcdf(other)
    job = re.search(r"ebbtide result (\w+)", done.stderr)[1]
    done = ebbtide("result", job, inputs=other, out=out, dir=desk.store)
    assert done.returncode == 1 and "`depth` differs" in done.stderr and not out.exists()
