"""Each reading is compared with its own place, in water, and has its own weight."""

import numpy as np
import pandas as pd
import pytest
import xarray as xr
from numpy.testing import assert_allclose

import ebbtide as eb
from ebbtide.models import coastal
from ebbtide.models.coastal_inputs import Case, make_inputs

SEA = {"mask": np.ones((3, 4)), "level": np.zeros((3, 4))}


def scored(term):
    def model(comm, inputs):
        grid = eb.Grid(comm, inputs["mask"].shape)
        readings, level = eb.Readings(grid, inputs, dt=10, steps=3), grid.read(inputs["level"])
        weights = inputs["weight"][readings.gauges.own] if "weight" in inputs else 1.0

        def step(state, n):
            readings.when_due(n, lambda error: eb.add_misfit(weights * term(error, level)))
            return state

        eb.time_loop(step, 0.0, 3)

    return model


@pytest.mark.parametrize("ranks", [1, 2, 4])
def test_weights_stay_with_their_gauges_and_readings(gradient, ranks):
    rng = np.random.default_rng(0)
    x = np.array([3, 0, 2, 1, *rng.integers(0, 4, 16)])
    eta, sigma = rng.normal(size=20), np.where(rng.random(20) < 0.3, np.nan, 0.1 + rng.random(20))
    seconds = np.where(x == 1, 100, 6) + rng.permutation(28)[:20]  # One gauge misses the run.
    table = pd.DataFrame({"y": 1, "x": x, "time (s)": seconds, "eta": eta, "sigma": sigma})
    weight = np.array([1.0, 10, 100, 1000])
    inputs = eb.with_gauges(SEA, table) | {"weight": weight[[3, 0, 2, 1]]}
    model = scored(lambda error, level: (error("eta", level) / error.sigma("eta", 2.0)) ** 2)
    result = gradient(model, inputs, wrt="level", ranks=ranks, interpret=True)
    each = (x != 1) * weight[x] / np.nan_to_num(sigma, nan=2.0) ** 2
    assert_allclose(result.misfit, each @ eta**2, rtol=1e-13)
    assert_allclose(result.gradient["level"][1], np.bincount(x, -2 * each * eta), rtol=1e-13)


UNEVEN = pd.DataFrame({"y": 1, "x": [0, 3, 3], "time (s)": [10, 10, 20], "eta": [0, 1.0, 1.0]})


def test_a_term_that_is_not_zero_in_a_gap_is_the_same_on_any_ranks(forward):
    model = scored(lambda error, level: 1 + error.present("eta") * error("eta", level) ** 2)
    inputs = eb.with_gauges(SEA, UNEVEN)
    assert [forward(model, inputs, ranks=n, interpret=True).misfit for n in (1, 2)] == [6, 6]


def test_a_standard_error_that_is_missing_is_named(forward):
    model = scored(lambda error, level: error("eta", level) / error.sigma("eta"))
    with pytest.raises(eb.InputError, match="no standard errors"):
        eb.trace(model, eb.with_gauges(SEA, UNEVEN))
    with pytest.raises(eb.Error, match="no positive `sigma`"):
        forward(model, eb.with_gauges(SEA, UNEVEN.assign(sigma=[1, None, 1])), interpret=True)


def test_the_coastal_model_uses_standard_errors(forward):
    sea = make_inputs(Case(nx=18, ny=18, nz=2, steps=4, gauges=2)) | {"dt": 60, "gauge_series": 1}
    places = {"station": ["A", "B"], "y": sea["gauge_y"], "x": sea["gauge_x"]}
    table = pd.DataFrame(places | {"time (s)": [120, 240], "eta": 1.0})
    stations = pd.DataFrame({"station": ["B"], "sigma": [0.2]})
    inputs = eb.with_gauges(sea, table, stations=stations)
    result = forward(coastal, inputs, ranks=3, interpret=True)
    errors = result.outputs["gauge_eta"].values[[1, 3], [0, 1]] - 1
    assert_allclose(result.misfit, 0.5 * np.square(errors / [0.05, 0.2]).sum(), rtol=1e-13)


@pytest.mark.parametrize(
    ("land", "place", "on", "weights"),
    [
        ([(1, 2), (2, 2)], (1.5, 1.25), "centre", {(1, 1): 0.5, (2, 1): 0.5}),
        ([(2, 2)], (1.25, 1.25), "centre", {(1, 1): 0.6, (1, 2): 0.2, (2, 1): 0.2}),
        ([(1, 1)], (1.75, 1.75), "centre", {(2, 2): 0.6, (1, 2): 0.2, (2, 1): 0.2}),
        ([(1, 2), (2, 1)], (1.4, 1.4), "centre", {(1, 1): 1}),
        ([(1, 1), (2, 2)], (1.6, 1.4), "centre", {(2, 1): 1}),
        ([(1, 1)], (1, 1.75), "east", {(1, 2): 1}),
        ([(1, 3)], (1, 2.25), "east", {(1, 1): 1}),
    ],
)
def test_no_land_is_interpolated(gradient, land, place, on, weights):
    def model(comm, inputs):
        grid = eb.Grid(comm, (4, 4), wet=inputs["wet"])
        gauges = grid.bilinear_gauges(*place, on=on)
        eb.add_misfit(gauges.sample(grid.exchange(grid.read(inputs["level"]))))

    wet, expected = np.ones((4, 4)), np.zeros((4, 4))
    wet[*np.transpose(land)], expected[*np.transpose(list(weights))] = 0, list(weights.values())
    inputs = {"wet": wet, "level": np.where(wet > 0, 2.0, np.nan)}
    result = gradient(model, inputs, wrt="level", ranks=4, interpret=True)
    assert result.misfit == 2
    assert_allclose(result.gradient["level"], expected, rtol=1e-14)


Y, X = np.arange(70.0, 80), np.arange(10.0, 22)
LON, LAT = np.meshgrid(X, Y)[0], Y[:, None] - 0.2 * (X - 10)
CELLS = ("yh", "xh")
NOMINAL = xr.Dataset(
    {"mask": (CELLS, np.ones(LAT.shape)), "level": (CELLS, np.arange(120.0).reshape(10, 12))},
    {"xh": ("xh", X, {"units": "degrees_east"}), "yh": ("yh", Y, {"units": "degrees_north"})},
)
TRUE = {"geolat": (CELLS, LAT), "geolon": (CELLS, LON)}


@pytest.fixture
def cell_of(forward):
    def cell_of(sea, lat=LAT[6, 10], lon=LON[6, 10], **options):
        table = pd.DataFrame({"lat": lat, "lon": lon, "time (s)": [10], "eta": 0.0})
        inputs = eb.with_gauges(sea, table, **options)
        model = scored(lambda error, level: error("eta", level))
        return divmod(forward(model, inputs, interpret=True).misfit, 12)

    return cell_of


def test_true_coordinates_come_before_nominal_ones(cell_of, tmp_path):
    assert cell_of(NOMINAL.assign(TRUE)) == (6, 10)
    faces = {"ulat": (CELLS, LAT + 1, {"units": "degrees_north"})}
    sea = NOMINAL.assign(faces).assign_coords(TRUE)
    with pytest.raises(eb.InputError, match="both `ulat` and `geolat`"):
        cell_of(sea)
    sea.to_netcdf(tmp_path / "static.nc")
    assert cell_of(tmp_path / "static.nc") == (6, 10)
    with pytest.raises(eb.InputError, match="`yh` may be only nominal"):
        cell_of(NOMINAL.assign(mask=NOMINAL.mask.assign_attrs(coordinates="geolon geolat")))
    with pytest.raises(eb.InputError, match="have none"):
        cell_of(NOMINAL.assign_coords(yh=NOMINAL.yh.assign_attrs(standard_name="grid_latitude")))


@pytest.mark.parametrize("fill", [np.nan, 0, -1, 1e20])
@pytest.mark.parametrize("columns", [[9], [5, 6, 7, 8, 9, 11]])
def test_coordinates_with_holes(cell_of, fill, columns):
    hole = np.zeros(LAT.shape, bool)
    hole[slice(6, 7) if len(columns) == 1 else slice(None), columns] = True
    sea = NOMINAL.assign({name: (CELLS, np.where(hole, fill, z)) for name, (_, z) in TRUE.items()})
    land, ashore = sea.assign(mask=sea.mask * ~hole), (LAT[6, 9] - 0.06, LON[6, 9] + 0.3)
    assert cell_of(land, LAT[6, 10] + 0.06, LON[6, 10] - 0.3) == (6, 10)
    with pytest.raises(eb.InputError, match="is on land"):
        cell_of(land, *ashore)
    assert cell_of(land, *ashore, within=1e5) == (6, 10)
    with pytest.raises(eb.InputError, match=r"fill the holes|is on land"):
        cell_of(sea, *ashore)


@pytest.mark.parametrize("headings", [("y (km)", "x (km)"), ("row", "col")])
def test_positions_in_another_unit_than_the_map_are_refused(headings):
    metres = {axis: (axis, 100.0 * np.arange(3), {"units": "m"}) for axis in "yx"}
    sea = xr.Dataset({"mask": (("y", "x"), np.ones((3, 3)))}, metres)
    table = pd.DataFrame(dict.fromkeys(headings, 0.2) | {"time (s)": [1], "eta": 0.0})
    with pytest.raises(eb.InputError, match="has coordinates in m"):
        eb.with_gauges(sea, table)


def test_a_map_whose_y_and_x_are_not_its_axes(forward):
    j, i = np.indices((3, 4))
    maps = {"mask": j >= 0, "level": 4.0 * j + i, "y": 0.5 * j + 0.1 * i, "x": 0.5 * i}
    sea = xr.Dataset({name: (("j", "i"), z) for name, z in maps.items()})
    inputs = eb.with_gauges(sea, pd.DataFrame({"y": 1.2, "x": 1, "time (s)": [10], "eta": 0.0}))
    model = scored(lambda error, level: error("eta", level))
    assert forward(model, inputs, interpret=True).misfit == 10


@pytest.mark.parametrize("first", ["2024-03-29", "2024-10-25"])
@pytest.mark.parametrize("ranks", [1, 2])
def test_a_local_day_has_its_own_hours(gradient, first, ranks):
    def model(comm, inputs):
        grid = eb.Grid(comm, inputs["mask"].shape)
        readings, rate = eb.Readings(grid, inputs, dt=3600, steps=130), grid.read(inputs["level"])

        def step(sums, n):
            sums = readings.add_up(n, sums, rate * (n + 1))
            readings.when_due(n, lambda error: eb.add_misfit(error("eta", sums=sums)))
            return sums

        eb.time_loop(step, readings.no_sums(), 130)

    days = pd.date_range(first, periods=6, tz="Europe/Oslo")
    hours = ((days - days[0]) / pd.Timedelta("1h")).to_numpy()
    table = pd.DataFrame({"y": 1, "x": 3, "date": days[:5].strftime("%Y-%m-%d"), "eta": 0.0})
    read = eb.read_gauges(table, zone="Europe/Oslo")
    assert_allclose(read["mean_over"] / pd.Timedelta("1h"), np.diff(hours))
    inputs = eb.with_gauges(SEA, read, start=days[0])
    result = gradient(model, inputs, wrt="level", ranks=ranks, interpret=True)
    assert_allclose(result.gradient["level"][1, 3], (hours[:-1] + 1 + hours[1:]).sum() / 2)


def test_within_is_in_metres_on_any_grid():
    axis = np.arange(5.0)
    mask = {"mask": (("y", "x"), np.ones((5, 1)) * (axis < 2))}
    sea = xr.Dataset(mask, {name: (name, axis, {"units": "km"}) for name in "yx"})
    table = pd.DataFrame({"y": 2, "x": 4, "time (s)": [1], "eta": 0.0})
    with pytest.raises(eb.InputError, match="3000 m away"):
        eb.with_gauges(sea, table, within=200)
    assert eb.with_gauges(sea, table, within=3000)["gauge_moved"].item() == 3000
    with pytest.raises(eb.InputError, match="cell is at y 2, x 1"):
        eb.with_gauges(xr.Dataset(mask), table, within=200)
