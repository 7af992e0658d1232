"""Members are held against each other as one job's inputs are, and a result names them all."""

import numpy as np
import pandas as pd
import pytest
import xarray as xr
from numpy.testing import assert_allclose

import ebbtide as eb


@pytest.fixture
def run(cluster, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    return {"cluster": cluster, "progress": False, "interpret": True, "wrt": "k"}


def fit(comm, inputs):
    eb.add_residuals(inputs["k"][...] - inputs["seen"][...])


def ones(units=None, labels=(1.0, 2), **stated):
    return xr.DataArray(np.ones(2), {"z": ("z", [*labels], stated)}, "z", attrs={"units": units})


ONWARD, BACK = (pd.Series(1.0, x) for x in (["north", "south"], ["south", "north"]))


@pytest.mark.parametrize(
    "shared",
    [
        [ONWARD, BACK],
        [np.ones(2), ONWARD, BACK],
        [ones(labels=ONWARD.index), BACK],
        [ones("m"), ones("cm")],
        [ones(), ones("m/s"), ones("knots")],
        [ones().assign_coords(z=("z", [1, 2], {"units": x})) for x in ("m", "km")],
        [ones(positive="up"), ones(positive="down")],
    ],
)
def test_what_members_share_must_mean_the_same_in_all(run, shared):
    with pytest.raises(eb.InputError, match=r"other labels|is in `|different units"):
        eb.gradient(fit, [{"k": x, "seen": 0.0} for x in shared], **run)
    alike = [{"k": x, "seen": 0.0} for x in (shared[-1], shared[-1].copy(), np.ones(2))]
    assert eb.gradient(fit, alike, **run).misfit == 3


@pytest.mark.parametrize(("hours", "day"), [([0, 6], "02"), ([-24, -18], "01")])
def test_a_window_is_saved_at_its_own_dates(run, hours, day):
    for name, times in ("01", [0, 6]), ("02", hours):
        time = "time", times, {"units": f"hours since 2024-03-{name}"}
        xr.Dataset({"k": ("time", [1.0, 2]), "seen": 0.0}, {"time": time}).to_netcdf(f"{name}.nc")
    eb.gradient(fit, ["01.nc", "02.nc"], own="k", **run).save("out.nc")
    saved = xr.load_dataset("out.nc").gradient_k_1
    assert (str(saved[saved.dims[0]].values[0])[:13], [*saved.values]) == (
        f"2024-03-{day}T00",
        [1, 2],
    )


def test_a_logbook_serves_no_fit_with_other_inputs_as_the_members_own(run):
    def biased(comm, inputs):
        eb.add_residuals(inputs["rain"] * inputs["gain"] + inputs["bias"] - 1)

    members = [{"gain": 0.0, "bias": 0.0, "rain": x} for x in (2.0, -5.0)]
    run |= {"wrt": ["gain", "bias"], "prior_sigma": 1.0, "iterations": 2}
    eb.calibrate(biased, members, own="gain", logbook="used", **run)
    used, new = (eb.calibrate(biased, members, own="bias", logbook=x, **run) for x in ("used", "b"))
    assert used.checksum == new.checksum


@pytest.mark.parametrize("is_detached", [False, True])
def test_a_fit_names_every_member(run, tmp_path, is_detached):
    files = ["first.nc", "second.nc"]
    for seen, path in enumerate(files):
        xr.Dataset({"k": 5.0, "seen": float(seen)}).to_netcdf(path)
    best = (eb.submit_calibration if is_detached else eb.calibrate)(fit, files, dir=None, **run)
    best = best.result(progress=False) if is_detached else best
    assert_allclose(best.fields["k"], 0.5, atol=1e-4)
    assert best.provenance["inputs"] == f"0: {tmp_path}/first.nc\n1: {tmp_path}/second.nc"
    for number, path in enumerate(files):
        own = eb.gradient(fit, path, **run).provenance["input_checksums"].splitlines()[-1]
        assert f"{number}: {own}" in best.provenance["input_checksums"]


def test_a_member_that_fails_is_named(run):
    def checked(comm, inputs):
        eb.check(inputs["seen"] < 1, "too much")
        fit(comm, inputs)

    with pytest.raises(eb.RunError, match=r"(?s)too much.*event 2 of 3"):
        eb.gradient(checked, [{"k": 0.0, "seen": x} for x in (0.0, 2.0, 3.0)], **run)


def test_a_search_has_the_gradients_of_one_build(run, monkeypatch):
    builds = [1]
    monkeypatch.setattr(eb._native.Client, "builds", lambda _: [*builds])
    inputs, seen = {"k": np.array([3.0, 1]), "seen": np.array([0.0, 0.5])}, []
    run |= {"iterations": 2, "logbook": "book", "fresh": False}

    def upgrade(now):
        seen.append(now.iterations)
        builds[0] = 2

    best = eb.calibrate(fit, inputs, callback=upgrade, **run)
    assert seen == [0, 0, 1, 2]
    builds_kept = [x.stem.rpartition("-")[2] for x in best.logbook.iterdir()]
    assert sorted(builds_kept) == ["1"] + ["2"] * best.stats.gradients
