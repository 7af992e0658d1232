"""The coastal model on labelled files: any layout gives one answer, and gauges go by position."""

import os
import pickle
import subprocess

import numpy as np
import pandas as pd
import pytest
import xarray as xr
from numpy.testing import assert_allclose, assert_array_equal

import ebbtide as eb
from ebbtide.installation import find_command
from ebbtide.models import coastal
from ebbtide.models.coastal_inputs import Case, make_inputs

pytestmark = pytest.mark.slow

# The grid is square, so no shape gives a transposed map away. It lies across the prime meridian.
DT, START = 60.0, pd.Timestamp("2024-03-31 00:55Z")
PLAIN = make_inputs(Case(nx=18, ny=18, nz=2, steps=12, gauges=5, observe_every=4)) | {"dt": DT}
LAT, LON = 50 + 0.05 * np.arange(18), -0.3 + 0.08 * np.arange(18)
AXES = {(): (), (12,): "step", (5,): "gauge", (3, 5): ("time", "gauge"), (18, 18): ("lat", "lon")}
SEA = xr.Dataset(
    {name: (AXES[np.shape(x)], x) for name, x in PLAIN.items()},
    {"lat": LAT, "lon": LON, "step": np.arange(12)},
)
TABLE = pd.DataFrame(
    {
        "station": np.tile(list("ABCDE"), 3),
        "lat": np.tile(LAT[PLAIN["gauge_y"]] + 0.02, 3),
        "lon": np.tile(LON[PLAIN["gauge_x"]] - 0.03, 3),
        "time": np.repeat(START + pd.to_timedelta([4 * DT, 8 * DT, 12 * DT], unit="s"), 5),
        "eta": PLAIN["observed_eta"].ravel(),
        "salt": PLAIN["observed_salt"].ravel(),
    }
)
BACKWARDS = slice(None, None, -1)


def placed(inputs=SEA, table=TABLE, **options):
    return eb.with_gauges(inputs, table, **{"start": START} | options)


def timed(*minutes):
    return pd.Timestamp("2024-01-01") + pd.to_timedelta(minutes, unit="min")


def curvilinear(degrees=0.0):
    """As NEMO has it: no axis has a coordinate, and positions are plain variables."""
    y, x = np.meshgrid(LAT - 50, (LON + 0.3) * 0.64, indexing="ij")
    turned = (x + 1j * y) * np.exp(1j * np.radians(degrees))
    positions = {"nav_lat": 50 + turned.imag, "nav_lon": turned.real / 0.64 - 0.3}
    sea = SEA.drop_vars(["lat", "lon"]).rename(lat="y", lon="x")
    return sea.assign({name: (("y", "x"), z) for name, z in positions.items()})


@pytest.fixture(scope="module")
def run(gradient):
    return lambda inputs, model=coastal: gradient(model, inputs, ranks=3, interpret=True)


@pytest.fixture(scope="module")
def expected(run):
    return run(SEA)


def test_a_table_gives_the_bits_of_rows_and_columns(gradient, expected):
    assert gradient(coastal, PLAIN, ranks=3).checksum == expected.checksum
    assert gradient(coastal, placed(), ranks=3).checksum == expected.checksum


def test_a_table_with_large_tiles_that_exchange_less_often(gradient):
    plain = make_inputs(Case(nx=64, ny=40, nz=2, steps=13, gauges=5, observe_every=4)) | {"dt": 20}
    table = TABLE.drop(columns=["lat", "lon"]).assign(
        y=np.tile(plain["gauge_y"], 3),
        x=np.tile(plain["gauge_x"], 3),
        time=(TABLE["time"] - START) / 3,
        eta=plain["observed_eta"].ravel(),
        salt=plain["observed_salt"].ravel(),
    )
    one, other = (
        gradient(coastal, x, ranks=2, interpret=True) for x in (plain, placed(plain, table))
    )
    assert one.checksum == other.checksum


LAYOUTS = {
    "transposed": lambda sea: sea.transpose(*reversed(list(sea.dims))),
    "one map transposed": lambda sea: sea.assign(depth=sea.depth.T, mask=sea.mask.T),
    "north first": lambda sea: sea.isel(lat=BACKWARDS),
    "all backwards": lambda sea: sea.isel(dict.fromkeys(sea.dims, BACKWARDS)).transpose("lon", ...),
    "from 0 to 360": lambda sea: sea.assign_coords(lon=sea.lon % 360).isel(lon=BACKWARDS),
    "a dict": lambda sea: dict(sea.data_vars) | {"river": sea.river.isel(lat=BACKWARDS).T},
    "missing on land": lambda sea: sea.assign(
        {name: sea[name].where(sea.mask > 0) for name in ("depth", "log_drag", "mask")}
    ),
}


@pytest.mark.parametrize("layout", LAYOUTS)
def test_any_layout_gives_one_answer_in_its_own_layout(run, expected, layout):
    change = LAYOUTS[layout]
    traced = eb.trace(coastal, change(placed()), ranks=3)
    for inputs, model in [(change(placed()), traced), (placed(change(SEA)), coastal)]:
        result = run(inputs, model)
        assert result.checksum == expected.checksum
        wanted = change(SEA.assign(depth=expected.gradient["depth"]))["depth"].fillna(0)
        xr.testing.assert_equal(result.gradient["depth"], wanted)


def test_rows_and_columns_survive_a_transpose(run, expected):
    dated = SEA.assign_coords(time=timed(4, 8, 12)).isel(time=BACKWARDS)
    assert run(LAYOUTS["transposed"](dated)).checksum == expected.checksum


@pytest.mark.parametrize(
    ("inputs", "cause"),
    [
        (lambda: SEA.isel(lat=BACKWARDS), "`lat` is stored from high to low"),
        (lambda: SEA.drop_vars(["lat", "lon"]).rename(lat="a", lon="b"), "which runs north"),
        (lambda: SEA.rename(time="k").transpose("gauge", ...), "time must come first"),
        (lambda: curvilinear(20).isel(y=BACKWARDS), "`nav_lat` does not rise"),
        (lambda: curvilinear(20).isel(x=BACKWARDS), "`nav_lon` does not rise"),
        (lambda: PLAIN | {"lat": LAT[::-1], "lon": LON}, "`lat` does not rise"),
        (lambda: SEA.roll(lat=3, roll_coords=True), "`lat` neither rises nor falls"),
        (lambda: PLAIN | {"depth": SEA.depth.T}, "`log_drag` has no named axes"),
        (lambda: dict(SEA.data_vars) | {"depth": SEA.depth.assign_coords(lat=LAT + 1)}, "one grid"),
        (lambda: SEA.assign(depth=SEA.depth.assign_attrs(units="ft")), "`depth` is in ft"),
        (lambda: dict(SEA.isel(lon=BACKWARDS).data_vars) | {"lon": LON}, "not the coordinate"),
        (
            lambda: (
                dict(SEA.isel(step=BACKWARDS).data_vars)
                | {"tide": np.zeros(12), "a": SEA.tide[::-1]}
            ),
            "`tide` has no named",
        ),
        (lambda: SEA.rename(step="k").isel(k=BACKWARDS), "times of `tide` do not rise"),
        (lambda: SEA.assign_coords(time=timed(4, 8, 15)), "`observed_eta` are not 240 s apart"),
        (lambda: SEA.assign_coords(step=("step", np.arange(12), {"units": "h"})), "not 60 s apart"),
        (lambda: placed(start=None), "give `start`"),
        (lambda: placed(start="01/02/2024"), "one clear time"),
        (lambda: placed(start="2023-03-31"), "no reading falls within the run"),
        (lambda: placed(table=TABLE.assign(eta=2014.0)), "2014 m from zero"),
        (lambda: placed(table=TABLE.drop(columns=["lat", "lon"])), "`A` has no position"),
        (lambda: placed(PLAIN), "cells of `mask` have none"),
        (lambda: placed().isel(lat=slice(2)), "gauge `.` at .* is off the grid"),
    ],
)
def test_what_is_unclear_is_refused(inputs, cause):
    with pytest.raises(eb.InputError, match=cause):
        eb.trace(coastal, inputs())


@pytest.mark.parametrize("order", ["yx", "xy"])
def test_gauges_on_a_rotated_grid(run, expected, order):
    sea = curvilinear(29)
    y, x = (np.tile(PLAIN[name], 3) for name in ("gauge_y", "gauge_x"))
    table = TABLE.assign(lat=sea.nav_lat.values[y, x] + 0.01, lon=sea.nav_lon.values[y, x] % 360)
    result = run(placed(sea.transpose(*order, ...), table))
    assert result.checksum == expected.checksum
    assert_array_equal(result.gradient["depth"].nav_lat.transpose("y", "x"), sea.nav_lat)


def test_every_gauge_on_land_or_off_the_grid_is_named():
    assert PLAIN["mask"][0, 0] == 1 != PLAIN["mask"][0, 17]
    places = {
        "edge": (49.976, -0.339),
        "south": (49.974, 0.0),
        "antipode": (-50.4, 180.3),
        "hill": (LAT[0], LON[17]),
    }
    table = pd.DataFrame([(name, *at, START, 0.0, 35.0) for name, at in places.items()])
    table = table.set_axis(TABLE.columns, axis=1)
    with pytest.raises(eb.InputError) as refusal:
        placed(table=table)
    south, antipode, hill = str(refusal.value).splitlines()
    assert "`south`" in south and "`antipode`" in antipode and "off the grid" in antipode
    assert "`hill`" in hill and "on land, where `mask` is not positive" in hill

    reach = float(hill.split("`within` of ")[1].split()[0])
    moved = placed(table=table[3:], within=reach).sel(gauge="hill")
    assert reach - 1 < moved.gauge_moved <= reach
    assert moved.mask.sel(lat=moved.gauge_lat, lon=moved.gauge_lon) == 1


def test_each_uneven_reading_counts_once_at_its_nearest_step(forward):
    rng = np.random.default_rng(0)
    table = TABLE.sample(80, replace=True, random_state=0).drop(columns="salt")
    seconds = rng.uniform(-100, 13 * DT, 80).round(3)
    table["time"] = (START + pd.to_timedelta(seconds, unit="s")).tz_convert("Europe/Oslo")
    table["eta"] = np.where(rng.random(80) < 0.2, np.nan, rng.normal(size=80))
    inputs = placed(SEA.assign(gauge_series=True), table)
    for ranks in (1, 4):
        result = forward(coastal, inputs, ranks=ranks, interpret=True)
        step, gauge = np.round(seconds / DT).astype(int) - 1, list(inputs.gauge.values).index
        errors = [
            result.outputs["gauge_eta"].values[n, gauge(row.station)] - row.eta
            for n, row in zip(step, table.itertuples(), strict=True)
            if 0 <= n < 12
        ]
        assert_allclose(result.misfit, 0.5 * np.nansum(np.square(errors)) / 0.05**2, rtol=1e-13)


@pytest.mark.parametrize(("nx", "ny", "ranks"), [(18, 18, 3), (64, 40, 2)])
def test_dates_alone_are_compared_with_daily_means(gradient, tmp_path, nx, ny, ranks):
    dt, day = 25.0, 3456
    case = Case(nx=nx, ny=ny, nz=1, steps=2 * day + 200, gauges=2)
    sea = make_inputs(case) | {"dt": dt, "gauge_series": True}
    daily, instant = (f"{y},{x}" for y, x in zip(sea["gauge_y"], sea["gauge_x"], strict=True))
    (tmp_path / "daily.csv").write_text(
        "y,x,date,level\n" + "".join(f"{daily},2024-01-0{d},0.{d}\n" for d in range(1, 5))
    )
    (tmp_path / "instant.csv").write_text(f"y,x,time,level\n{instant},2024-01-02 00:00,0.5\n")
    tables = [tmp_path / "daily.csv", tmp_path / "instant.csv"]
    result = gradient(coastal, placed(sea, tables, start="2024-01-01 23:00"), ranks=ranks)

    series, midnight = result.outputs["gauge_eta"].values, 144
    means = series[midnight : midnight + 2 * day, 0].reshape(2, day).mean(axis=1)
    errors = [*(means - [0.2, 0.3]), series[midnight - 1, 1] - 0.5]
    assert_allclose(result.misfit, 0.5 * np.square(errors).sum() / 0.05**2, rtol=1e-12)


def test_the_gradient_of_means(cluster):
    inputs = placed(table=TABLE.assign(time=TABLE.time - pd.Timedelta(minutes=4)), mean_over="4min")
    options = {"wrt": "log_drag", "cluster": cluster, "interpret": True, "progress": False}
    assert eb.check_gradient(coastal, inputs, ranks=3, **options).passed


def test_a_gap_weighs_as_little_as_a_gauge_that_is_left_out(run, expected):
    gaps = placed(table=TABLE.assign(eta=TABLE.eta.mask(TABLE.station == "B")))
    gaps["observed_salt"] = gaps.observed_salt.where(gaps.reading_gauge != 1)
    assert run(gaps).checksum == run(placed().drop_sel(gauge="B")).checksum != expected.checksum


@pytest.mark.parametrize(("source", "target"), [("nc", "zarr"), ("zarr", "nc"), ("npz", "npz")])
def test_the_command_adds_a_table(run, expected, tmp_path, source, target):
    inputs, out = tmp_path / f"sea.{source}", tmp_path / f"gauged.{target}"
    if source == "npz":
        np.savez(inputs, **PLAIN, lat=LAT, lon=LON)
    else:
        sea = SEA.isel(lat=BACKWARDS)
        sea.to_netcdf(inputs) if source == "nc" else sea.to_zarr(inputs, consolidated=False)
    local = TABLE.time.dt.tz_convert("Europe/Oslo").dt.strftime("%d.%m.%Y %H:%M")
    table = TABLE.assign(time=local, qc=1).rename(columns={"eta": "Pegel"})
    table.to_csv(tmp_path / "a.csv", sep=";", decimal=",", index=False, encoding="utf-16")
    options = ["--start", "2024-03-31T01:55", "--zone", "Europe/Oslo", "--columns", "Pegel=eta"]
    options += ["--good", "1,2"]
    line = [find_command(), "gauges", inputs, tmp_path / "a.csv", *options, "--out", out]
    summary = subprocess.check_output(line, text=True)
    assert [line[0] for line in summary.splitlines()[1:]] == list("ABCDE")
    assert run(out).checksum == expected.checksum


def test_a_file_that_was_reopened_is_no_array_of_the_built_in_model(tmp_path):
    (southwards := placed().isel(lat=slice(None, None, -1))).to_netcdf(path := tmp_path / "sea.nc")
    os.utime(path, (0, 0))
    pickle.loads(pickle.dumps(eb.open(path))).load()
    assert eb.trace(coastal, southwards, ranks=2).rank_check.startswith("proved")
