"""The coastal model's tide, steps and gauges keep one time."""

import numpy as np
import pandas as pd
import pytest
import xarray as xr

import ebbtide as eb
from ebbtide.models.coastal_inputs import Case, make_inputs

CASE = make_inputs(Case(nx=16, ny=12, nz=2, steps=20, gauges=2))
DT, STEPS = 20.0, np.arange(20)
CASE["dt"] = np.array(DT)


def series(name, values, units, **attrs):
    dims = (f"{name}_time", "g")[: np.ndim(CASE[name])]
    return xr.DataArray(CASE[name], {dims[0]: (dims[0], values, {"units": units, **attrs})}, dims)


@pytest.mark.parametrize(
    ("unit", "seconds"),
    [("ms", 1e-3), ("msec", 1e-3), ("us", 1e-6), ("weeks", 604800), ("10 Minutes", 600)],
)
def test_a_tide_in_any_unit_of_time(unit, seconds):
    def trace(interval):
        tide = series("tide", interval * STEPS / seconds, f"{unit} since 2024-01-01")
        return eb.trace("coastal", CASE | {"tide": tide})

    trace(DT)
    with pytest.raises(eb.InputError, match="s apart"):
        trace(3600)


def test_units_that_are_not_known_are_refused():
    with pytest.raises(eb.InputError, match="no known unit of time"):
        eb.trace("coastal", CASE | {"tide": series("tide", STEPS, "tides since 2024-01-01")})
    with pytest.raises(eb.InputError, match="must be in seconds"):
        eb.trace("coastal", CASE | {"dt": xr.DataArray(DT, attrs={"units": "ms"})})
    for units in "feet MLLW", "international_foot":
        depth = xr.DataArray(CASE["depth"], dims=("y", "x"), attrs={"units": units})
        with pytest.raises(eb.InputError, match="must be in metres"):
            eb.trace("coastal", CASE | {"depth": depth})


@pytest.mark.parametrize("calendar", [None, "standard", "noleap"])
def test_the_gauges_start_with_the_tide(calendar):
    lat, lon = 50 + 0.01 * np.arange(12), 0.015 * np.arange(16)
    maps = {name: (("lat", "lon"), x) for name, x in CASE.items() if np.shape(x) == (12, 16)}
    tide = series("tide", 86400 + DT * STEPS, "s since 2024-06-30", calendar=calendar)
    if calendar is None:
        tide["tide_time"] = pd.date_range("2024-07-01", periods=20, freq=pd.Timedelta(seconds=DT))
    sea = xr.Dataset(maps, {"lat": lat, "lon": lon}).assign(nz=2, dx=1000.0, dt=DT, tide=tide)
    row, column = np.argwhere(CASE["mask"] > 0)[40]
    times = pd.date_range("2024-06-30 20:00", "2024-07-01 06:00", freq="5min")
    table = pd.DataFrame({"time": times, "level (m)": np.cos(np.arange(len(times)) / 24)})
    place = {"position": (lat[row], lon[column]), "zone": "Europe/Amsterdam"}
    for start in "2024-07-01T00:00Z", "2024-07-01T02:00":
        program = eb.trace("coastal", eb.with_gauges(sea, table, start=start, **place))
    later = table.assign(time=times + pd.Timedelta(days=31))
    with pytest.raises(eb.InputError, match="time after 2024-08-01"):
        eb.trace(program, eb.with_gauges(sea, later, start="2024-08-01T00:00Z", **place))
    with pytest.raises(eb.InputError, match="`tide` begins at 2024-07-01 00:00"):
        eb.trace("coastal", eb.with_gauges(sea, table, start="2024-07-01T00:00", **place))


def test_records_start_with_the_tide():
    def trace(day):
        ends = DT * int(CASE["observe_every"]) * (1 + np.arange(len(CASE["observed_eta"])))
        dated = {"tide": series("tide", DT * STEPS, "s since 2024-01-01")}
        dated["observed_eta"] = series("observed_eta", ends, f"s since 2024-01-0{day}")
        return eb.trace("coastal", CASE | dated)

    trace(1)
    with pytest.raises(eb.InputError, match="select the same period"):
        trace(2)
