"""Gauges and points in open water are placed there, at a grid's seam and beside its holes."""

import numpy as np
import pandas
import pytest
import xarray

import ebbtide as eb

RING = np.arange(360) - 179.5


def dataset(lat, lon, **maps):
    variables = {name: (("j", "i"), z) for name, z in maps.items()}
    axes = [("j", "i")] * 2 if np.ndim(lat) == 2 else ["j", "i"]
    return xarray.Dataset(variables, {"lat": (axes[0], lat), "lon": (axes[1], lon)})


def globe(copies, is_curved, has_wet_copies):
    """Its level is 0 in the columns that it repeats at its ends."""
    lat, lon = -45 + 10.0 * np.arange(10), 73.1 + 10.0 * np.arange(-copies, 36 + copies)
    is_own = np.pad(np.ones((10, 36)), [(0, 0), (copies, copies)])
    maps = {"mask": np.maximum(is_own, has_wet_copies), "eta": is_own * level(lon)}
    if is_curved:
        lon, lat = np.meshgrid((lon + 180) % 360 - 180, lat)
    return dataset(lat, lon.astype(np.float32), **maps)


def level(lon):
    return 2 + np.sin(np.radians(lon))


def comparing(comm, inputs):
    grid = eb.Grid(comm, inputs["mask"].shape, wet=inputs["mask"])
    eta = grid.read(inputs["eta"])
    if "reading_time" in inputs:
        readings = eb.Readings(grid, inputs, dt=60, steps=1)
        readings.when_due(0, lambda error: eb.add_misfit(error("eta", eta) ** 2))
    else:
        points = eb.Observations(grid, inputs, "set", dt=60, steps=1)
        points.when_due(
            0, lambda at: eb.add_misfit(at.residuals("eta", at.interpolate(eta), sigma=1) ** 2)
        )


def points(lat, lon, eta=0.0):
    return pandas.DataFrame({"time (s)": 60.0, "lat": lat, "lon": lon, "eta": eta})


def placed(sea, lat, lon, **options):
    inputs = eb.with_observations(sea, "set", points(lat, lon), **options)
    found = np.array([np.ravel(inputs[name]) for name in ("set_row", "set_column")])
    return found[:, np.isfinite(found[0])]


@pytest.mark.parametrize("has_wet_copies", [False, True])
@pytest.mark.parametrize("is_curved", [False, True])
@pytest.mark.parametrize("copies", [1, 3])
def test_a_repeated_cell_gives_way_to_its_original(forward, copies, is_curved, has_wet_copies):
    sea = globe(copies, is_curved, has_wet_copies)
    centres = 3.1 + 10.0 * np.arange(-19, 19)
    blended = points(5.0, RING, np.interp(RING, centres, level(centres)))
    inputs = eb.with_observations(sea, "set", blended)
    assert forward(comparing, inputs, interpret=True).misfit < 1e-5
    gauges = points(5.0, RING[::5], level((RING[::5] - 3.1).round(-1) + 3.1))
    inputs = eb.with_gauges(sea, gauges.assign(station=[f"G{x}" for x in range(72)]))
    assert forward(comparing, inputs, interpret=True).misfit < 1e-20


@pytest.mark.parametrize("way", [{"ranks": 4}, {"ranks": 3, "plain_ranks": True}])
def test_a_point_on_the_seam_moves_both_its_sides(gradient, way):
    inputs = eb.with_observations(globe(1, False, False), "set", points(5.0, [65.6]))
    result = gradient(comparing, inputs, wrt="eta", **way)
    slopes = result.gradient["eta"].values[5]
    assert slopes[[36, 1]] / slopes.sum() == pytest.approx([0.75, 0.25], abs=1e-5)
    assert result.rank_check == "proved to be that of one rank"


def test_so_does_a_row_that_is_folded_back():
    """Two halves of a channel meet, and the last row repeats the one before it in reverse."""
    rows, columns = np.indices((6, 12))
    place = np.square(columns - 5.5 + 1j * (4.5 - rows)) / 20
    sea = dataset(60 + place.imag, place.real, mask=1.0 * (rows < 5))
    inputs = eb.with_gauges(sea, points(sea.lat[5], sea.lon[5]).assign(station=[*"ABCDEFGHIJKL"]))
    assert not inputs.gauge_moved.any()
    assert placed(sea, sea.lat[5], sea.lon[5]).shape == (2, 12)


@pytest.mark.parametrize("columns", [18, 19])
def test_nor_does_the_bend_of_a_closed_channel_lose_any(columns):
    radius, angle = np.meshgrid(
        30.0 + np.arange(5), np.radians(20 * np.arange(columns)), indexing="ij"
    )
    maps = {"mask": np.ones(angle.shape), "y": radius * np.sin(angle), "x": radius * np.cos(angle)}
    sea = xarray.Dataset({name: (("j", "i"), z) for name, z in maps.items()})
    seam = np.radians(np.linspace(349, 351, 41))
    table = pandas.DataFrame(
        {"time (s)": 60.0, "y": 32 * np.sin(seam), "x": 32 * np.cos(seam), "eta": 0.0}
    )
    assert np.isfinite(eb.with_observations(sea, "set", table).set_row).sum() == 41
    assert eb.with_gauges(sea, table.assign(station=[f"G{x}" for x in seam])).sizes["gauge"] == 41


def test_rounded_longitudes_leave_no_gap_at_the_seam():
    lon = np.float32(0.05 + 0.1 * np.arange(3600))
    sea = dataset(np.arange(2.0), lon, mask=np.ones((2, 3600)))
    assert placed(sea, 0.5, np.linspace(-1e-4, 1e-4, 201)).shape == (2, 201)


def position(rows, columns):
    return 53 + 0.01 * rows + 0.002 * columns, 5 + 0.015 * columns - 0.003 * rows


def archipelago(fill):
    mask = 1.0 * (np.random.default_rng(0).random((20, 20)) > 0.3)
    lat, lon = (np.where(mask > 0, z, fill) for z in position(*np.indices(mask.shape)))
    return dataset(lat, lon, mask=mask)


@pytest.mark.parametrize("fill", [np.nan, 0.0, 1e20])
def test_land_needs_no_positions(fill):
    sea = archipelago(fill)
    rng = np.random.default_rng(1)
    cells = rng.integers(-2, 22, (2, 5000))
    at = cells + rng.uniform(-0.48, 0.48, cells.shape)
    is_wet = np.pad(sea.mask, 2)[*cells + 2] > 0
    np.testing.assert_allclose(
        placed(sea, *position(*at), drop_outside=True), at[:, is_wet], atol=0.01
    )


def test_a_point_that_may_be_in_water_is_not_dropped():
    sea = archipelago(np.nan)
    row, column = np.argwhere(sea.mask.values[5:, 5:] == 0)[0] + 5
    sea.mask[row, column] = 1
    with pytest.raises(eb.InputError, match="some wet cells have none"):
        placed(sea, *position(np.array([row]), column), drop_outside=True)
