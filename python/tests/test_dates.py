"""Dates reach a model as numbers, however they were made."""

import datetime

import numpy as np
import pandas as pd
import pytest
import xarray as xr
from numpy.testing import assert_array_equal

import ebbtide as eb
from ebbtide.files import Dataset

DAY = 86400.0
DAYS = pd.date_range("1970-01-02", periods=3)
pytestmark = pytest.mark.filterwarnings("ignore::xarray.SerializationWarning")


@pytest.mark.parametrize(
    "dates",
    [
        DAYS,
        DAYS.to_numpy("datetime64[D]"),
        list(DAYS.to_pydatetime()),
        list(DAYS.date),
        pd.Series(DAYS),
        DAYS.tz_localize("UTC").tz_convert("Asia/Tokyo"),
        xr.DataArray(DAYS.tz_localize("UTC").tz_convert("Asia/Tokyo"), dims="n"),
        xr.DataArray(xr.date_range("1970-01-02", periods=3, calendar="noleap"), dims="n"),
        DAYS - pd.Timestamp("1970-01-01"),
        [datetime.timedelta(days=n) for n in (1, 2, 3)],
    ],
)
def test_dates_and_durations_in_memory_are_seconds(dates):
    assert_array_equal(Dataset({"when": dates})["when"], [DAY, 2 * DAY, 3 * DAY])


def test_one_date_and_no_date():
    inputs = Dataset({"start": np.datetime64("1970-01-02"), "gap": [DAYS[0], pd.NaT]})
    assert inputs["start"] == DAY
    assert_array_equal(inputs["gap"], [DAY, np.nan])


@pytest.mark.parametrize("calendar", ["standard", "360_day", "julian"])
def test_falling_dates_are_flipped_and_come_back(gradient, tmp_path, calendar):
    def model(comm, inputs):
        eb.axes_rise()
        assert inputs["time"].units == "seconds since 1970-01-01"
        assert inputs["wind"].dims == ("k", "n")
        eb.add_misfit(inputs["wind"][0, 0] * (inputs["k"][1] - inputs["k"][0]))

    dates = xr.date_range("2000-02-28", periods=3, calendar=calendar)[::-1]
    inputs = xr.Dataset({"wind": (("n", "k"), np.ones((1, 3))), "time": ("k", dates)}, {"k": dates})
    result = gradient(model, inputs, wrt="wind", interpret=True)
    assert_array_equal(result.gradient["wind"], [[0, 0, DAY]])
    result.save(tmp_path / "a.nc")
    assert_array_equal(xr.load_dataset(tmp_path / "a.nc")["k"], inputs["k"])


def stored(path, units, values, calendar="standard"):
    time = ("time", values, {"units": units, "calendar": calendar})
    xr.Dataset({"wind": ("time", np.ones(len(values)))}, {"time": time}).to_netcdf(path)
    return path


@pytest.mark.parametrize("calendar", ["standard", "proleptic_gregorian", "noleap"])
@pytest.mark.parametrize(
    ("units", "values"),
    [
        ("hours since 1-1-1 00:00:0.0", [17522904.0, 17522910.5]),
        ("days since 0001-01-01", [730120, 730121]),
        ("days since 0001-01-01", [15.5, 45.0]),
        ("days since 1582-10-15", [0.0, 150000.0]),
        ("seconds since 1600-01-01", [12_700_000_000, 12_700_000_001]),
        ("days since 1858-11-17 00:00:00", [60000.25, 60000.5]),
        ("hours since 2000-01-01 00:00 +02:00", [1, 2]),
    ],
)
def test_old_origins_from_a_file_or_opened(tmp_path, units, values, calendar):
    path = stored(tmp_path / "a.nc", units, values, calendar)
    for source in path, xr.load_dataset(path):
        assert_array_equal(Dataset(source)["time"], values)


def test_new_dates_take_the_units_of_the_others(tmp_path):
    opened = xr.load_dataset(stored(tmp_path / "a.nc", "days since 1970-01-02", [0, 1]))
    noon = opened["time"].values + np.timedelta64(12, "h")
    assert_array_equal(Dataset(opened.assign(noon=("n", noon)))["noon"], [0.5, 1.5])
    opened["time"] = opened["time"].copy(data=noon)
    assert_array_equal(Dataset(opened)["time"], [0.5, 1.5])


@pytest.mark.parametrize("calendar", ["standard", "proleptic_gregorian"])
def test_new_dates_count_from_an_old_origin_in_its_calendar(tmp_path, calendar):
    opened = xr.load_dataset(stored(tmp_path / "a.nc", "days since 0001-01-01", [730120], calendar))
    same = np.datetime64(str(opened["time"].values[0]), "ns")
    assert Dataset(opened.assign(same=same))["same"] == 730120


def test_months_of_thirty_days(tmp_path):
    path = stored(tmp_path / "a.nc", "months since 2000-01-01", [1, 2], "360_day")
    assert_array_equal(Dataset(xr.load_dataset(path))["time"], [1, 2])


@pytest.mark.parametrize(("shift", "origin"), [(1, "1-1-1"), (0, "1-1-2")])
def test_series_at_other_times_are_not_taken_for_the_same(shift, origin):
    def series(shift, origin):
        time = "time", 17522904.0 + shift + np.arange(3), {"units": f"hours since {origin}"}
        return xr.DataArray(np.ones(3), {"time": time}, "time")

    with pytest.raises(eb.InputError, match="`time`"):
        Dataset({"a": series(0, "1-1-1"), "b": series(shift, origin)})
