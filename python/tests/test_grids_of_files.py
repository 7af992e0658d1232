"""Arrays are paired by where their cells are, and not by their place in a file."""

import numpy as np
import pytest
import xarray as xr
from numpy.testing import assert_array_equal

import ebbtide as eb
from ebbtide.calibration.settings import spread
from ebbtide.files import Dataset
from ebbtide.results import as_dataset

LAT, LON = np.array([50.0, 51.0, 52.0, 53.0]), np.arange(4.0)
PLACES = xr.DataArray(LAT[:, None] + LON / 10, {"lat": LAT, "lon": LON}, ("lat", "lon"))
BACK = slice(None, None, -1)
RENAMED = PLACES.rename(lat="latitude", lon="longitude")


@pytest.mark.parametrize("stored", [PLACES, PLACES.isel(lat=BACK).T])
@pytest.mark.parametrize("given", [RENAMED, RENAMED.T, RENAMED.isel(latitude=BACK, longitude=BACK)])
def test_a_setting_on_axes_of_other_names(stored, given):
    inputs = Dataset({"k": stored, "limit": given})
    for setting in given, "limit":
        assert_array_equal(spread("bounds", setting, "k", inputs), PLACES)
    profile = spread("bounds", given.latitude, "k", inputs)
    assert_array_equal(profile, LAT[:, None] + 0 * LON)


@pytest.mark.parametrize(
    "given", [RENAMED.assign_coords(latitude=LAT - 40), PLACES.rename(lat="a", lon="b")]
)
def test_a_setting_for_other_places_is_refused(given):
    with pytest.raises(eb.InputError, match="`k`"):
        spread("mask", given, "k", Dataset({"k": PLACES}))


def test_a_setting_keeps_its_gaps():
    masked = np.ma.masked_values([1.0, 1e20], 1e20)
    filled = xr.DataArray(masked.data, attrs={"_FillValue": 1e20})
    for given in masked, filled:
        assert_array_equal(spread("mask", given, "k", Dataset({"k": np.ones(2)})), [1, np.nan])


def both(a, b):
    inputs = Dataset({"a": a, "b": b})
    return inputs["a"], inputs["b"]


def world(names, lon):
    return xr.DataArray(
        np.ones((3, len(lon))), dict(zip(names, ([-30.0, 0, 30], lon), strict=True)), names
    )


def test_maps_that_begin_at_other_meridians_are_refused():
    centred = np.arange(-180.0, 180, 30)
    with pytest.raises(eb.InputError, match=r"`b` along `longitude`.*`a` along `lon`"):
        both(world(("lat", "lon"), centred), world(("latitude", "longitude"), centred + 180))


@pytest.mark.parametrize("lon", [LON, LON + 360, LON + 0.5, LON / 3 + 1, LON + 40])
def test_staggered_nested_and_distant_maps_are_read(lon):
    assert_array_equal(*both(world(("lat", "lon"), LON), world(("lat", "lon_b"), lon)))


def test_coordinates_that_are_no_index_are_compared():
    lat, lon = np.meshgrid(LAT, LON, indexing="ij")
    axes = "y", "x"
    curved = xr.DataArray(lat, {"nav_lat": (axes, lat), "nav_lon": (axes, lon)}, axes)
    assert_array_equal(*both(curved, curved.assign_coords(nav_lat=curved.nav_lat + 0.5).T))
    with pytest.raises(eb.InputError, match="differ in their coordinate `nav_lat`"):
        both(curved, curved.isel(y=BACK))
    straight = xr.DataArray(lat, {"lat": ("y", LAT)}, axes)
    assert_array_equal(*both(straight, straight.isel(y=BACK)))


@pytest.mark.parametrize(
    "names", ["projection_y_coordinate projection_x_coordinate", "grid_latitude grid_longitude"]
)
def test_sides_are_known_by_their_standard_names(names):
    given = PLACES.isel(lat=BACK).T.rename(lat="N", lon="E")
    for dim, name in zip("NE", names.split(), strict=True):
        given[dim].attrs["standard_name"] = name
    assert_array_equal(Dataset({"k": given})["k"], PLACES)


def copying(*names, dims=()):
    def model(comm, inputs):
        grid = eb.Grid(comm, PLACES.shape)
        grid.record("copy", grid.read(inputs["k"]))
        eb.label_output("copy", dims=dims)
        for name in names:
            eb.add_misfit(grid.read(inputs[name]))

    return model


def test_an_output_beside_staggered_maps_has_the_layout_of_the_file(forward):
    def copy(faces, *read, **labels):
        v = PLACES.rename(lat="lat_v").assign_coords(lat_v=faces)
        inputs = xr.Dataset({"k": PLACES.isel(lat=BACK), "v": v})
        return forward(copying(*read, **labels), inputs, interpret=True).outputs["copy"]

    falling, rising = LAT[::-1] + 0.5, LAT + 0.5
    for found in copy(falling, "v"), copy(rising), copy(falling, dims=("y", "x")):
        assert_array_equal(found, PLACES[::-1])
    with pytest.raises(eb.InputError, match=r"`copy`.*name its axes"):
        copy(rising, "v")


def test_one_grid_reads_maps_of_one_place():
    def trace(lon):
        other = PLACES.rename(lon="longitude").assign_coords(longitude=lon)
        return eb.trace(copying("other"), {"k": PLACES, "other": other}, ranks=2)

    trace(LON + 360.5)
    for lon in LON + 40, LON * 3:
        with pytest.raises(eb.InputError, match="not those of `k` along `lon`"):
            trace(lon)


def test_a_slice_hides_no_axis():
    falling = PLACES.isel(lat=BACK)
    assert_array_equal(Dataset({"edge": falling.sel(lat=50), "k": falling})["k"], PLACES)


@pytest.mark.parametrize("labels", [["Pier", "Weir", "Quay"], [5.0, 10.0, 20.0]])
def test_a_coordinate_that_is_no_index_pairs_arrays_too(labels):
    first = xr.DataArray([1.0, 2.0, 3.0], {"label": ("n", labels)}, "n")
    assert_array_equal(Dataset({"a": first, "b": first[::-1]})["b"], first)
    with pytest.raises(eb.InputError, match="coordinate `label`"):
        Dataset({"a": first, "b": first[[0, 2, 1]]})


def test_an_array_keeps_its_direction_in_any_place_of_a_dict():
    falling = PLACES.isel(lat=BACK)
    inputs = Dataset({"first": PLACES, "k": falling})
    for setting in falling.values, falling, PLACES, "first", "k":
        assert_array_equal(spread("mask", setting, "k", inputs), PLACES)
    assert_array_equal(inputs.labelled("k", inputs["k"]), falling)
    both = as_dataset({name: inputs.labelled(name, inputs[name]) for name in ("k", "first")}, {})
    assert_array_equal(both["first"], falling)
    with pytest.raises(eb.InputError, match="no named axes"):
        Dataset({"first": PLACES, "k": falling, "plain": falling.values})


def test_a_named_setting_follows_the_coordinates_among_plain_inputs():
    inputs = Dataset({"k": PLACES.values, "lat": LAT})
    assert_array_equal(spread("mask", PLACES.isel(lat=BACK), "k", inputs), PLACES)


def test_times_out_of_order_are_refused():
    rain = xr.Dataset({"rain": ("time", [1.0, 10, 2])}, {"time": np.array([1, 10, 2], "M8[D]")})
    with pytest.raises(eb.InputError, match="sortby"):
        Dataset(rain)["rain"]
    assert_array_equal(Dataset(rain.isel(time=[0, 0, 2, 1]))["rain"], [1, 1, 2, 10])


def test_a_traced_model_compares_the_places_of_its_maps(forward):
    def product(comm, inputs):
        grid = eb.Grid(comm, PLACES.shape)
        eb.add_misfit(grid.read(inputs["a"]) * grid.read(inputs["b"]))

    program = eb.trace(product, {"a": PLACES, "b": RENAMED})
    far = RENAMED.assign_coords(latitude=LAT - 40)
    assert forward(program, {"a": far, "b": far}).misfit == pytest.approx((PLACES**2).sum())
    with pytest.raises(eb.InputError, match="one grid"):
        forward(program, {"a": PLACES, "b": far})


def test_a_datasets_data_vars_keep_their_coordinates():
    assert_array_equal(Dataset(xr.Dataset({"k": PLACES.isel(lat=BACK)}).data_vars)["k"], PLACES)


def test_an_array_with_no_coordinates_between_two_directions_is_refused():
    bare = xr.DataArray(PLACES.values, dims=PLACES.dims)
    with pytest.raises(eb.InputError, match="`bare` has no coordinates"):
        Dataset({"a": PLACES, "b": PLACES.isel(lat=BACK), "bare": bare})


def test_slices_in_a_dict_keep_their_own_dates(forward):
    eta = xr.DataArray(np.ones((2, 3, 4)), {"time": [5, 6]}, ("time", "y", "x"))
    inputs = {"end": eta[1], "start": eta[0], "plain": eta[0].drop_vars("time")}
    dataset = Dataset(inputs)
    for name, given in inputs.items():
        assert dataset.labelled(name, dataset[name]).coords.identical(given.coords)
    result = forward(lambda _, i: eb.record("out", i["start"][...]), inputs, interpret=True)
    assert "time" not in result.outputs["out"].coords


def test_two_axes_of_time_are_lined_up():
    coords = {"time": [0.0, 1, 2], "step": [0.0, 6], "lat": [50, 51.0], "lon": [1, 2.0]}
    wind = xr.DataArray(np.arange(24.0).reshape(3, 2, 2, 2), coords)
    dataset = Dataset(xr.Dataset({"wind": wind, "observed": xr.ones_like(wind.step) * wind}))
    assert dataset["wind"].tolist() == dataset["observed"].tolist() == wind.values.tolist()


@pytest.mark.parametrize("name", ["out.nc", "out.npz"])
def test_a_result_of_several_slices_is_saved(gradient, tmp_path, name):
    def model(_, inputs):
        eb.add_misfit(inputs["top"][...] * inputs["bed"][...])

    u = xr.DataArray(np.ones((2, 3, 4)), {"depth": [0, 50], "time": 7}, ("depth", "y", "x"))
    result = gradient(model, {"top": u[0], "bed": u[1]}, wrt=["top", "bed"], interpret=True)
    result.save(tmp_path / name)
    assert (result.gradient["top"].depth, result.gradient["bed"].depth) == (0, 50)
    assert {*result.to_dataset().coords} == {"time"}
