"""Files as ocean models and other libraries write them."""

import numpy as np
import pandas as pd
import pytest
import xarray as xr
import zarr
from numpy.testing import assert_array_equal

import ebbtide as eb
from ebbtide.files import Dataset

DAYS = {"units": "days since 2000-01-01"}


def field(dims, *shape):
    return dims.split(), np.arange(float(np.prod(shape))).reshape(shape)


FORCING = xr.Dataset(
    {
        "sustr": field("sms_time eta_rho xi_rho", 8, 3, 4),
        "shflux": field("shf_time eta_rho xi_rho", 4, 3, 4),
        "h": field("eta_rho xi_rho", 3, 4),
    },
    {
        "sms_time": ("sms_time", np.arange(8) / 2, DAYS),
        "shf_time": ("shf_time", np.arange(4.0), DAYS),
    },
)
HISTORY = xr.Dataset(
    {"zeta": field("time eta_rho xi_rho", 4, 3, 4), "ocean_time": ("time", np.arange(4.0), DAYS)}
)
STAGGERED = xr.Dataset(
    {
        "Eta": field("Y X", 4, 6),
        "U": field("Y Xp1", 4, 7),
        "V": field("Yp1 X", 5, 6),
        "f": field("Yp1", 5),
    },
    {
        "Y": np.arange(4) + 0.5,
        "X": np.arange(6) + 0.5,
        "Yp1": np.arange(5.0),
        "Xp1": np.arange(7.0),
    },
)
ZONAL = STAGGERED[["U", "f"]]


def tile(y, x):
    return {"Y": [y, y + 1], "Yp1": slice(y, y + 3), "X": slice(x, x + 3), "Xp1": slice(x, x + 4)}


TILES = [tile(y, x) for y in (2, 0) for x in (0, 3)]
CUTS = {
    "two clocks": (
        FORCING,
        [{"sms_time": slice(4 * n, 4 * n + 4), "shf_time": [2 * n, 2 * n + 1]} for n in (1, 0)],
    ),
    "dates under another name": (HISTORY, [{"time": [2, 3]}, {"time": [0, 1, 2]}]),
    "cells and faces": (STAGGERED, TILES),
    "a list that tiles repeat": (ZONAL, TILES),
}


def saved(folder, parts):
    for number, part in enumerate(parts):
        part.to_netcdf(folder / f"{number}.nc")
    return [folder / f"{number}.nc" for number in range(len(parts))]


@pytest.mark.parametrize("case", CUTS)
def test_each_array_is_joined_along_its_own_axes(tmp_path, case):
    whole, cuts = CUTS[case]
    parts = [whole.isel(cut, missing_dims="ignore") for cut in cuts]
    *paths, uncut = saved(tmp_path, [*parts, whole])
    xr.testing.assert_identical(eb.open(paths), eb.open(uncut))
    assert [*eb.open(paths)] == [*whole]


@pytest.mark.parametrize(
    ("case", "name"),
    [(case, name) for case, name in zip(CUTS, ["h", "zeta", "U", "f"], strict=True)],
)
def test_what_several_files_hold_must_be_the_same(tmp_path, case, name):
    whole, cuts = CUTS[case]
    first, *others = [whole.isel(cut, missing_dims="ignore") for cut in cuts]
    with pytest.raises(eb.InputError, match="cannot be joined"):
        eb.open(saved(tmp_path, [first.assign({name: first[name] + 1}), *others]))


def test_two_lists_of_dates_order_no_axis(tmp_path):
    both = HISTORY.assign(issued=HISTORY.ocean_time)
    with pytest.raises(eb.InputError, match="no axis's coordinate tells"):
        eb.open(saved(tmp_path, [both.isel(time=[0, 1]), both.isel(time=[2, 3])]))


@pytest.mark.parametrize("fill", [None, -9999, -9999.0, "NaN"])
@pytest.mark.parametrize("names", [("y", "x"), None, ("y", None)])
def test_zarr_3_needs_no_names_and_may_state_a_plain_fill(tmp_path, names, fill):
    gap = float(fill or -9999)
    group = zarr.open_group(path := tmp_path / "a.zarr", mode="w", zarr_format=3)
    how = {"fill_value": gap, "attributes": {"_FillValue": fill} if fill else {}}
    group.create_array("h", data=np.array([[gap, 1, 2], [3, 4, 5]]), dimension_names=names, **how)
    group.create_array("transform", data=np.arange(6.0))
    assert_array_equal(Dataset(path)["h"], [[np.nan, 1, 2], [3, 4, 5]])
    assert_array_equal(eb.open(path).transform, range(6))


def test_an_array_with_no_names_is_not_matched_with_a_flipped_one(tmp_path):
    named = xr.Dataset({"h": field("lat lon", 2, 3)}, {"lat": [51.0, 50], "lon": [0.0, 1, 2]})
    named.to_zarr(path := tmp_path / "a.zarr", zarr_format=3, consolidated=False)
    zarr.open_group(path).create_array("plain", data=np.ones((2, 3)))
    with pytest.raises(eb.InputError, match="`plain` has no named axes"):
        Dataset(path)["plain"]


@pytest.mark.parametrize("records", [1, 2])
def test_a_mask_may_have_one_record(forward, tmp_path, records):
    lon, lat = np.meshgrid(np.arange(5.0), 40 + np.arange(4.0))
    maps = {"nav_lon": (("y", "x"), lon), "nav_lat": (("y", "x"), lat)}
    maps["tmask"] = ("time_counter", "y", "x"), np.ones((records, 4, 5), np.int8)
    [path] = saved(tmp_path, [xr.Dataset(maps)])
    seen = pd.DataFrame({"lat": [42.0], "lon": 3.0, "time": pd.Timedelta("60s"), "eta": 0.0})
    table = seen.drop(columns="time").assign(**{"time (s)": 60.0})
    if records > 1:
        with pytest.raises(eb.InputError, match="select a record"):
            eb.with_gauges(path, table, mask="tmask")
        return

    def model(comm, inputs):
        grid, run = eb.Grid(comm, (4, 5)), {"dt": 60, "steps": 1, "mask": "tmask"}
        gauges, casts = eb.Readings(grid, inputs, **run), eb.Observations(grid, inputs, "at", **run)

        def step(eta, n):
            gauges.when_due(n, lambda error: eb.add_misfit(error("eta", eta)))
            casts.when_due(
                n, lambda at: eb.add_misfit(at.residuals("eta", at.interpolate(eta), sigma=1))
            )
            return eta

        y, x = grid.indices()
        eb.time_loop(step, 10.0 * y + x, 1)

    inputs = eb.with_gauges(path, table, mask="tmask")
    inputs = eb.with_observations(inputs, "at", seen, mask="tmask")
    assert forward(model, inputs, ranks=2, interpret=True).misfit == pytest.approx(2 * 23)


def test_forcing_may_end_with_a_clock_that_adds_up_its_steps(gradient):
    def run(dt, steps):
        def model(comm, inputs):
            def step(day, n):
                day, read = day + dt / 86400, lambda record: inputs["wind"][record]
                eb.add_misfit(eb.interpolate_in_time(inputs["day"][...], day, read))
                return day

            eb.time_loop(step, 0.0, steps)

        inputs = {"day": [0.0, 1.0], "wind": np.ones(2)}
        return gradient(model, inputs, wrt="wind", interpret=True).misfit

    assert np.cumsum([1800 / 86400] * 48)[-1] > 1
    assert run(1800, 48) == pytest.approx(48)
    with pytest.raises(eb.RunError, match="outside those of the series"):
        run(1800, 49)


@pytest.mark.parametrize("show", [eb.plan, eb.inspect])
def test_a_plan_takes_the_arguments_of_a_gradient(tmp_path, show):
    def model(comm, inputs):
        eb.add_misfit(inputs["k"][...] ** 2)

    given = show(model, {"k": 2.0}, wrt="k", dir=tmp_path, progress=False)
    assert str(given) == str(show(model, {"k": 2.0}, wrt="k"))
