"""A model sees one layout, whatever a file calls its coordinates and however few sides it has."""

import json

import numpy as np
import pandas as pd
import pytest
import xarray as xr
from numpy.testing import assert_array_equal

import ebbtide as eb
from ebbtide.calibration.settings import spread
from ebbtide.files import Dataset
from ebbtide.gauges import command
from ebbtide.gauges.places import Chart
from ebbtide.models.coastal_inputs import Case, make_inputs
from ebbtide.tracing.looks import check_looks

BACK = slice(None, None, -1)
MAP = np.arange(12.0).reshape(3, 4)
SEA = xr.Dataset({"h": (("lat", "lon"), MAP)}, {"lat": [50.0, 51, 52], "lon": [1.0, 2, 3, 4]})
START = pd.Timestamp("2024-01-01")
NAMES = list("abcdefghijklmnop")


def store(path, names=NAMES, **options):
    xr.Dataset({name: ("cell", [1.0]) for name in names}).to_zarr(path, zarr_format=2, **options)
    return path


def test_a_zarr_store_always_lists_its_arrays_in_one_order(tmp_path):
    path = store(tmp_path / "a.zarr", NAMES[::-1], consolidated=False)
    for source in path, xr.open_zarr(path, consolidated=False):
        assert Dataset(source).names == NAMES
    assert Dataset(xr.open_zarr(path, consolidated=False)[["b", "a"]]).names == ["b", "a"]


def test_holes_that_a_valid_range_may_have_made_are_named():
    lat, lon = np.meshgrid([50.0, 51], np.arange(176.0, 183), indexing="ij")
    dims = "y", "x"
    coords = {"lat": (dims, lat), "lon": (dims, lon, {"valid_max": 180.0})}
    sea = xr.Dataset({"mask": (dims, 1 + 0 * lat)}, coords)
    sea["lon"][:, -2:] = 1e20
    with pytest.raises(eb.InputError, match="valid range"):
        eb.with_gauges(sea, pd.DataFrame({"lat": [51], "lon": 182, "time (s)": 60, "eta": 0.1}))


def test_a_program_takes_a_store_whatever_order_it_was_traced_in(tmp_path):
    program = eb.trace(lambda comm, inputs: len(inputs) and None, dict.fromkeys(NAMES[::-1], 1.0))
    for source in (path := store(tmp_path / "a.zarr", NAMES[1:] + NAMES[:1])), xr.open_zarr(path):
        check_looks(program._program.notes, Dataset(source))
    assert Dataset(xr.open_zarr(path)[NAMES[::-1]]).names == NAMES[::-1]
    with pytest.raises(eb.InputError, match="the inputs' names"):
        check_looks(program._program.notes, Dataset(store(tmp_path / "b.zarr", NAMES[1:])))


def test_gauges_keep_the_layout_of_a_file_in_a_store(tmp_path):
    both = {"z": (("tracer", "level"), MAP), "a": (("level", "tracer"), MAP.T)}
    SEA.rename(h="mask").assign(both).to_netcdf(tmp_path / "a.nc")
    table = pd.DataFrame({"lat": [51], "lon": 2, "time (s)": 60, "eta": 0.1})
    command.run(tmp_path / "a.nc", [table], tmp_path / "b.zarr", [], datum=None)
    assert_array_equal(Dataset(tmp_path / "b.zarr")["a"], MAP)


@pytest.mark.parametrize("more", [[], [[]]])
def test_labels_that_earlier_versions_noted_still_fit(more):
    noted = json.dumps([["n"], [2], {}, None, ["n"], [], *more])
    inputs = Dataset({"v": xr.DataArray([1.0, 2], dims="n")})
    check_looks({"looked at the coordinates of `v`": noted}, inputs)


@pytest.mark.parametrize("spacing", [200, 1000, 5000])
@pytest.mark.parametrize("attrs", [{}, {"units": "m"}, {"units": "degrees_east"}])
def test_metres_that_are_called_longitudes_do_not_wrap(spacing, attrs):
    basin = SEA.assign_coords(lon=("lon", spacing * np.arange(4.0), attrs))
    for stored in basin, basin.isel(lon=BACK):
        assert_array_equal(Dataset(stored)["h"], MAP)
        assert_array_equal(Dataset({"h": basin.h, "g": stored.h})["g"], MAP)


def test_longitudes_outside_their_valid_range_are_named():
    sea = SEA.assign_coords(lon=("lon", [179.0, 180, 181, 182], {"valid_max": 180.0}))
    with pytest.raises(eb.InputError, match=r"`lon` has .* outside its valid range"):
        Dataset(sea)["h"]


@pytest.mark.parametrize(
    ("dims", "name", "attrs", "is_declared"),
    [
        (("ny", "nx"), "y", {}, False),
        (("row", "col"), "northing", {}, True),
        (("a", "nx"), "far", {"axis": "Y"}, False),
        (("a", "nx"), "y", {}, True),
    ],
)
def test_a_side_rises_whatever_its_coordinate_is_called(dims, name, attrs, is_declared):
    sea = xr.Dataset({"h": (dims, MAP), name: (dims[0], [0.0, 10, 20], attrs)})
    stored = sea.set_coords([name] * is_declared).isel({dims[0]: BACK}).transpose(*dims[::-1])
    assert_array_equal(Dataset(stored)["h"], MAP)


def test_times_must_rise_whatever_their_axis_is_called():
    rows = pd.DataFrame({"time": pd.date_range(START, periods=3, freq="h"), "v": [1.0, 2, 3]})
    assert_array_equal(Dataset(rows.to_xarray())["v"], [1, 2, 3])
    for stored in rows[::-1], rows[::-1].reset_index(drop=True), rows.iloc[[1, 0, 2]]:
        with pytest.raises(eb.InputError, match=r"sortby\('time'\)"):
            Dataset(stored.to_xarray())["v"]


DAYS = pd.to_datetime(["2024-01-09", "2024-01-02", "2024-01-01"])


@pytest.mark.parametrize(
    "data",
    [
        xr.Dataset({"v": (("n", "k"), MAP), "x": ("n", [3.0, 2, 1])}),
        xr.Dataset({"v": (("i", "k"), MAP), "x": ("i", [3.0, 2, 1])}),
        xr.Dataset({"v": (("station", "k"), MAP)}, {"lat": ("station", [3.0, 2, 1])}),
        xr.Dataset({"v": (("n", "k"), MAP)}, {"x": ("n", [3.0, 2, 1]), "y": ("n", [3.0, 2, 1])}),
        xr.Dataset({"v": (("n", "k"), MAP)}, {"time": ("n", DAYS), "name": ("n", [*"abc"])}),
        xr.Dataset({"v": (("obs", "k"), MAP)}, {"time": ("obs", DAYS[[1, 0, 2]])}),
        xr.Dataset({"v": (("lat", "nv"), MAP)}, {"lat": [1.0, 2, 3]}),
    ],
)
def test_lists_matrices_and_bounds_are_taken_as_they_are(data):
    assert_array_equal(Dataset(data)["v"], MAP)


SECTION = xr.Dataset(
    {"v": (("depth", "lat"), MAP), "c": ("lat", MAP[0])}, {"lat": [50.0, 51, 52, 53]}
)


@pytest.mark.parametrize("name", "vc")
def test_a_section_or_a_channel_that_falls_is_refused(name):
    stored = SECTION.isel(lat=BACK)
    with pytest.raises(eb.InputError, match=r"`lat` falls.*sortby\('lat'\)"):
        Dataset(stored)[name]
    assert_array_equal(Dataset(stored.sortby("lat"))[name], SECTION[name])
    assert_array_equal(Dataset(stored.drop_vars("lat"))[name], stored[name])


def surface(comm, inputs):
    eb.add_misfit(inputs["v"][0])


def test_a_transposed_section_is_refused_if_its_model_may_mean_either_order(forward):
    assert forward(surface, SECTION, interpret=True).misfit == 6
    with pytest.raises(eb.InputError, match=r"`v` is stored as \('lat', 'depth'\)"):
        eb.trace(surface, SECTION.transpose())


@pytest.mark.parametrize(
    "first_column",
    [
        lambda i: i["v"].dims == ("lat", "depth") and i["v"][0],
        lambda i: (i["v"] * np.ones(3))[0],
        lambda i: (i["v"] + 0 * i["c"][:, None])[0],
        lambda i: (i["v"] + 0 * i["u"][1:])[0] * np.ones(3),
        lambda i: i["c"][0] + 12,
    ],
)
def test_a_model_that_shows_its_order_gets_a_section_as_it_is_stored(forward, first_column):
    stored = SECTION.transpose().assign(u=(("face", "depth"), np.ones((5, 3))))
    result = forward(lambda _, i: eb.add_misfit(first_column(i)), stored, interpret=True)
    assert result.misfit == 12


def test_a_program_keeps_to_the_order_of_its_square_section(forward):
    square = SECTION.isel(lat=slice(3))
    program = eb.trace(surface, square)
    assert forward(program, square + 1, interpret=True).misfit == 6
    with pytest.raises(eb.InputError, match="not traced with that order"):
        forward(program, square.transpose(), interpret=True)


@pytest.mark.filterwarnings("ignore:Duplicate dimension")
def test_a_covariance_has_one_axis_twice(gradient):
    square = MAP[:, :3]
    data = xr.Dataset({"c": (("lat", "lat"), square)}, {"lat": [1.0, 2, 3]})
    assert_array_equal(Dataset(data)["c"], square)

    def model(comm, inputs):
        eb.add_misfit(inputs["c"][...] ** 2 / 2)

    result = gradient(model, data, wrt="c", interpret=True)
    assert_array_equal(result.to_dataset()["gradient_c"], square)


def coast(**coords):
    made = make_inputs(Case(nx=12, ny=8, nz=1, steps=4, gauges=1))
    maps = {name: (("ny", "nx"), x) for name, x in made.items() if np.shape(x) == (8, 12)}
    places = {"y": ("ny", 1e3 * np.arange(8)), "x": ("nx", 1e3 * np.arange(12))}
    sea = xr.Dataset(maps, places | coords).assign(nz=1, dt=20.0, tide=("obs", made["tide"]))
    table = pd.DataFrame({"y": [4e3], "x": 2e3, "time": START + pd.Timedelta("40s"), "eta": 0.1})
    return eb.with_gauges(sea, table, start=START, within=1e5)


def seconds(every, origin="2024-01-01"):
    return {"time": ("obs", every * np.arange(4.0), {"units": f"seconds since {origin}"})}


@pytest.mark.parametrize(
    ("coords", "cause"),
    [
        ({"y": (("ny", "nx"), 1e3 * np.indices((8, 12))[0, ::-1])}, "`y` does not rise"),
        (seconds(3600), "not 20 s apart"),
        (seconds(20, "2024-06-01"), "`tide` begins at 2024-06-01"),
        (seconds(20, "2024-01-01 00:00 CET"), "in `CET`"),
        (seconds(20, "2024-01-01 00:00 UTC+1"), "begins at 2023-12-31 23:00"),
        (seconds(20, "2024-01-01 6"), "begins at 2024-01-01 06:00"),
    ],
)
def test_the_coastal_model_heeds_coordinates_of_any_name(coords, cause):
    with pytest.raises(eb.InputError, match=cause):
        eb.trace("coastal", coast(**coords))


def test_a_coastal_program_is_shaped_by_times_of_any_name():
    program = eb.trace("coastal", coast(**seconds(20, "2024-01-01 01:00 +01:00")))
    for other in seconds(60, "2024-01-01 01:00 +01:00"), seconds(20, "2024-01-02 01:00 +01:00"):
        with pytest.raises(eb.InputError, match="of `tide` shaped this program"):
            eb.trace(program, coast(**other))
    hourly = pd.Series(np.zeros(4), pd.date_range(START, periods=4, freq="h", tz="UTC"))
    with pytest.raises(eb.InputError, match="not 20 s apart"):
        eb.trace("coastal", {**coast().data_vars, "tide": hourly})


@pytest.mark.parametrize(("cells", "spacing"), [(4, 2), (5, 2), (8, 0.5)])
def test_a_mask_must_be_on_its_models_grid(cells, spacing):
    def model(comm, inputs):
        grid = eb.Grid(comm, inputs["level"].shape)
        eb.Readings(grid, inputs, dt=60, steps=1)
        eb.add_misfit(grid.read(inputs["level"]))

    def inputs(cells, spacing):
        side, other = np.arange(4.0), spacing * np.arange(cells, dtype=float)
        mask = xr.DataArray(np.ones((4, 4)), {"lat": side, "lon": side})
        level = xr.DataArray(np.ones((cells, cells)), {"latitude": other, "longitude": other})
        table = pd.DataFrame({"lat": [2], "lon": 2, "time (s)": 60, "eta": 0.1})
        return eb.with_gauges(xr.Dataset({"mask": mask, "level": level}), table)

    def masked(comm, inputs):
        eb.add_misfit(eb.Grid(comm, (4, 4), wet=inputs["mask"]).read(inputs["level"]))

    eb.trace(model, inputs(4, 1))
    for each in [model, masked] if cells == 4 else [model]:
        with pytest.raises(eb.InputError, match="`mask`"):
            eb.trace(each, inputs(cells, spacing))


@pytest.mark.parametrize(
    ("dims", "make"),
    [
        (("y",), lambda h: h.sum(1)),
        (("lat_v", "lon"), lambda h: h[1:] + h[:-1]),
        (("lat", "lon"), lambda h: h[1:] + h[:-1]),
        (("y", "x"), lambda h: h[::2, :2]),
    ],
)
def test_outputs_run_the_way_that_their_file_does(forward, dims, make):
    def model(comm, inputs):
        eb.axes_rise()
        eb.label_output("out", dims=dims)
        eb.record("out", make(inputs["h"][...]))

    for stored in SEA, SEA.isel(lat=BACK):
        assert_array_equal(
            forward(model, stored, interpret=True).outputs["out"], make(stored.h.values)
        )


def test_a_list_for_each_step_is_no_map(forward):
    def model(comm, inputs):
        eb.axes_rise()
        grid = eb.Grid(comm, (3, 4), wet=inputs["mask"])
        gauges = eb.Readings(grid, inputs, dt=60, steps=3).gauges

        def step(level, n):
            gauges.record("gauges", gauges.sample(level))
            eb.record("row", level[0])
            return level + 1

        eb.time_loop(step, eb.zeros(grid.tile_shape), steps=3)

    table = pd.DataFrame({"lat": 51, "lon": [1, 2, 3, 4], "time (s)": 60, "eta": 0.1})
    inputs = eb.with_gauges(SEA.assign(mask=SEA.h + 1).isel(lat=BACK), table)
    for output in forward(model, inputs, interpret=True).outputs.values():
        assert "lat" not in output.dims
        assert_array_equal(output[:, 0], [0, 1, 2])


BIAS = pd.Series([1.0, 2, 3], pd.Index(["Pier", "Quay", "Weir"], name="station"))


@pytest.mark.parametrize("other", [BIAS, BIAS.to_xarray(), BIAS.to_frame(), BIAS.to_frame().T])
@pytest.mark.parametrize("given", [BIAS.iloc[[1, 2, 0]], BIAS.rename({"Weir": "Dock"})])
def test_series_are_not_paired_against_their_labels(other, given):
    assert_array_equal(Dataset({"a": other, "b": BIAS})["b"], BIAS)
    with pytest.raises(eb.InputError, match="other labels"):
        Dataset({"a": other, "b": given})["b"]
    with pytest.raises(eb.InputError, match="other labels"):
        spread("bounds", given, "a", Dataset({"a": other}))


def test_series_of_other_things_or_times_may_be_as_long():
    hours, days = (pd.Series([1.0, 2, 3], pd.date_range(START, periods=3, freq=x)) for x in "hD")
    inputs = Dataset({"a": BIAS, "b": hours, "c": days, "d": pd.Series([1.0, 2, 3])})
    for name in "abcd":
        assert_array_equal(inputs[name], [1, 2, 3])
    with pytest.raises(eb.InputError, match="times of the input `b` fall"):
        Dataset({"b": hours[::-1]})["b"]


FALLS, SQUARE = [30.0, 20, 10], np.arange(9.0).reshape(3, 3)


@pytest.mark.parametrize("dims", [("x", "x2"), ("x", "species"), ("mode", "obs"), ("obs", "obs2")])
def test_what_is_no_map_stays_as_it_is_stored(dims):
    stored = xr.Dataset({"b": (dims, SQUARE)}, {"x": FALLS[::-1], "time": ("obs", DAYS)})
    assert_array_equal(Dataset(stored)["b"], SQUARE)


def test_things_and_networks_are_not_flipped():
    ends = ("edge", "two"), [[0, 1]], {"cf_role": "edge_node_connectivity"}
    for data in (
        xr.Dataset({"v": ("tracer", [1, 2, 3])}, {"x": FALLS}),
        xr.Dataset({"v": ("node", [1, 2, 3])}, {"x": ("node", FALLS)}),
        xr.Dataset({"v": ("node", [1, 2, 3]), "ends": ends}, {"x": ("node", FALLS, {"axis": "X"})}),
        {"v": BIAS, "w": BIAS.set_axis(pd.Index([*"abc"], name="station"))},
    ):
        assert_array_equal(Dataset(data)["v"], [1, 2, 3])


SOUTHWARDS = SEA.isel(lat=BACK)


@pytest.mark.parametrize("edges", ["bnds", "side"])
@pytest.mark.parametrize("ends", [slice(None), BACK])
def test_the_bounds_of_a_flipped_coordinate_rise_too(gradient, edges, ends):
    rising = np.c_[SEA.lat - 0.5, SEA.lat + 0.5]
    stored = SOUTHWARDS.assign(b=(("lat", edges), rising[BACK, ends]))
    stored["pair"] = ("lat", edges), [[9, 8], [8, 7], [7, 6]]
    assert_array_equal(Dataset(stored)["b"], rising)
    assert_array_equal(Dataset(stored)["pair"], stored["pair"][BACK])
    result = gradient(lambda _, i: eb.add_misfit(i["b"] ** 2 / 2), stored, wrt="b", interpret=True)
    assert_array_equal(result.gradient["b"], stored["b"])


@pytest.mark.parametrize(
    "other",
    [
        xr.DataArray(MAP),
        xr.DataArray(MAP[:, 0]),
        xr.DataArray(MAP, dims=("a", "b")),
        xr.DataArray(MAP[:, 0], {"along": SOUTHWARDS.lat.values}),
        xr.DataArray(np.eye(3), dims=("lat", "lat2")),
    ],
)
def test_axes_that_may_be_a_flipped_maps_under_other_names_are_refused(other):
    assert_array_equal(Dataset({"h": SEA.h.drop_vars("lat"), "w": other})["w"], other)
    with pytest.raises(eb.InputError, match="transposed or flipped"):
        Dataset({"h": SOUTHWARDS.h, "w": other})["w"]


@pytest.mark.parametrize(
    "other",
    [
        xr.DataArray(MAP, dims=("station", "k")),
        xr.DataArray(MAP[:2], dims=("a", "b")),
        xr.DataArray(MAP[:, 0], dims="a"),
        xr.DataArray(MAP, {"lat1": SEA.lat.values, "lon1": SEA.lon.values}),
        xr.DataArray(MAP[0]),
        xr.DataArray(2.0),
    ],
)
def test_other_axes_are_left_alone_beside_a_flipped_map(other):
    assert_array_equal(Dataset({"h": SOUTHWARDS.h, "w": other})["w"], other)


def test_a_list_of_maps_must_lie_as_the_model_sees_the_others():
    assert_array_equal(Dataset({"h": SEA.h, "w": [SEA.h, SEA.h]})["w"], [MAP, MAP])
    with pytest.raises(eb.InputError, match="the list `w`"):
        Dataset({"h": SEA.h, "w": [SEA.h, SOUTHWARDS.h]})["w"]


@pytest.mark.parametrize(
    "use", [lambda comm, i, w: i["h"] * w, lambda comm, i, w: eb.Grid(comm, (3, 4), wet=w)]
)
def test_a_data_array_in_a_model_must_lie_as_its_inputs_do(use):
    def trace(inputs, weight):
        def model(comm, inputs):
            eb.axes_rise()
            use(comm, inputs, weight + 1)

        eb.trace(model, inputs)

    trace(SEA, SEA.h)
    trace(SOUTHWARDS, SOUTHWARDS.h.sortby("lat"))
    trace({"h": SOUTHWARDS.h.values}, SOUTHWARDS.h)
    unplaced = SOUTHWARDS.h.drop_vars("lat"), SOUTHWARDS.h.variable
    for inputs, weight in (SEA, SOUTHWARDS.h), *((SOUTHWARDS, x) for x in unplaced):
        with pytest.raises(eb.TraceError, match="its axis `lat`"):
            trace(inputs, weight)
    with pytest.raises(eb.TraceError, match="its axis `lat`"):
        eb.trace(lambda _, inputs: eb.add_misfit(SEA.h.T), SEA)


@pytest.mark.parametrize("stored", [SEA, SOUTHWARDS, SOUTHWARDS.transpose()])
def test_an_objectives_cells_are_laid_out_as_they_are_stored(cluster, stored):
    def model(comm, inputs):
        eb.add_misfit(inputs["h"] ** 2 / 2)

    how = {"wrt": "h", "cluster": cluster, "interpret": True, "progress": False}
    with eb.value_and_gradient(model, stored, mask=stored.h > 2, **how) as objective:
        free, start = objective.free["h"], objective.start
        assert_array_equal(free, stored.h > 2)
        assert_array_equal(start, stored.h.values[free])
        assert_array_equal(objective(2 * start)[1], 2 * start)
        assert_array_equal(objective.fields(start)["h"], stored.h)


@pytest.mark.parametrize("order", [("depth", "lat", "lon"), ("lat", "lon", "depth")])
@pytest.mark.parametrize("steps", [2, 5])
def test_the_rows_of_a_time_loop_are_no_layers(forward, order, steps):
    def model(comm, inputs):
        eb.time_loop(lambda _, n: eb.record("top", inputs["h"][0] + n), None, steps)
        eb.record("all", inputs["h"])

    stored = SOUTHWARDS.expand_dims(depth=[1.0, 9]).transpose(*order)
    outputs = forward(model, stored, interpret=True).outputs
    assert (outputs["top"].dims, outputs["all"].dims) == (("dim_0", "lat", "lon"), order)
    xr.testing.assert_equal(outputs["top"][1], SOUTHWARDS.h + 1)


@pytest.mark.parametrize("way", [slice(None), BACK])
def test_a_gauge_is_in_the_cell_whose_bounds_hold_it(way):
    edges = {"lat": np.array([50, 50.2, 51.2, 55])[way], "lon": np.array([359, 359.2, 361, 361.2])}
    sea = xr.Dataset(
        {"mask": (("lat", "lon"), np.ones((3, 3)))}
        | {f"{k}_bnds": ((k, "nv"), np.c_[x[:-1], x[1:]]) for k, x in edges.items()},
        {k: (k, (x[:-1] + x[1:]) / 2, {"bounds": f"{k}_bnds"}) for k, x in edges.items()},
    )
    chart = Chart(Dataset(sea), "mask", geographic=True)
    placed = chart.place("abc", np.array([50.3, 51.3, 54.9]), np.array([-0.7, 0.9, 1.1]))
    assert (placed.rows.tolist(), placed.columns.tolist()) == ([1, 2, 2], [1, 1, 2])


def test_bounds_shape_a_program_unless_their_coordinate_has_left_them(forward):
    def model(comm, inputs):
        grid = eb.Grid(comm, (3, 4))
        eb.add_misfit(
            eb.Readings(grid, inputs, dt=60, steps=1).gauges.sample(grid.read(inputs["h"]))
        )

    def sea(edges, shift=0):
        lon = "lon", SEA.lon.values + shift, {"bounds": "ends"}
        ends = ("lon", "nv"), np.c_[edges[:-1], edges[1:]]
        table = pd.DataFrame({"lat": [50], "lon": 2.4, "time (s)": 60, "eta": 0.1})
        return eb.with_gauges(SEA.assign(mask=SEA.h + 1, ends=ends).assign_coords(lon=lon), table)

    even, uneven = np.arange(5) + 0.5, [0.5, 1.5, 2.2, 3.5, 4.5]
    cases = sea(even), sea(uneven), sea(even, shift=1)
    assert [forward(model, each, interpret=True).misfit for each in cases] == [1, 2, 0]
    with pytest.raises(eb.Error, match="`ends`"):
        forward(eb.trace(model, cases[0]), cases[1], interpret=True)


@pytest.mark.xfail(strict=True, raises=eb.InputError, reason="it runs with either order")
def test_a_model_to_which_a_sections_order_is_no_matter_is_not_refused():
    eb.trace(lambda comm, inputs: eb.add_misfit(inputs["v"] ** 2), SECTION.transpose())


@pytest.mark.xfail(strict=True, raises=eb.InputError, reason="it may mean the first column")
def test_the_surface_of_a_transposed_section_is_found(forward):
    assert forward(surface, SECTION.transpose(), interpret=True).misfit == 6


def test_a_program_with_gauges_takes_its_inputs_from_a_netcdf_copy(forward, tmp_path):
    def model(comm, inputs):
        grid = eb.Grid(comm, (3, 4))
        readings = eb.Readings(grid, inputs, dt=60, steps=1)
        eb.add_misfit(readings.gauges.sample(grid.read(inputs["h"])))

    table = pd.DataFrame({"lat": [51], "lon": 2, "time (s)": 60, "eta": 0.1})
    inputs = eb.with_gauges(SEA.assign(mask=SEA.h + 1), table)
    program = eb.trace(model, inputs)
    eb.trace(program, {name: inputs[name] for name in inputs.variables})
    inputs.to_netcdf(tmp_path / "copy.nc")
    assert forward(program, tmp_path / "copy.nc", interpret=True).misfit == 5
    with pytest.raises(eb.InputError, match="the inputs' names"):
        eb.trace(program, inputs.assign(observed_salt=inputs.observed_eta))


def test_a_program_takes_its_dates_from_a_netcdf_copy(tmp_path):
    inputs = coast(time=("obs", pd.date_range(START, periods=4, freq="20s")))
    inputs.to_netcdf(tmp_path / "copy.nc")
    eb.trace(eb.trace("coastal", inputs), tmp_path / "copy.nc")
