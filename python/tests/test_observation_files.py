"""Observations are read as their files and tables state."""

import numpy as np
import pandas
import pytest
import xarray

import ebbtide as eb

SEA = {"mask": np.ones((19, 36)), "lat": np.arange(-90.0, 91, 10), "lon": np.arange(0.0, 360, 10)}
DOWN, SALT = np.array([5.0, 15, 25]), [30.0, 33, 36]


def cast(**changes):
    variables = {"time": [5400] * 3, "lat": [30.0] * 3, "lon": [-70.0] * 3, "salt": SALT} | changes
    return xarray.Dataset(
        {
            name: ("n", *x) if isinstance(x, tuple) else ("n", x)
            for name, x in variables.items()
            if x is not None
        }
    )


def table(**changes):
    return cast(**changes).to_dataframe().reset_index(drop=True)


def read(points, part, sea=SEA, **options):
    inputs = eb.with_observations(sea, "set", points, start="2024-03-01", **options)
    found = np.ravel(inputs.get(f"set_{part}", []))
    return found[np.isfinite(found)].tolist()


@pytest.mark.parametrize(
    "points",
    [
        cast(z=(DOWN, {"positive": "down"})),
        cast(altitude=(-DOWN, {"axis": "Z", "positive": "up", "units": "m"})),
        cast(z=(DOWN, {"axis": "Z"}), depth=([40] * 3, {"standard_name": "sea_floor_depth"})),
        table(**{"Depth (cm)": 100 * DOWN, "Pressure [dbar]": 1.01 * DOWN}),
        cast(altitude=(-DOWN, {"standard_name": "altitude", "positive": "up", "units": "m"})),
        cast(zpos=(-DOWN, {"standard_name": "height", "positive": "up", "units": "m"})),
        cast(depth=DOWN, alt=([9] * 3, {"standard_name": "height_above_sea_floor", "units": "m"})),
        table(DEPTH_M=DOWN, bottom_depth=[40] * 3),
    ],
)
def test_depths_are_found_under_any_name(points):
    assert read(points, "depth") == pytest.approx(DOWN)


def test_a_coordinate_in_any_unit_of_pressure_is_vertical():
    with pytest.raises(eb.InputError, match="`plev` is in `kpa`"):
        read(cast(plev=(10 * DOWN, {"units": "kPa"})).set_coords("plev"), "depth")


@pytest.mark.parametrize(
    ("name", "attrs"),
    [
        ("ssh", {"units": "m", "positive": "up"}),
        ("adt", {"units": "m", "positive": "up", "standard_name": "sea_surface_height"}),
        ("flux", {"units": "W m-2", "positive": "down"}),
        ("pressure", {"units": "hPa"}),
    ],
)
def test_a_quantity_may_have_the_marks_of_a_vertical(name, attrs):
    assert read(cast(**{name: (DOWN, attrs)}), f"observed_{name}") == [*DOWN]


def test_a_surface_has_no_depth():
    points = cast(ssh=([0.1] * 3, {"units": "m", "positive": "up"})).expand_dims(zlev=[0.0])
    points["zlev"].attrs = {"axis": "Z", "units": "m"}
    assert (read(points, "depth"), read(points, "observed_ssh")) == ([], [0.1] * 3)


@pytest.mark.parametrize(
    ("points", "option", "part", "wanted"),
    [
        (table(z=DOWN), {"depth": "z"}, "depth", DOWN),
        (cast(up=(-DOWN, {"positive": "up", "units": "m"})), {"depth": "up"}, "depth", DOWN),
        (cast(Druck=(DOWN, {"units": "dbar"})), {"depth": False}, "observed_Druck", DOWN),
        (
            cast(h=(DOWN, {"standard_name": "depth_below_geoid", "units": "m"})),
            {"depth": "h"},
            "depth",
            DOWN,
        ),
        (
            cast(z=(DOWN, {"axis": "Z", "long_name": "Depth, by bathymetry"})),
            {"depth": "z"},
            "depth",
            DOWN,
        ),
        (table(pressure=DOWN), {"depth": False}, "observed_pressure", DOWN),
        (table(DEPTH=[40] * 3, CTDPRS=DOWN), {"depth": "DEPTH"}, "depth", [40] * 3),
        (cast().assign(time=1, lat=1, lon=1), {"depth": False}, "observed_salt", SALT),
        (table(SALT_FLAG_W=[2, 4, 2]), {"good": 2}, "observed_salt", [30, 36]),
        (table(flag=["", "X", ""]), {"good": {"flag": []}}, "observed_salt", [30, 36]),
        (cast(bits=([0, 2, 0], {"flag_masks": [1, 2]})), {"good": 0}, "observed_salt", [30, 36]),
        (table(salt=np.float32([30, 99.99, 36])), {"missing": 99.99}, "observed_salt", [30, 36]),
        (table(salt=[30, -9, 36]), {"missing": []}, "observed_salt", [30, -9, 36]),
    ],
)
def test_what_is_unclear_needs_its_option(points, option, part, wanted):
    with pytest.raises(eb.InputError, match=f"give `{min(option)}`"):
        read(points, part)
    assert read(points, part, **option) == pytest.approx(wanted)


def test_flags_leave_out_what_they_are_about():
    flags = [1, 4, 1], {"flag_values": [1, 4], "flag_meanings": "good_data bad_data"}
    points = cast(salt=(SALT, {"ancillary_variables": "tested"}), tested=flags, heat=DOWN)
    assert (read(points, "observed_salt"), read(points, "observed_heat")) == ([30, 36], [*DOWN])
    assert read(cast(lat_qc=flags), "observed_salt") == [30, 36]
    assert read(table(Quality=["good", "bad", "OK"]), "observed_salt") == [30, 36]
    ice = [0.5, 251, 1], {"flag_values": [251], "standard_name": "sea_ice_area_fraction"}
    assert read(cast(ice=ice), "observed_ice") == [0.5, 1]


def test_a_float_is_read_as_its_archive_stores_it(tmp_path):
    each, dims = "N_PROF", ("N_PROF", "N_LEVELS")
    days, pressure = {"units": "days since 2024-03-01 00:00:00 UTC"}, {"units": "decibar"}
    pressure["standard_name"] = "sea_water_pressure"
    variables = {
        "JULD": (each, [0.25, 0.5], days | {"standard_name": "time"}),
        "JULD_LOCATION": (each, [0.3, 0.6], days),
        "LATITUDE": (each, [30.0, np.nan]),
        "LONGITUDE": (each, [-70.0, np.nan]),
        "POSITION_QC": (each, np.array([b"1", b"9"])),
        "CYCLE_NUMBER": (each, [1, 99]),
        "PRES": (dims, [[10000.0, 9000]] * 2, pressure | {"axis": "Z"}),
        "PRES_ADJUSTED": (dims, [[10001.0, 9001]] * 2, pressure),
        "PSAL": (dims, [[35.0, 3], [34, 34]]),
        "PSAL_QC": (dims, np.array([[b"1", b"4"], [b"1", b" "]])),
        "PROFILE_PSAL_QC": (each, np.array([b"C", b"A"])),
        "HISTORY_START_PRES": (("N_HISTORY", each), np.ones((3, 2)), {"units": "decibar"}),
        "crs": 0,
    }
    xarray.Dataset(variables).to_netcdf(path := tmp_path / "float.nc")
    time, depth, salt = (read(path, x, good=[1, 2]) for x in ("time", "depth", "observed_PSAL"))
    assert (time, salt) == ([21600, 21600], [35])
    # The depth is the check value that UNESCO gives with its formula.
    assert depth[0] == pytest.approx(9712.653, abs=1e-3)


@pytest.mark.parametrize("mark", [-999, -9999.9, 1e35])
def test_a_mark_is_no_value(mark):
    assert read(table(salt=[30, mark, 36]), "observed_salt") == [30, 36]
    assert read(table(salt=[90, mark, 99]), "observed_salt") == [90, 99]
    with pytest.raises(eb.InputError, match="no depth"):
        read(table(depth=[5, mark, 25]), "depth")
    assert read(table(lon=[5, mark, 25]), "observed_salt", drop_outside=True) == [30, 36]


LOCAL = pandas.DatetimeIndex(["2024-03-01 02:30"] * 3).tz_localize("Europe/Oslo")
PLAIN = {"lat": 30.0, "lon": -70.0, "salt": SALT}


@pytest.mark.parametrize(
    "points",
    [
        cast(time=[0, 60, 120], sst_dtime=([90, 89, 88], {"units": "minutes"})),
        cast(lat=(np.radians([30] * 3), {"units": "radians"})),
        cast(lon=([70] * 3, {"units": "degrees_west"}), lat=([30] * 3, {"units": "degrees"})),
        cast(lat=([30] * 3, {"units": "degrees N/S"})),
        cast(lat=([30] * 3, {"units": "degrees north-south"})),
        cast(lat=([30] * 3, {"units": "degs"})),
        cast(lon=([70] * 3, {"units": "decimal degrees, west"})),
        cast(lon=([70] * 3, {"units": "deg-W"})),
        table(lon=None, **{"Lon (\N{DEGREE SIGN}W)": [70] * 3}),
        table(lon=None, **{"Lon (\N{MASCULINE ORDINAL INDICATOR}W)": [70] * 3}),
        table(time=None, **{"Time (h)": [1.5] * 3}),
        table(time=None, **{"Time (UTC+1)": ["2024-03-01 02:30"] * 3}),
        table(time=None, **{"Time (UTC+1)": LOCAL.tz_localize(None)}),
        table(time=["2024-03-01T01:30:00Z"] * 3),
        PLAIN | {"time": LOCAL},
        PLAIN | {"time": [*LOCAL.to_pydatetime()]},
    ],
)
def test_times_and_angles_are_those_stated(points):
    found = [read(points, part) for part in ("time", "row", "column")]
    np.testing.assert_allclose(np.transpose(found), [[5400, 12, 29]] * 3)


@pytest.mark.parametrize("other", [{"date": 20240301}, {"time_offset": 60}, {"zone": "CET"}])
def test_a_part_of_the_time_is_not_passed_over(other):
    with pytest.raises(eb.InputError, match=f"`{min(other)}` may"):
        read(table().assign(**other), "time")


@pytest.mark.parametrize("name", ["SALT_SIGMA", "Salt Sigma", "salt_standard_error", "spread"])
def test_standard_errors_are_found_under_any_spelling(name):
    errors = DOWN, {"standard_name": "sea_water_salinity standard_error"}
    points = cast(salt=(SALT, {"ancillary_variables": "spread"}), **{name: errors})
    assert read(points, "sigma_salt") == [*DOWN]


def test_a_point_is_in_the_cell_whose_bounds_hold_it():
    ends = [[49.5, 50.5], [50.5, 51.5], [51.5, 56.5]]
    maps = {"mask": (("lat", "lon"), [[1, 1], [0, 0], [1, 1]]), "ends": (("lat", "nv"), ends)}
    sea = xarray.Dataset(
        maps, {"lat": ("lat", [50, 51, 54], {"bounds": "ends"}), "lon": [-70, -69]}
    )
    assert read(cast(lat=[50, 51.4, 52]), "observed_salt", sea, drop_outside=True) == [30, 36]


@pytest.mark.parametrize(("name", "way"), [("image", 1), ("image", -1), ("eta", -1)])
def test_points_are_no_map(forward, name, way):
    def model(comm, inputs):
        grid = eb.Grid(comm, (8, 8))
        level = grid.read(inputs["mask"])
        image = eb.Observations(grid, inputs, name, dt=60, steps=1)
        image.when_due(
            0, lambda at: eb.add_misfit(at.residuals("h", at.interpolate(level), sigma=1))
        )
        grid.record("last", level)

    coords = {"lat": np.arange(8.0)[::way], "lon": np.arange(8.0)}
    sea = xarray.Dataset({"mask": (("lat", "lon"), np.ones((8, 8)))}, coords)
    points = dict.fromkeys(["time", "lat", "lon", "h"], np.linspace(0.1, 7, 60))
    result = forward(model, eb.with_observations(sea, name, points), interpret=True)
    assert result.outputs["last"].dims == ("lat", "lon")


WORDS, LEGEND = ["good", "bad", "good"], {"flag_values": [1, 9], "flag_meanings": "good bad"}
GRADES = [1, 9, 1], LEGEND
PACKED = {"units": "psu", "scale_factor": 0.5, "flag_meanings": "land"}


@pytest.mark.parametrize(
    "points",
    [
        cast(cast=[1, 2, 3], cast_qc=GRADES),
        cast(station=[*"abc"], station_flag=WORDS),
        cast(n_qc=GRADES).assign_coords(n=[1, 2, 3]),
        cast(PSAL=SALT, PSAL_QC=([1] * 3, LEGEND), PSAL_ADJUSTED_QC=GRADES),
        cast(salt_qc=GRADES, density=(SALT, {"ancillary_variables": "salt_qc"})),
        cast(salt_qc=([1, 9, 1], LEGEND | {"valid_range": [1, 4]})),
        cast().assign(salt_qc=(("n", "test"), [[1, 1], [1, 9], [1, 1]], LEGEND)),
        cast(salt=(np.uint8([60, 254, 72]), PACKED | {"flag_values": np.uint8(254)})),
        cast(salt=(np.int8([60, -2, 72]), PACKED | {"flag_values": -2, "_Unsigned": "true"})),
        cast(salt=[30, -1e10, 36]),
    ],
)
def test_a_bad_value_is_left_out_by_every_route(tmp_path, points):
    points.to_netcdf(path := tmp_path / "casts.nc")
    for source in path, eb.open(path), xarray.load_dataset(path):
        assert read(source, "observed_salt") == [30, 36]


@pytest.mark.parametrize("name", ["Salt (psu)_qc", "Salt (psu) flag", "Salt (QC)", "Salt, quality"])
def test_a_flag_may_follow_a_unit(name):
    points = table(salt=None, heat=DOWN, **{"Salt (psu)": SALT, name: WORDS})
    assert read(points, "observed_Salt (psu)") == [30, 36]
    assert read(points, "observed_heat") == [*DOWN]


@pytest.mark.parametrize(
    ("name", "errors"), [("ssh_cm", "ssh_sigma_cm"), ("Heat (K)", "Heat (K)_uncertainty")]
)
def test_so_may_a_standard_error(name, errors):
    assert read(table(**{name: SALT, errors: DOWN}), f"sigma_{name}") == [*DOWN]


@pytest.mark.parametrize("own", [WORDS, ([0, 1, 0], LEGEND | {"flag_values": [0, 1]})])
def test_good_for_one_flag_overrules_no_other(own):
    points = cast(salt_qc=own, position_qc=[1, 1, 1])
    with pytest.raises(eb.InputError, match="as a dict"):
        read(points, "observed_salt", good=[1])
    assert read(points, "observed_salt", good={"position_qc": [1]}) == [30, 36]


@pytest.mark.parametrize("offset", ["", " -05:00", " UTC-5"])
def test_counted_times_have_their_zone_once(tmp_path, offset):
    stated = {"units": f"hours since 2024-03-01 00:00{offset}", "time_zone": "UTC-5"}
    cast(time=([1.0] * 3, stated)).to_netcdf(path := tmp_path / "casts.nc")
    assert read(path, "time") == read(eb.open(path), "time") == [6 * 3600] * 3


def test_hours_beside_dates_are_not_passed_over():
    with pytest.raises(eb.InputError, match="`hour` may hold a part"):
        read(table(time=["2024-03-01"] * 3, hour=[1, 2, 3]), "time")
    whole = table(time=["2024-03-01 01:30"] * 3, hour=[1] * 3, minute=[30] * 3)
    assert read(whole, "time") == [5400] * 3


def test_a_mark_may_be_for_one_variable():
    points = table(salt=[30, 33, 999], depth=[998, 999, 1000])
    with pytest.raises(eb.InputError, match="as a dict"):
        read(points, "depth", missing=999)
    assert read(points, "depth", missing={"salt": 999}) == [998, 999]


def test_points_below_the_floor_can_be_left_out():
    sea, points = SEA | {"bed": 20 * SEA["mask"]}, table(depth=DOWN)
    with pytest.raises(eb.InputError, match=r"1 of the 3 .* below its floor"):
        read(points, "depth", sea, floor="bed")
    assert read(points, "depth", sea, floor="bed", drop_outside=True) == [5, 15]


@pytest.mark.parametrize(
    ("units", "first", "zone", "hour"),
    [
        ("hours since 1970-01-01", 474792 + 700, "America/New_York", 700),
        ("hours since 2024-03-01", 600, "Europe/Berlin", 599),
    ],
)
def test_only_the_origin_of_counts_has_a_zone(tmp_path, units, first, zone, hour):
    counts = first + np.array([0.0, 20, 40])
    cast(time=(counts, {"units": units, "timezone": zone})).to_netcdf(path := tmp_path / "casts.nc")
    for source in path, eb.open(path), xarray.load_dataset(path):
        assert read(source, "time") == [*3600 * (counts - first + hour)]


@pytest.mark.parametrize(
    ("name", "errors"),
    [
        ("Heat (K)", "Heat (uncertainty, %)"),
        ("Heat (K)", "Heat (K)_sigma (%)"),
        ("Heat", "Heat (relative uncertainty)"),
        ("Heat", "Heat (2 sigma)"),
        ("ssh", "ssh_sigma_cm"),
    ],
)
def test_an_error_in_another_measure_is_no_standard_error(name, errors):
    with pytest.raises(eb.InputError, match="different units"):
        read(table(**{name: SALT, errors: DOWN}), f"sigma_{name}")


def test_a_test_of_one_quantity_drops_no_other():
    heat = "Heat (K, quality controlled)"
    points = table(salt_spike_qc=WORDS, **{heat: DOWN})
    assert read(points, "observed_salt") == [30, 36]
    assert read(points, f"observed_{heat}") == [*DOWN]


def test_counts_across_a_change_of_the_clocks_are_ambiguous():
    stated = {"units": "hours since 2024-03-01", "timezone": "Europe/Berlin"}
    with pytest.raises(eb.InputError, match="change during its counts"):
        read(cast(time=([700.0, 720, 740], stated)), "time")


def test_a_standard_error_may_have_no_axis_of_its_own():
    with pytest.raises(eb.InputError, match="salt_sigma"):
        read(cast().assign(salt_sigma=(("n", "kind"), np.ones((3, 2)))), "observed_salt")


def test_errors_may_be_a_multiple_of_the_standard_one():
    def points(multiplier):
        return cast(salt_sigma=([0.2, 0.4, 1], {"standard_error_multiplier": multiplier}))

    assert read(points(2), "sigma_salt") == [0.1, 0.2, 0.5]
    for multiplier in 0, "two", np.inf:
        with pytest.raises(eb.InputError, match="`standard_error_multiplier`"):
            read(points(multiplier), "sigma_salt")


def sea_with(attrs):
    coords = {"lat": SEA["lat"], "lon": ("lon", SEA["lon"], attrs)}
    return xarray.Dataset({"mask": (("lat", "lon"), SEA["mask"])}, coords)


@pytest.mark.parametrize(
    "attrs",
    [
        {"units": "degrees_west"},
        {"units": "degrees (positive west)"},
        {"units": "degrees", "positive": "west"},
        {"long_name": "Longitude, positive westward"},
        {"long_name": "West longitude"},
        {"long_name": "Longitude (degrees W)"},
        {"comment": "West is positive"},
    ],
)
def test_longitudes_that_count_west(attrs):
    settled = attrs if "units" in attrs else attrs | {"units": "degrees_west"}
    assert read(cast(lon=([70.0] * 3, settled)), "column") == read(cast(), "column")
    if attrs != settled:
        with pytest.raises(eb.InputError, match="`degrees_west`"):
            read(cast(lon=([70.0] * 3, attrs)), "column")
    for points, sea in (cast(lon=([-70.0] * 3, attrs)), SEA), (cast(), sea_with(attrs)):
        with pytest.raises(eb.InputError, match="`degrees_east`"):
            read(points, "column", sea)
    with pytest.raises(eb.InputError, match="`degrees_east`"):
        eb.with_gauges(sea_with(attrs), table()[:1].rename(columns={"time": "time (s)"}))


@pytest.mark.parametrize(
    "attrs",
    [
        {"units": "degrees, negative west"},
        {"units": "degree_east", "description": "LONGITUDE, WEST IS NEGATIVE"},
        {"comment": "east positive west negative"},
        {"comment": "degrees east (negative west)"},
        {"comment": "west negative east positive"},
        {"long_name": "longitude of the west face"},
        {"long_name": "longitudes"},
        {"long_name": "Longitude (-W)"},
        {"units": "deg east negative west"},
        {"units": "degs"},
    ],
)
def test_longitudes_that_only_speak_of_the_west(attrs):
    found = read(cast(lon=([290.0] * 3, attrs)), "column", sea_with(attrs))
    assert found == read(cast(), "column")


def test_a_position_may_not_count_both_ways():
    with pytest.raises(eb.InputError, match="`positive`"):
        read(cast(lat=([30.0] * 3, {"units": "degrees_north", "positive": "south"})), "row")


@pytest.mark.parametrize(
    ("name", "attrs"),
    [("height", {}), ("z", {"standard_name": "altitude"}), ("lev", {"long_name": "Elevation"})],
)
def test_heights_are_no_depths(name, attrs):
    attrs = attrs | {"axis": "Z", "units": "m"}
    for heights in DOWN, -DOWN:
        with pytest.raises(eb.InputError, match="`positive`"):
            read(cast(**{name: (heights, attrs)}), "depth")
    for stated in (-DOWN, attrs | {"positive": "up"}), (DOWN, attrs | {"positive": "down"}):
        assert read(cast(**{name: stated}), "depth") == DOWN.tolist()


@pytest.mark.parametrize("name", ["z", "depth"])
def test_nor_is_a_distance_above_the_bed(name):
    with pytest.raises(eb.InputError, match="from the sea floor"):
        read(cast(**{name: (DOWN, {"axis": "Z", "long_name": "Distance above the bed"})}), "depth")


@pytest.mark.parametrize("text", ["Depth from bottom pressure", "Bins above bottom-mounted ADCP"])
def test_a_depth_may_speak_of_the_bottom(text):
    assert read(cast(depth=(DOWN, {"long_name": text})), "depth") == DOWN.tolist()


@pytest.mark.parametrize(
    "stated",
    [
        {"lon": ([70.0] * 3, {"units": "degrees", "positive": "westward"})},
        {"lon": ([70.0] * 3, {"units": "degrees (W) "})},
        {"lon": ([70.0] * 3, {"units": "\N{MASCULINE ORDINAL INDICATOR}W"})},
        {"lon": ([70.0] * 3, {"units": "degrees west of Greenwich"})},
        {"lon": (np.radians([70] * 3), {"units": "radians", "positive": "west"})},
        {"lon": (np.radians([290] * 3), {"units": "radians_east"})},
        {"lon": ([-70.0] * 3, {"units": "degrees, minus for west"})},
        {"lon": ([-70.0] * 3, {"long_name": "Longitude (W)"})},
        {"lat": ([30.0] * 3, {"units": "degrees <0 south"})},
        {"lat": ([30.0] * 3, {"units": "degree(s)", "long_name": "Ship's latitude"})},
        {"lat": ([30.0] * 3, {"units": "degreesN", "comment": "South of Bermuda"})},
        {"lat": ([30.0] * 3, {"comment": "Sampled every 10 s"})},
        {"lat": ([30.0] * 3, {"units": "degrees, - is south"})},
        {"lat": ([30.0] * 3, {"units": "deg, S-"})},
        {"lat": ([30.0] * 3, {"units": "degr\N{LATIN SMALL LETTER E WITH ACUTE}s"})},
        {"lon": ([-70.0] * 3, {"units": "degrees_east (-180:180)"})},
        {"lon": ([70.0] * 3, {"units": "DecimalDegreesWest"})},
        {"lon": ([70.0] * 3, {"units": "WGS84 degrees W"})},
        {"lon": ([290.0] * 3, {"units": "grados"})},
    ],
)
def test_a_direction_in_any_spelling(stated):
    for part in "row", "column":
        assert read(cast(**stated), part) == pytest.approx(read(cast(), part), nan_ok=True)


@pytest.mark.parametrize(
    "stated",
    [
        {"lon": ([70.0] * 3, {"long_name": "Longitude (W)"})},
        {"lon": ([70.0] * 3, {"units": "degrees", "comment": "Counted westward"})},
        {"lon": ([70.0] * 3, {"units": "degrees, east negative, west positive"})},
        {"lon": ([290.0] * 3, {"units": "geodetic degrees west"})},
        {"lat": ([30.0] * 3, {"long_name": "Latitude [S]"})},
        {"lon": ([70.0] * 3, {"units": "degrees, - west"})},
        {"z": ([5.0] * 3, {"axis": "Z", "units": "m", "long_name": "metres off bottom"})},
        {"z": ([5.0] * 3, {"axis": "Z", "units": "m", "comment": "The seabed is at 0"})},
        {"depth": ([5.0] * 3, {"long_name": "metres off bottom"})},
    ],
)
def test_a_direction_in_other_words_is_not_passed_over(stated):
    with pytest.raises(eb.InputError, match=r"`degrees_east`|`positive`"):
        read(cast(**stated), "column")


def test_a_depth_that_says_so_may_be_near_the_floor():
    near = {"axis": "Z", "units": "m", "comment": "The sensor was 1 m off the bottom"}
    for stated in {"depth": (DOWN, near)}, {"z": (DOWN, near | {"positive": "down"})}:
        assert read(cast(**stated), "depth") == DOWN.tolist()


@pytest.mark.parametrize(
    "stated",
    [
        {"lon": ([70.0] * 3, {"units": "grados oeste"})},
        {"lon": ([70.0] * 3, {"units": "\N{DEGREE SIGN}O"})},
        {"lon": ([70.0] * 3, {"units": "degrees_east", "positive": "ouest"})},
        {"lon": None, "Lon (oeste)": [70.0] * 3},
        {"lat": ([30.0] * 3, {"units": "Grad S\N{LATIN SMALL LETTER U WITH DIAERESIS}d"})},
        {"z": (DOWN, {"axis": "Z", "units": "m", "positive": "oben"})},
        {"depth": (DOWN, {"positive": "upward"})},
    ],
)
def test_an_attribute_that_gives_the_direction_must_be_understood(stated):
    with pytest.raises(eb.InputError, match=r"`units`|`positive`"):
        read(cast(**stated), "column")


def test_so_must_that_of_a_map():
    with pytest.raises(eb.InputError, match="`units` of `lon`"):
        read(cast(), "column", sea_with({"units": "grados oeste"}))


@pytest.mark.xfail(strict=True, raises=eb.InputError, reason="the words may mean a direction")
@pytest.mark.parametrize(
    "stated",
    [
        {"lat": ([30.0] * 3, {"units": "degrees", "long_name": "Latitude, South China Sea"})},
        {"depth": (DOWN, {"long_name": "Sensor depth (1 m off the bottom)"})},
    ],
)
def test_a_place_may_have_other_words_beside_a_direction(stated):
    plain = {"depth": DOWN}
    for part in "row", "column", "depth":
        assert read(cast(**plain | stated), part) == pytest.approx(read(cast(**plain), part))


@pytest.mark.parametrize("time", ["01/03/2024 06:30", "2024-03-01 06:30 CST"])
def test_an_unclear_date_names_a_remedy_that_observations_have(time):
    with pytest.raises(eb.InputError, match=r": convert it with `pandas.to_datetime`"):
        read(table(time=[time] * 3), "time")


@pytest.mark.parametrize("name", ["salt_flg", "QV:SEADATANET", "QV:ODV:salt"])
def test_flags_under_the_names_of_archives(name):
    points = table(**{name: [1, 4, 1]})
    assert read(points, "observed_salt", good=[1]) == [30, 36]
    with pytest.raises(eb.InputError, match="give `good`"):
        read(points, "observed_salt")
    levels = pandas.DataFrame({"time (s)": [0, 60, 120], "salt": SALT, name: [1, 4, 1]})
    assert eb.read_gauges(levels, good=[1]).salt.tolist() == [30, 36]


def test_a_flag_that_goes_by_its_place_is_not_taken_for_every_quantity():
    with pytest.raises(eb.InputError, match="`NAME_qc`"):
        read(table(**{"QV:WOCE": [2, 4, 2], "heat": DOWN}), "observed_heat", good=[2])


@pytest.mark.parametrize("more", [{"heat": DOWN, "QV:ODV": [1, 4, 1]}, {"Qv_m3s": DOWN}])
def test_nor_does_a_gauge_take_another_columns_flag(more):
    levels = pandas.DataFrame({"time (s)": [0, 60, 120], "salt": SALT} | more)
    assert eb.read_gauges(levels, good=[1]).salt.tolist() == SALT


@pytest.mark.parametrize(
    ("name", "heat"), [("saltf", DOWN), ("salt_qv", DOWN), ("Kennung", DOWN[::2])]
)
def test_good_declares_a_flag_of_any_name(name, heat):
    points, good = table(heat=DOWN, **{name: [1, 4, 1]}), {name: [1]}
    assert read(points, "observed_salt", good=good) == [30, 36]
    assert read(points, "observed_heat", good=good) == [*heat]
    assert read(points, f"observed_{name}", good=good) == []
    levels = pandas.DataFrame({"time (s)": [0, 60, 120], "eta": DOWN / 10, "salt": SALT})
    found = eb.read_gauges(levels.assign(**{name: [1, 4, 1]}), good=good)
    assert ([*found.salt.dropna()], [*found.eta]) == ([30, 36], [*heat / 10])
    for attempt in (
        lambda: read(table(), "time", good=good),
        lambda: eb.read_gauges(levels, good=good),
    ):
        with pytest.raises(eb.InputError, match="`good` is given for"):
            attempt()


def test_a_declared_flag_must_show_what_it_is_about():
    with pytest.raises(eb.InputError, match="unclear what `saltcode` is about"):
        read(table(heat=DOWN, saltcode=[1, 4, 1]), "observed_heat", good={"saltcode": 1})


def test_a_flag_of_unknown_name_may_show_itself_in_other_ways(tmp_path):
    assert read(table(saltf=["", "bad", "ok"]), "observed_salt") == [30, 36]
    assert read(table(ship=["Good", "Bad", "Tern"]), "observed_salt") == SALT
    points = cast(salt=(SALT, {"ancillary_variables": "saltf"}), saltf=[1, 4, 1])
    points.to_netcdf(path := tmp_path / "casts.nc", encoding={"saltf": {"_FillValue": -1}})
    for source in points, path, xarray.load_dataset(path):
        with pytest.raises(eb.InputError, match="`saltf` may mark bad values"):
            read(source, "observed_salt")


@pytest.mark.parametrize(
    "more", [["qv_salt"], ["QV_SEADATANET"], ["QV.ODV"], ["STANDARD_DEV", "QV:ODV"]], ids=" ".join
)
def test_but_it_keeps_its_own_however_that_is_headed(more):
    *spreads, flag = more
    columns = dict.fromkeys(spreads, 0.1) | {flag: [1, 4, 1]}
    levels = pandas.DataFrame({"time (s)": [0, 60, 120], "salt": SALT} | columns)
    assert eb.read_gauges(levels, good=[1]).salt.tolist() == SALT[::2]


def test_good_must_find_a_flag():
    with pytest.raises(eb.InputError, match="`NAME_qc`"):
        read(table(saltf=[2, 0, 2]), "observed_salt", good=[2])
    assert read(table(qv=DOWN), "observed_qv") == DOWN.tolist()


@pytest.mark.parametrize("kind", [np.float32, np.float64])
def test_sea_birds_mark_is_a_gap(kind):
    assert read(table(salt=kind([30, -9.99e-29, 36])), "observed_salt") == [30, 36]
    assert read(table(salt=kind([30, -9.99e-29, 999])), "observed_salt", missing=999) == [30]


def test_and_is_no_place_on_the_equator():
    points = table(lat=[30, -9.99e-29, 30])
    with pytest.raises(eb.InputError, match="have a value, but no"):
        read(points, "observed_salt")
    assert read(points.assign(salt=[30, -9.99e-29, 36]), "observed_salt") == [30, 36]


@pytest.mark.parametrize("kind", [np.float32, np.float64, str])
def test_nor_a_gauges_reading(kind):
    salt = np.array([0, -9.99e-29, -1e-28], kind)
    levels = eb.read_gauges(pandas.DataFrame({"time (s)": [0, 60, 120], "salt": salt}))
    assert levels.salt.tolist() == salt[::2].astype(float).tolist()


@pytest.mark.parametrize("good", [[1], {"PROFILE_PSAL_QC": [1]}])
def test_a_flag_with_a_part_of_a_quantitys_name_is_not_about_all(good):
    points = table(salt=None, PSAL_CORRECTED=SALT, POTM_CORRECTED=DOWN, PROFILE_PSAL_QC=[1, 4, 1])
    with pytest.raises(eb.InputError, match="unclear what `PROFILE_PSAL_QC` is about"):
        read(points, "observed_POTM_CORRECTED", good=good)


def test_a_flag_with_an_unknown_subject_is_asked_about():
    with pytest.raises(eb.InputError, match="unclear what `sal_qc` is about"):
        read(table(heat=DOWN, sal_qc=[1, 4, 1]), "observed_heat", good=[1])
    for name, good in ("l2p_flags", {"l2p_flags": [1]}), ("qc", [1]), ("POSITION_QC", [1]):
        assert read(table(heat=DOWN, **{name: [1, 4, 1]}), "observed_heat", good=good) == [5, 25]


def test_and_so_is_one_on_an_axis_as_long_as_the_points():
    with pytest.raises(eb.InputError, match="unclear whether `POSITION_QC` is about these"):
        read(cast().assign(POSITION_QC=("POSITION", [4, 1, 1])), "observed_salt", good=[1])
    beside = cast().assign(volts=("m", [1.0, 2, 3]), volts_qc=("m", [4, 1, 1]))
    assert read(beside, "observed_salt") == SALT


@pytest.mark.parametrize(
    "more", [{"depth_unit": "ft"}, {"lat_minutes": 30.0}, {"Longitude_sec": 5}, {"lat_dir": "S"}]
)
def test_a_part_of_a_place_in_a_column_of_its_own_is_not_passed_over(more):
    points = table(depth=DOWN).assign(depth_units="metres", lat_source="GPS", lon_dir="E")
    assert read(points, "depth") == [*DOWN]
    with pytest.raises(eb.InputError, match="may hold a part of the points'"):
        read(points.assign(**more), "depth")


def test_a_gauges_flag_with_an_unknown_subject_is_asked_about_too():
    rows = pandas.DataFrame({"time (s)": [0, 60, 120], "level": DOWN / 10, "salinity": SALT})
    with pytest.raises(eb.InputError, match="unclear what the column `PSAL_QC` is the flag of"):
        eb.read_gauges(rows.assign(PSAL_QC=[1, 4, 1]), good=[1])
    for name, count in ("salt_qc", 3), ("flag", 2):
        found = eb.read_gauges(rows.assign(PSAL_QC=[1, 4, 1]), good=[1], columns={"PSAL_QC": name})
        assert (found.eta.count(), found.salt.count()) == (count, 2)
