"""A model that can tell an axis's ends apart must say that it is written for rising axes."""

import importlib
import pickle
import sys

import numpy as np
import pandas as pd
import pytest
import xarray as xr
from numpy.testing import assert_array_equal

import ebbtide as eb

BACK = slice(None, None, -1)
# It is square, so that no shape gives a transposed map away.
SEA = xr.Dataset(
    {"h": (("lat", "lon"), np.arange(36.0).reshape(6, 6))},
    {"lat": 10.0 * np.arange(6), "lon": np.arange(6.0)},
)
SOUTHWARDS = SEA.isel(lat=BACK)


def rising(model):
    def declared(comm, inputs):
        eb.axes_rise()
        model(comm, inputs)

    return declared


def north(ds):
    return (ds.h * 0 + ds.lat > 25).values


def row(ds):
    return int(abs(ds.lat.values - 40).argmin())


# Each is given a grid, the input, and the dataset from which it takes something as plain NumPy.
OUTSIDE = {
    "a mask": lambda grid, h, ds: grid.read(h) * north(ds)[grid.tile],
    "values": lambda grid, h, ds: grid.read(h) * ds.h.values[grid.tile] ** 2,
    "a column": lambda grid, h, ds: grid.read(h) * np.cos(ds.lat.values)[grid.tile[0], None],
    "a list": lambda grid, h, ds: grid.read(h) * [[x] for x in ds.lat.values[grid.tile[0]]],
    "land": lambda grid, h, ds: (sea := eb.Grid(grid.comm, (6, 6), wet=north(ds))).sum(sea.read(h)),
    "a row": lambda grid, h, ds: h[row(ds)],
    "a row of a copy": lambda grid, h, ds: (2 * h)[row(ds) :],
    "a row that is taken": lambda grid, h, ds: np.take(h, row(ds), axis=0),
    "a row that is set": lambda grid, h, ds: h.at[row(ds)].set(0),
    "row by row": lambda grid, h, ds: sum(a * b for a, b in zip(h, ds.lat.values, strict=True)),
    "a plain copy": lambda grid, h, ds: np.asarray(h)[row(ds)].sum(),
    "indices": lambda grid, h, ds: grid.read(h) * (grid.indices()[0] == row(ds)),
    "a spacing": lambda grid, h, ds: (
        grid.difference(grid.read_padded(h), "centre", "north") / np.diff(ds.lat)[0]
    ),
    "a shift": lambda grid, h, ds: (eb.shift(h, 1, 0) - h) / np.diff(ds.lat)[0],
}


@pytest.mark.parametrize("use", OUTSIDE)
def test_what_may_be_from_the_files_own_order_needs_the_word(forward, use):
    def model_of(ds):
        return lambda comm, i: eb.add_misfit(OUTSIDE[use](eb.Grid(comm, (6, 6)), i["h"], ds))

    right = forward(model_of(SEA), SEA, interpret=True).misfit
    for stored in SOUTHWARDS, SEA.transpose(), {"g": SEA.h, "h": SOUTHWARDS.h}:
        with pytest.raises(eb.InputError, match=r"test_axes_rise.py:\d+ uses .*eb.axes_rise\(\)"):
            eb.trace(model_of(SOUTHWARDS), stored)
        assert forward(rising(model_of(SEA)), stored, interpret=True).misfit == right


@pytest.mark.parametrize("use", OUTSIDE)
def test_the_word_does_not_cover_a_dataset_in_the_files_order(use):
    for ds in SOUTHWARDS, SEA.transpose():
        model = rising(
            lambda c, i, ds=ds: eb.add_misfit(OUTSIDE[use](eb.Grid(c, (6, 6)), i["h"], ds))
        )
        with pytest.raises(eb.InputError, match=r"uses `.*`, which was made outside it"):
            eb.trace(model, ds)


@pytest.mark.parametrize(
    "make",
    [
        north,
        lambda ds: ds.h.values**2,
        lambda ds: np.cos(ds.lat.values)[:, None],
        lambda ds: ds.h.values.tolist(),
    ],
)
def test_nor_a_plain_array_that_may_be_from_it(forward, make):
    def model_of(weight):
        return rising(lambda _, inputs: eb.add_misfit(inputs["h"] * np.array(weight)))

    with pytest.raises(eb.InputError, match=r"uses `weight`.* along `lat`"):
        eb.trace(model_of(make(SOUTHWARDS)), SOUTHWARDS)
    ds = SOUTHWARDS.sortby("lat")
    found = forward(model_of(make(ds)), ds, interpret=True).misfit
    assert found == pytest.approx((SEA.h.values * make(SEA)).sum())


@pytest.mark.parametrize(
    "make",
    [
        row,
        lambda ds: np.diff(ds.lat)[0],
        lambda ds: float(np.diff(ds.lat)[0]),
        lambda ds: ds.lat[1] - ds.lat[0],
        lambda ds: [row(ds)],
        lambda ds: np.flatnonzero(ds.lat > 35),
    ],
)
def test_nor_a_number_that_may_be_from_a_dataset_at_hand(forward, tmp_path, make):
    def model_of(number):
        return rising(lambda _, inputs: eb.add_misfit(inputs["h"][0] * np.asarray(number).sum()))

    with pytest.raises(eb.InputError, match=r"uses the number `number.*`sortby`"):
        eb.trace(model_of(make(SOUTHWARDS)), SOUTHWARDS)
    SOUTHWARDS.to_netcdf(path := tmp_path / "sea.nc")
    found = [forward(model_of(make(SEA)), x, interpret=True).misfit for x in (SEA, path)]
    assert found == [15 * np.sum(make(SEA))] * 2


STEPS = [
    lambda ds: np.diff(ds.lat)[0],
    lambda ds: np.diff(ds.lat),
    lambda ds: 6371e3 * np.radians(np.gradient(ds.lat)),
    lambda ds: 1 / np.diff(ds.lat)[0],
    lambda ds: [float(np.diff(ds.lat)[0]), 1.0],
    lambda ds: pd.Series(np.diff(ds.lat)),
]


@pytest.mark.parametrize("make", STEPS)
def test_nor_the_steps_of_a_falling_axis_even_beside_a_path(tmp_path, make):
    def model_of(dy):
        return rising(lambda _, inputs: eb.add_misfit(inputs["h"][0] / np.ravel(dy)[0]))

    SOUTHWARDS.to_netcdf(path := tmp_path / "sea.nc")
    for inputs in SOUTHWARDS, path:
        with pytest.raises(eb.InputError, match=r"`dy.*`sortby`"):
            eb.trace(model_of(make(SOUTHWARDS)), inputs)
    eb.trace(model_of(make(SEA)), path)


def test_a_table_that_only_includes_the_step_is_no_spacing(tmp_path):
    heights = [-5.0, -10.0, -20.0, -40.0]
    SOUTHWARDS.to_netcdf(path := tmp_path / "sea.nc")
    eb.trace(rising(lambda _, x: eb.add_misfit(x["h"][0] * sum(heights))), path)
    model = rising(lambda _, x: eb.add_misfit(x["h"][0] * x["table"].sum()))
    eb.trace(model, {"h": SOUTHWARDS.h, "table": [heights, heights]})


def slope(comm, inputs):
    eb.axes_rise()
    eb.add_misfit(np.diff(inputs["h"][...], axis=0).mean() / inputs["dy"][...].mean())


@pytest.mark.parametrize("like", [1, xr.ones_like(SEA.lat), xr.ones_like(SEA.h)])
def test_nor_a_spacing_among_the_inputs(forward, tmp_path, like):
    falling = SOUTHWARDS.assign(dy=-10.0 * like)
    falling.to_netcdf(path := tmp_path / "sea.nc")
    for model in slope, eb.trace(slope, SEA.assign(dy=10.0 * like)):
        for inputs in falling, path:
            with pytest.raises(eb.InputError, match="`dy` may hold a spacing"):
                eb.trace(model, inputs)
    assert forward(slope, SOUTHWARDS.assign(dy=3.0 * like), interpret=True).misfit == 2


def test_a_number_in_other_units_is_no_spacing(tmp_path):
    (inputs := SOUTHWARDS.assign(dy=((), -10.0, {"units": "W m-2"}))).to_netcdf(tmp_path / "sea.nc")
    assert eb.trace(slope, inputs) and eb.trace(slope, tmp_path / "sea.nc")


def test_other_inputs_are_doubted_only_in_a_dataset_at_hand(tmp_path):
    (inputs := SOUTHWARDS.assign(dy=-3.0)).to_netcdf(path := tmp_path / "sea.nc")
    with pytest.raises(eb.InputError, match="`dy` may hold a spacing or a row number"):
        eb.trace(slope, inputs)
    eb.trace(slope, path)


@pytest.mark.parametrize("number", [row(SOUTHWARDS), ("station", [1, 2])])
def test_a_files_own_row_numbers_are_doubted_by_its_path_too(tmp_path, number):
    (inputs := SOUTHWARDS.assign(at=number)).to_netcdf(path := tmp_path / "sea.nc")
    model = rising(lambda _, inputs: eb.add_misfit(inputs["h"][...][inputs["at"][...]]))
    for given in inputs, path:
        with pytest.raises(eb.InputError, match="`at` may hold a spacing or a row number"):
            eb.trace(model, given)


@pytest.mark.parametrize("units", ["seconds", "hours", "m"])
def test_a_time_or_a_length_in_a_file_is_no_row(tmp_path, units):
    SOUTHWARDS.assign(dy=((), 3, {"units": units})).to_netcdf(tmp_path / "sea.nc")
    eb.trace(slope, tmp_path / "sea.nc")


SCRIPT = """
import xarray as xr
import ebbtide as eb

with xr.open_dataset({path!r}) as ds:
    ds = ds{sort}
    ROW = int(abs(ds.lat.values - 40).argmin())

def model(comm, inputs):
    eb.axes_rise()
    eb.add_misfit(inputs["h"][ROW, 0])
"""


@pytest.mark.parametrize("is_named", [False, True])
def test_so_are_those_of_a_script_that_has_opened_the_file(forward, tmp_path, is_named):
    def misfit(name, sort):
        (script := tmp_path / name).write_text(SCRIPT.format(path=str(path), sort=sort))
        exec(script.read_text(), names := {"__name__": "script"})
        model = f"{script}:model" if is_named else names["model"]
        return forward(model, path, interpret=True).misfit

    SOUTHWARDS.to_netcdf(path := tmp_path / "sea.nc")
    with pytest.raises(eb.InputError, match=r"uses the number `.*ROW`"):
        misfit("stored.py", "")
    assert misfit("sorted.py", ".sortby('lat')") == SEA.h.sel(lat=40)[0]


def test_a_row_number_beside_a_path_counts_from_the_south(forward, tmp_path):
    """Row 1 is 40 degrees north in the file, and 10 for an author who keeps the word."""
    SOUTHWARDS.to_netcdf(path := tmp_path / "sea.nc")
    at = row(SOUTHWARDS)
    model = rising(lambda _, inputs: eb.add_misfit(inputs["h"][at, 0]))
    assert forward(model, path, interpret=True).misfit == SEA.h.sel(lat=10)[0]


def test_so_does_a_row_that_is_stored_as_a_float(forward, tmp_path):
    wrong, right = tmp_path / "wrong.nc", tmp_path / "right.nc"
    SOUTHWARDS.assign(at=float(row(SOUTHWARDS))).to_netcdf(wrong)
    SOUTHWARDS.assign(at=float(SEA.indexes["lat"].get_loc(10))).to_netcdf(right)
    assert wrong.read_bytes() == right.read_bytes()
    model = rising(lambda _, inputs: eb.add_misfit(inputs["h"][int(inputs["at"]), 0]))
    assert forward(model, right, interpret=True).misfit == SEA.h.sel(lat=10)[0]


def verdict(model, inputs):
    try:
        return eb.trace(model, inputs) and "taken"
    except (eb.InputError, eb.TraceError):
        return "refused"


def reloaded(model, inputs, folder):
    eb.trace(model, inputs).save(folder / "a.program")
    return folder / "a.program"


HELD = {
    "a mask": (north(SOUTHWARDS), "rrrr"),
    "a list": (SOUTHWARDS.h.values.tolist(), "rrrr"),
    "a falling DataArray": (SOUTHWARDS.h, "rrrr"),
    "a transposed one": (SEA.h.T, "rrrr"),
    "one with no coordinates": (SEA.h.drop_vars(["lat", "lon"]), "rrrt"),
    "a sorted one": (SEA.h, "tttt"),
    "a row": (1, "rtrt"),
    "a spacing": (-10.0, "rrrt"),
    "spacings": (np.full(20, -10.0), "rrrt"),
    "a table of other lengths": (-np.arange(20.0), "rtrt"),
    "arrays of several lengths": ([1.0, np.ones(3)], "rtrt"),
    "a text": ("sea", "tttt"),
}


@pytest.mark.parametrize("name", HELD)
def test_a_saved_program_judges_what_it_holds_as_its_model_does(tmp_path, name):
    held, expected = HELD[name]
    model = rising(lambda _, inputs: eb.add_misfit(inputs["h"][0] * (held is not None)))
    SOUTHWARDS.to_netcdf(falling := tmp_path / "falling.nc")
    SEA.transpose().to_netcdf(transposed := tmp_path / "transposed.nc")
    for first in {"h": SEA.h.values}, SEA:
        for each in model, eb.trace(model, first), reloaded(model, first, tmp_path):
            later = SOUTHWARDS, falling, SEA.transpose(), transposed
            assert "".join(verdict(each, inputs)[0] for inputs in later) == expected
            assert verdict(each, SEA) == "taken"


@pytest.mark.parametrize("held", [SOUTHWARDS.h, SEA.h.T, SEA.h])
def test_and_a_named_array_that_it_has_made_itself(tmp_path, held):
    stored = pickle.dumps(held)

    def model(comm, inputs):
        eb.add_misfit(inputs["h"] * pickle.loads(stored))

    program = reloaded(model, {"h": SEA.h.values}, tmp_path)
    expected = "taken" if held.identical(SEA.h) else "refused"
    assert [verdict(model, SEA), verdict(program, SEA)] == [expected] * 2


def test_and_the_rows_of_a_script_that_has_opened_the_file(tmp_path):
    for name in "sea.nc", "other.nc":
        SOUTHWARDS.to_netcdf(tmp_path / name)
    (script := tmp_path / "a.py").write_text(SCRIPT.format(path=str(tmp_path / "sea.nc"), sort=""))
    for each in (model := f"{script}:model"), reloaded(model, SEA, tmp_path):
        assert [verdict(each, tmp_path / x) for x in ("sea.nc", "other.nc")] == ["refused", "taken"]


def test_and_a_section_with_its_layers_last(tmp_path):
    def model(comm, inputs):
        eb.add_misfit(inputs["t"][0])

    section = xr.Dataset({"t": (("lat", "depth"), np.ones((3, 2)))}, {"lat": [0.0, 1, 2]})
    program = reloaded(model, {"t": section.t.values}, tmp_path)
    assert [verdict(model, section), verdict(program, section)] == ["refused"] * 2


def test_a_named_models_numbers_are_not_from_the_callers_dataset(cluster, tmp_path):
    SEA.to_netcdf(path := tmp_path / "sea.nc")
    (script := tmp_path / "a.py").write_text(SCRIPT.format(path=str(path), sort=""))
    with eb.linearize(f"{script}:model", SOUTHWARDS, wrt="h", cluster=cluster) as here:
        assert here.result.misfit == SEA.h.sel(lat=40)[0]


def test_arrays_from_the_inputs_and_those_of_other_lengths_pass(forward, tmp_path):
    layers, even = np.array([1.0, 2, 3]), np.ones((6, 6))

    def model(comm, inputs):
        weight = np.cos(np.asarray(inputs["lat"]))[:, None] * even
        eb.add_misfit(inputs["h"] * weight * layers[:, None, None])

    with pytest.raises(eb.InputError, match="uses the number `layers`"):
        eb.trace(rising(model), SOUTHWARDS)
    SOUTHWARDS.to_netcdf(path := tmp_path / "sea.nc")
    found = forward(rising(model), path, interpret=True).misfit
    assert found == pytest.approx(6 * float((SEA.h * np.cos(SEA.lat)).sum()))


@pytest.mark.parametrize("is_installed", [True, False])
def test_only_a_library_on_the_path_may_hold_arrays(forward, tmp_path, monkeypatch, is_installed):
    source = "import numpy\nFIT = numpy.arange(6.0)\ndef density(h): return h * FIT.sum()"
    (tmp_path / "brine.py").write_text(source)
    if is_installed:
        (tmp_path / "brine-1.dist-info").mkdir()
        (tmp_path / "brine-1.dist-info/RECORD").write_text("brine.py,,")
    monkeypatch.syspath_prepend(tmp_path)
    brine = importlib.import_module("brine")
    model = rising(lambda _, inputs: eb.add_misfit(brine.density(inputs["h"][0])))
    try:
        if is_installed:
            assert forward(model, SOUTHWARDS, interpret=True).misfit == 15 * SEA.h[0].sum()
        else:
            with pytest.raises(eb.InputError, match="FIT`, which was made outside it"):
                eb.trace(model, SOUTHWARDS)
    finally:
        del sys.modules["brine"]


def test_a_mask_that_is_even_on_each_rank_needs_it_too():
    def model(comm, inputs):
        grid = eb.Grid(comm, (6, 6))
        eb.add_misfit(grid.read(inputs["h"]) * north(SOUTHWARDS)[grid.tile])

    with pytest.raises(eb.InputError, match="axes_rise"):
        eb.trace(model, SOUTHWARDS, ranks=4)


def test_a_model_that_works_cell_by_cell_needs_no_word(gradient):
    def model(comm, inputs):
        grid = eb.Grid(comm, (6, 6), wet=inputs["mask"])
        readings = eb.Readings(grid, inputs, dt=60, steps=2)

        def step(level, n):
            level = np.clip(level + grid.read(inputs["rain"], n) * inputs["rates"][1], 0, 1e3)
            level = np.where(level > 1, level, np.ones(grid.tile_shape))
            readings.when_due(n, lambda error: eb.add_misfit(error("eta", level) ** 2))
            readings.gauges.record("level", readings.gauges.sample(level))
            eb.record("wettest", grid.max(level) + inputs["rain"][n].mean())
            return level

        grid.record("last", eb.time_loop(step, grid.read(inputs["h"]), steps=2))

    table = pd.DataFrame({"lat": [10, 40], "lon": 2, "time (s)": 120, "eta": 0.1})
    rain = SEA.h * xr.DataArray([1.0, 2], {"time": [0, 60]})
    sea = eb.with_gauges(SEA.assign(mask=SEA.h + 1, rain=rain, rates=("k", [1.0, 2])), table)
    right, found = (
        gradient(model, x, wrt="h", ranks=2, interpret=True)
        for x in (sea, sea.isel(lat=BACK, time=BACK).transpose("lon", ...))
    )
    assert found.checksum == right.checksum
    xr.testing.assert_equal(found.outputs["last"].sortby("lat").T, right.outputs["last"])


def test_nor_does_one_that_reads_nothing_flipped(forward):
    inputs = SOUTHWARDS.assign(flow=(("station", "time"), [[1.0, 2], [3, 4]]))
    result = forward(lambda _, i: eb.add_misfit(i["flow"][1, 0]), inputs, interpret=True)
    assert result.misfit == 2


OUTPUTS = [
    lambda h: h.mean(axis=1),
    lambda h: h[1:] - h[:-1],
    lambda h: h[2:-2],
    lambda h: h[::2, ::2],
    lambda h: h.reshape(3, 12).sum(axis=1),
    lambda h: np.stack([h.min(), h.max(), h.sum()]),
]


@pytest.mark.parametrize("make", OUTPUTS)
def test_an_output_that_is_no_map_needs_dims_or_the_word(forward, make):
    def model(comm, inputs):
        eb.record("out", make(inputs["h"][...]))

    for each in model, eb.trace(model, SEA):
        with pytest.raises(eb.InputError, match="axes_rise"):
            eb.trace(each, SOUTHWARDS)
    found = forward(rising(model), SOUTHWARDS, interpret=True).outputs["out"]
    assert_array_equal(found, make(SEA.h.values))


@pytest.mark.parametrize(
    ("make", "dims"), [(lambda h: h, ()), (lambda h: h.sum(), ()), (lambda h: h.sum(1), ("lat",))]
)
def test_other_outputs_run_as_their_file_does_even_in_as_many_steps(forward, make, dims):
    def model(comm, inputs):
        eb.label_output("out", dims=dims)
        eb.time_loop(lambda _, n: eb.record("out", make(inputs["h"][...])), None, steps=6)

    found = forward(model, SOUTHWARDS, interpret=True).outputs["out"][5]
    assert_array_equal(found, make(SOUTHWARDS.h.values))


@pytest.mark.xfail(strict=True, raises=eb.InputError, reason="it could be a row number")
def test_a_small_count_in_a_flipped_file_is_not_doubted(tmp_path):
    SOUTHWARDS.assign(power=2).to_netcdf(path := tmp_path / "sea.nc")
    model = rising(lambda _, inputs: eb.add_misfit(inputs["h"][...] ** int(inputs["power"])))
    eb.trace(model, path)


def through_jax(wrap):
    import jax

    return lambda f: eb.from_jax(wrap(jax)(lambda h: h * f[:, None]))


def held_as(convert):
    def make(f):
        held = convert(f)
        return lambda h: h * np.asarray(held)[:, None]

    return make


@pytest.mark.parametrize(
    "make",
    [
        through_jax(lambda jax: lambda function: function),
        through_jax(lambda jax: jax.jit),
        lambda f: eb.custom_gradient(lambda _, __, x: (x,))(lambda h: h * f[:, None]),
        held_as(lambda f: tuple(f.tolist())),
        held_as(lambda f: __import__("jax").numpy.asarray(f)),
    ],
)
def test_nor_one_behind_a_wrapper_or_in_another_form(tmp_path, make):
    pytest.importorskip("jax")
    SOUTHWARDS.to_netcdf(tmp_path / "sea.nc")
    weigh = make(SOUTHWARDS.lat.values.astype(float))
    with pytest.raises(eb.InputError, match="made outside it and may run along `lat`"):
        eb.trace(
            rising(lambda _, given: eb.add_misfit(weigh(given["h"][...]))), tmp_path / "sea.nc"
        )
