"""Observations that each have their own time, position and depth."""

import numpy as np
import pandas
import pytest
import xarray

import ebbtide as eb

SHAPE, STEPS, DT = (14, 18), 6, 60.0
LAT, LON = 50 + 0.1 * np.arange(14), -1 + 0.2 * np.arange(18)
DEPTHS = np.array([2.0, 10, 30])
START = np.datetime64("2024-03-01T06:00", "ns")
WAYS = {
    "one rank": {"ranks": 1, "plain_ranks": True},
    "plain ranks": {"ranks": 5, "plain_ranks": True},
    "a block": {"ranks": 4},
    "an interpreted block": {"ranks": 4, "interpret": True},
    "two blocks": {"ranks": 4, "ranks_per_process": 2},
}


def sea(land=0):
    """Its salt is linear in latitude, longitude and depth."""
    mask = np.add.outer(np.arange(14), np.arange(18)) >= land
    salt = np.where(mask, 3 * LAT[:, None] + 2 * LON + 0.1 * DEPTHS[:, None, None], np.nan)
    maps = {"mask": (("lat", "lon"), 1.0 * mask), "salt": (("layer", "lat", "lon"), salt)}
    return xarray.Dataset(maps | {"rate": 0.5}, {"lat": LAT, "lon": LON})


def casts(count=300):
    rng = np.random.default_rng(0)
    # Steps have very different numbers of points, and one has none.
    time = DT * (rng.choice([0, 1, 3, 5], count, p=[0.85, 0.1, 0.03, 0.02]) + rng.random(count))
    lat, lon = rng.uniform(50, 51.3, count), rng.uniform(-1, 2.4, count)
    depth = rng.uniform(0, 40, count)
    salt = 3 * lat + 2 * lon + 0.1 * depth.clip(2, 30) + 0.5 * time / DT
    return {"time": time, "lat": lat, "lon": lon, "depth": depth, "salt": salt}


def warming(comm, inputs, depths=lambda salt: DEPTHS, spreading=0.0, **options):
    eb.axes_rise()
    grid = eb.Grid(comm, inputs["mask"].shape, wet=inputs["mask"], **options)
    observations = eb.Observations(grid, inputs, "casts", dt=DT, steps=STEPS)
    wet = grid.read_padded(inputs["mask"]) > 0

    def step(salt, n):
        def compare(points):
            modelled = points.interpolate(salt, new, depths=depths(new), wet=True)
            eb.add_residuals(points.residuals("salt", modelled, sigma=0.5))

        mixed = spreading * np.sin(eb.shift(salt, 0, 1) - eb.shift(salt, -1, 0))
        new = grid.exchange(np.where(wet, salt + inputs["rate"][...] + mixed, 0.0))
        observations.when_due(n, compare)
        return new

    eb.time_loop(step, np.where(wet, grid.read_padded(inputs["salt"]), 0.0), STEPS)


@pytest.mark.parametrize("way", WAYS)
def test_a_linear_field_is_interpolated_exactly(gradient, way):
    points = casts()
    off = np.random.default_rng(1).normal(size=300)
    inputs = eb.with_observations(sea(), "casts", points | {"salt": points["salt"] - off})
    result = gradient(warming, inputs, wrt="rate,salt", **WAYS[way])
    assert result.misfit == pytest.approx(2 * off @ off, rel=1e-11)
    assert result.gradient["rate"] == pytest.approx(4 * off @ points["time"] / DT, rel=1e-10)
    assert (result.gradient["salt"] * inputs.lon).sum() == pytest.approx(4 * off @ points["lon"])
    assert way == "one rank" or result.rank_check == "proved to be that of one rank"
    assert "block" not in way or not eb.trace(warming, inputs, ranks=4).blocks.startswith("none")


@pytest.mark.parametrize("way", [*WAYS, "grouped steps"])
def test_moving_layers_beside_a_coast_have_every_product(cluster, way):
    def model(comm, inputs):
        def depths(salt):
            return DEPTHS[:, None, None] * (1 + 0.1 * np.sin(salt[0]))

        warming(comm, inputs, depths, 0.3, exchange_every=2 if way == "grouped steps" else None)

    inputs = eb.with_observations(sea(land=9), "casts", casts(), drop_outside=True)
    same = {"wrt": "salt", "cluster": cluster, "progress": False}
    serial = eb.linearize(model, inputs, interpret=True, **same, **WAYS["one rank"])
    lin = eb.linearize(model, inputs, **same, **WAYS.get(way, WAYS["plain ranks"]))
    v = np.random.default_rng(2).normal(size=(3, *SHAPE))
    above, below = (serial.at({"salt": inputs.salt + h * v}) for h in (1e-6, -1e-6))
    slope = (above.result.misfit - below.result.misfit) / 2e-6
    assert lin.jvp({"salt": v})["misfit"] == pytest.approx(slope, rel=1e-6)
    assert (lin.vjp({"misfit": 1})["salt"] * v).sum() == pytest.approx(slope, rel=1e-6)
    curved = (above.vjp({"misfit": 1})["salt"] - below.vjp({"misfit": 1})["salt"]) / 2e-6
    np.testing.assert_allclose(lin.hvp({"salt": v})["salt"], curved, atol=1e-5)
    found, wanted = (x.gauss_newton({"salt": v})["salt"] for x in (lin, serial))
    np.testing.assert_allclose(found, wanted, atol=1e-11)


def over_a_slope(comm, inputs, wet=lambda field: field):
    eb.axes_rise()
    grid = eb.Grid(comm, SHAPE)
    salt, water = grid.read(inputs["salt"]), wet(grid.read(inputs["wet"]))
    observations = eb.Observations(grid, inputs, "casts", dt=DT, steps=STEPS)
    depths = grid.read(inputs["z"]) if "z" in inputs else DEPTHS

    def step(salt, n):
        def compare(points):
            modelled = points.interpolate(salt, salt, depths=depths, wet=water)
            eb.add_residuals(points.residuals("salt", modelled, sigma=1))

        observations.when_due(n, compare)
        return salt + 1

    eb.time_loop(step, salt, STEPS)


def weights_over_a_slope(wet, lat, lon, depth):
    """Each level is averaged over its water, and the profile of those means is interpolated."""
    near = np.outer((1 - abs(LAT - lat) / 0.1).clip(0), (1 - abs(LON - lon) / 0.2).clip(0)) * wet
    levels = np.flatnonzero(near.any((1, 2)))
    for k in levels:
        near[k] *= np.interp(depth, DEPTHS[levels], levels == k) / near[k].sum()
    return near


def sloping_sea(rock=0.0):
    inputs = sea()
    wet = DEPTHS[:, None, None] < 3 + 1.5 * np.add.outer(np.arange(14), np.arange(18))
    return inputs.assign(salt=inputs.salt.where(wet, rock), wet=(inputs.salt.dims, 0.7 * wet))


@pytest.mark.parametrize("rock", [0.0, np.nan])
@pytest.mark.parametrize("way", WAYS)
def test_a_cast_is_not_mixed_with_the_rock_below_the_floor(gradient, way, rock):
    inputs, points = sloping_sea(rock), casts()
    floor = 3 + 15 * (points["lat"] - 50) + 7.5 * (points["lon"] + 1)
    points["depth"] = floor * (1 - points["depth"] / 80)
    places = zip(points["lat"], points["lon"], points["depth"], strict=True)
    matrix = np.array([weights_over_a_slope(inputs.wet.values, *at).ravel() for at in places])
    off = matrix @ inputs.salt.fillna(0).values.ravel() + points["time"] // DT - points["salt"]
    inputs = eb.with_observations(inputs, "casts", points)
    result = gradient(over_a_slope, inputs, wrt="salt", **WAYS[way])
    assert result.misfit == pytest.approx(0.5 * off @ off, rel=1e-11)
    np.testing.assert_allclose(np.ravel(result.gradient["salt"]), off @ matrix, atol=1e-11)


@pytest.mark.parametrize(
    ("rock", "way", "order"),
    [(np.nan, "a block", 1), (0.0, "one rank", -1), (1e20, "plain ranks", 1)],
)
def test_the_depths_of_dry_cells_do_not_matter(gradient, rock, way, order):
    inputs, points = sloping_sea(np.nan), casts()
    inputs["z"] = 0 * inputs.wet + DEPTHS[:, None, None]
    floor = 3 + 15 * (points["lat"] - 50) + 7.5 * (points["lon"] + 1)
    floor = np.select([floor > 33, floor > 13], [40, 20], 4)  # That of the last wet layer
    whole = eb.with_observations(
        inputs, "casts", points | {"depth": floor * (1 - points["depth"] / 80)}
    ).isel(layer=slice(None, None, order))
    cut = whole.assign(z=whole.z.where(whole.wet > 0, rock))
    how = {"wrt": "salt,z", "interpret": True} | WAYS[way]
    found, wanted = (gradient(over_a_slope, x, **how) for x in (cut, whole))
    assert found.misfit == pytest.approx(wanted.misfit, rel=1e-11)
    np.testing.assert_allclose(found.gradient["salt"], wanted.gradient["salt"], atol=1e-10)
    assert np.isfinite(found.gradient["z"]).all()
    with pytest.raises(eb.RunError, match="no `wet` cell around it"):
        gradient(over_a_slope, eb.with_observations(cut, "casts", points), **how)


@pytest.mark.parametrize("wet", [lambda x: None, lambda x: x[0], lambda x: x[:1]])
def test_layers_must_say_where_the_water_is(wet):
    inputs = eb.with_observations(sloping_sea(), "casts", casts())
    with pytest.raises(eb.TraceError, match="below the sea floor: give `wet`"):
        eb.trace(lambda comm, inputs: over_a_slope(comm, inputs, wet), inputs)


def test_a_point_deep_in_the_rock_is_refused(forward):
    with pytest.raises(eb.RunError, match="no `wet` cell around it"):
        forward(over_a_slope, eb.with_observations(sloping_sea(), "casts", casts()), interpret=True)


def one_point(forward, inputs, **point):
    """The modelled value, which is positive."""
    point = {"time": DT, "depth": 2.0, "salt": 0.5} | point  # The sea gains that in a step.
    inputs = eb.with_observations(inputs, "casts", point)
    return np.sqrt(forward(warming, inputs, ranks=3, interpret=True).misfit / 2)


def test_only_the_water_on_a_points_own_side_counts(forward):
    inputs = sea()
    inputs["mask"][4, 6] = 0
    at = {"lat": 50.425, "lon": 0.05}
    salt = inputs.salt.values[0]
    wanted = (9 * salt[4, 5] + 3 * salt[5, 5] + salt[5, 6]) / 13
    assert one_point(forward, inputs, **at) == pytest.approx(wanted, rel=1e-12)
    inputs["mask"][5, 5] = 0
    assert one_point(forward, inputs, **at) == pytest.approx(salt[4, 5], rel=1e-12)
    assert one_point(forward, inputs, lat=49.96, lon=2.49) == pytest.approx(salt[0, -1], rel=1e-12)


@pytest.mark.parametrize("tide", [0, 3])
def test_heights_do_not_pass_for_depths(forward, tide):
    def model(comm, inputs):
        warming(comm, inputs, lambda salt: tide - DEPTHS)

    with pytest.raises(eb.RunError, match="must count downward"):
        forward(model, eb.with_observations(sea(), "casts", casts()), interpret=True)


def as_saved(points, path):
    """With dates, other names and units, and a fill value."""
    ds = xarray.Dataset({name: ("obs", x) for name, x in points.items()})
    ds["time"] = "obs", points["time"] / 3600 + 6, {"units": "hours since 2024-03-01"}
    ds["depth"] = "obs", 100 * points["depth"], {"units": "cm"}
    ds = ds.assign(lon=ds.lon % 360).rename(lat="LATITUDE", lon="LONGITUDE")
    ds.to_netcdf(path, encoding={"salt": {"_FillValue": -999.0}})
    return path


def as_table(points, path):
    table = pandas.DataFrame(points | {"ship": "Tern"})
    dates = START + pandas.to_timedelta(table["time"], "s")
    return table.assign(time=dates.dt.tz_localize("UTC").dt.tz_convert("+02:00")).set_index("time")


def undecoded(points, path):
    return xarray.load_dataset(as_saved(points, path), decode_cf=False)


def as_masked(points, path):
    return points | {"salt": np.ma.masked_equal(np.nan_to_num(points["salt"], nan=-999), -999)}


@pytest.mark.parametrize("form", [as_saved, as_table, undecoded, as_masked])
def test_any_form_of_the_files_gives_the_same_misfit(forward, tmp_path, form):
    points = casts()
    points["salt"] += 1
    points["salt"][:10], points["time"][10:20] = np.nan, [-1, 361] * 5
    points["salt_sigma"] = np.where(np.arange(300) < 200, np.nan, 0.25)
    turned = sea().isel(lat=slice(None, None, -1)).transpose("layer", "lon", "lat")
    inputs = eb.with_observations(turned, "casts", casts(7))
    inputs = eb.with_observations(inputs, "casts", form(points, tmp_path / "c.nc"), start=START)
    inputs.to_netcdf(tmp_path / "inputs.nc")
    result = forward(warming, tmp_path / "inputs.nc", interpret=True)
    assert result.misfit == pytest.approx(180 * 2 + 100 * 8, rel=1e-7)


def test_profiles_share_their_times_and_positions(forward):
    coords = {"time": ("cast", [60.0, 360]), "lat": ("cast", [50.5, 51]), "lon": 0.0}
    ds = xarray.Dataset(coords=coords | {"depth": [5.0, 10, 20]})
    ds["salt"] = 0.1 * ds.depth + 3 * ds.lat + 0.5 * ds.time / DT + 1
    inputs = eb.with_observations(sea(), "casts", ds)
    assert forward(warming, inputs, interpret=True).misfit == pytest.approx(12)
    inputs = eb.with_observations(sea(), "casts", ds.assign_coords(salt_sigma=("cast", [1, 1])))
    assert forward(warming, inputs, interpret=True).misfit == pytest.approx(3)


def test_a_swath_may_run_south_and_have_one_time_for_each_line(forward):
    def model(comm, inputs):
        grid = eb.Grid(comm, SHAPE)
        swath = eb.Observations(grid, inputs, "swath", dt=DT, steps=1)

        def compare(points):
            surface = points.interpolate(grid.read(inputs["salt"])[0])
            eb.add_residuals(points.residuals("salt", surface))

        swath.when_due(0, compare)

    ds = xarray.Dataset(coords={"time": START + np.array([30, 20, 20], "timedelta64[s]")})
    ds["lat"] = ("time", "pixel"), 51 - 0.1 * np.arange(6).reshape(3, 2)
    ds["lon"] = "pixel", [1.5, 0.25]
    ds["salt"] = (3 * ds.lat + 2 * ds.lon + 1.2).T.assign_attrs(units="1e-3")
    ds["salt_sigma"] = "pixel", [1, 0.5]
    inputs = eb.with_observations(sea(), "swath", ds, start=START)
    assert forward(model, inputs, interpret=True).misfit == pytest.approx(7.5)
    with pytest.raises(eb.TraceError, match="these points have depths"):
        eb.trace(model, eb.with_observations(sea(), "swath", ds.assign(depth=20), start=START))
    ds["salt_sigma"].attrs["units"] = "1"
    with pytest.raises(eb.InputError, match="different units"):
        eb.with_observations(sea(), "swath", ds, start=START)


def test_a_curved_grid_across_the_date_line_has_its_rows_and_columns():
    def position(row, column):
        return 60 + 0.01 * row + 2e-4 * column**2, (359.9 + 0.02 * column - 0.01 * row) % 360 - 180

    maps = dict(zip(["lat", "lon"], position(*np.indices(SHAPE)), strict=True))
    at = np.random.default_rng(0).uniform(-0.4, [13.4, 17.4], (500, 2)).T
    points = dict(zip(["lat", "lon"], position(*at), strict=True)) | {"time": 0, "eta": at[0]}
    inputs = eb.with_observations(maps | {"mask": np.ones(SHAPE)}, "swath", points)
    found = [inputs[name].values.ravel()[:500] for name in ("swath_row", "swath_column")]
    # Past the last centre, a chord leaves this curve by 0.011 rows.
    np.testing.assert_allclose(found, at, atol=0.012)
    with pytest.raises(eb.InputError, match="500 of the 500 points"):
        far = {"lat": -points["lat"], "lon": points["lon"] + 180}
        eb.with_observations(inputs, "swath", points | far)


def test_points_between_two_centres_on_a_sphere_are_on_the_grid():
    def position(row, column):
        lat, lon = np.radians(row - 20.0), np.radians(column)
        turned = (np.cos(lat) * np.cos(lon) + 1j * np.sin(lat)) * np.exp(0.6j)
        angles = np.arcsin(turned.imag), np.arctan2(np.cos(lat) * np.sin(lon), turned.real)
        return dict(zip(["lat", "lon"], np.degrees(angles), strict=True))

    maps = position(*np.indices((30, 40))) | {"mask": np.ones((30, 40))}
    at = np.indices((59, 79)).reshape(2, -1) / 2
    inputs = eb.with_observations(maps, "swath", position(*at) | {"time": 0, "eta": at[0]})
    found = [inputs[name].values.ravel()[: 59 * 79] for name in ("swath_row", "swath_column")]
    np.testing.assert_allclose(found, at, atol=3e-3)


def test_a_channel_may_bend_back_on_itself():
    def position(row, column):
        return {"y": (30 + row) * np.sin(0.05 * column), "x": (30 + row) * np.cos(0.05 * column)}

    maps = position(*np.indices((5, 120))) | {"mask": np.ones((5, 120))}
    maps = xarray.Dataset({name: (("j", "i"), x) for name, x in maps.items()})
    at = np.random.default_rng(0).uniform(0, [4, 119], (500, 2)).T
    at[0, 400:] -= 9
    points = position(*at) | {"time": 0, "eta": at[0]}
    inputs = eb.with_observations(maps, "swath", points, drop_outside=True)
    found = np.array([inputs[name].values.ravel() for name in ("swath_row", "swath_column")])
    np.testing.assert_allclose(found[:, np.isfinite(found[0])], at[:, :400], atol=0.011)


@pytest.mark.parametrize(
    ("change", "message"),
    [
        ({"lat": [50.0, 51]}, "1 of the 2 points .* lat 50, lon 0: `drop_outside=True`"),
        ({"lat": [np.nan, 51]}, "1 of the observations have a value, but no position"),
        ({"time": START}, "give `start`"),
        ({"depth": -5.0}, "must count downward"),
        ({"lon": [0.0, 1, 2]}, "do not fit together"),
        ({"salt": np.ones((2, 2))}, "all need names"),
        ({"depth": xarray.DataArray(5.0, attrs={"positive": "up"})}, "must count downward"),
        ({"lat": pandas.Series([51, 51.1]), "salt": pandas.Series([1, 2])[::-1]}, "another order"),
        ({"salt": 1.0}, "would count several times"),
        ({"latitude": 51.0}, "both `lat` and `latitude`"),
        ({"time": 999.0}, "no point of `casts` falls within the run, which lasts 360 s"),
        ({"salt_sigma": ["0.1", "-"]}, "`salt_sigma`.* numbers"),
        ({"salt_sigma": 0.0}, "no positive `sigma`"),
    ],
)
def test_bad_observations_are_refused(forward, change, message):
    points = {"time": 1.0, "lat": [51.0, 51], "lon": 0.0, "depth": 1.0, "salt": [1.0, 2]}
    with pytest.raises(eb.Error, match=message):
        forward(warming, eb.with_observations(sea(9), "casts", points | change), interpret=True)


def test_observations_do_not_outlive_their_map_or_their_times(forward):
    inputs = eb.with_observations(sea(), "casts", casts())
    with pytest.raises(eb.InputError, match="placed on another map"):
        eb.trace(warming, inputs.assign_coords(lon=LON + 0.01))
    with pytest.raises(eb.InputError, match="no longer in order"):
        eb.trace(warming, inputs.isel(casts_batch=slice(None, None, -1)))
    with pytest.raises(eb.RunError, match="is on land"):
        forward(warming, inputs.assign(mask=sea(9).mask), interpret=True)
    with pytest.raises(eb.InputError, match="casts_time"):
        forward(eb.trace(warming, inputs), inputs.assign(casts_time=inputs.casts_time / 2))


@pytest.mark.parametrize("periodic", [False, True])
@pytest.mark.parametrize("way", WAYS)
def test_a_grid_is_sampled_at_traced_cells(gradient, way, periodic):
    def model(comm, inputs):
        grid = eb.Grid(comm, SHAPE, periodic=periodic)
        found = grid.sample(grid.read(inputs["f"]) + 1, inputs["rows"][...], 3)
        eb.record("found", found)
        eb.add_misfit(found)

    f, rows = np.arange(252.0).reshape(SHAPE), np.array([-99, -1, 0, 13, 13, 14])
    result = gradient(model, {"f": f, "rows": rows}, wrt="f", **WAYS[way])
    exists = periodic | (rows == rows % 14)
    np.testing.assert_array_equal(result.outputs["found"], exists * (f[rows % 14, 3] + 1))
    np.testing.assert_array_equal(result.gradient["f"][:, 3], np.bincount(rows % 14, exists))


def test_ranks_that_give_different_cells_are_not_proved(gradient):
    def model(comm, inputs):
        grid = eb.Grid(comm, SHAPE)
        eb.add_misfit(grid.sample(grid.read(inputs["f"]), 13 - comm.rank, 17))

    with pytest.raises(eb.Error, match="rank"):
        gradient(model, {"f": np.arange(252.0).reshape(SHAPE)}, wrt="f", ranks=2, interpret=True)


def test_the_number_of_points_does_not_cost_a_model_its_proof(gradient):
    def model(comm, inputs):
        grid = eb.Grid(comm, inputs["mask"].shape, wet=inputs["mask"])
        observations = eb.Observations(grid, inputs, "casts", dt=600, steps=12)

        def step(salt, n):
            def compare(points):
                modelled = points.interpolate(salt, new, depths=[5, 15], wet=True)
                eb.add_residuals(points.residuals("salt", modelled, sigma=0.5))

            new = 0.99 * salt
            observations.when_due(n, compare)
            return new

        eb.time_loop(step, grid.read(inputs["salt"]), 12)

    rng = np.random.default_rng(0)
    maps = {"mask": np.ones((8, 9)), "salt": rng.random((2, 8, 9))}
    maps |= {"lat": np.linspace(50, 51, 8), "lon": np.linspace(0, 1, 9)}
    y, x, t, z, seen = (rng.uniform(0, top, 80) for top in (1, 1, 12, 20, 1))
    points = {"time": 600 * t, "lat": 50 + y, "lon": x, "depth": z, "salt": seen}
    inputs = eb.with_observations(maps, "casts", points)
    result = gradient(model, inputs, wrt="salt", ranks=3, interpret=True)
    assert result.rank_check == "proved to be that of one rank"
