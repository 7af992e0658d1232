"""A program is shaped by all that its model looked at, and by nothing else."""

import copy
import subprocess

import numpy as np
import pandas as pd
import pytest
import xarray as xr

import ebbtide as eb
from ebbtide.installation import find_command
from ebbtide.models.coastal_inputs import Case, make_inputs
from ebbtide.tracing.looks import TRACING


def depth(dims=("a", "b"), **attrs):
    return {"h": xr.DataArray(np.ones((2, 2)), dims=dims, attrs=attrs)}


PLAIN = {"h": np.ones((2, 2))}
MORE = PLAIN | {"g": 1.0}
# What a model looks at, the inputs that it is traced with, and others that answer differently.
LOOKS = [
    ("inputs['h'].units", depth(units="m"), depth(units="cm")),
    ("inputs['h'].units", depth(units="m"), PLAIN),
    ("inputs['h'].units", PLAIN, depth(units="m")),
    ("inputs['h'].dims", depth(), depth(("b", "a"))),
    ("inputs['h'].dims", depth(), PLAIN),
    ("inputs['h'].dtype", PLAIN, {"h": np.ones((2, 2), int)}),
    ("inputs['h'].dtype", {"h": np.ones((2, 2), int)}, {"h": np.ones((2, 2), bool)}),
    ("len(inputs)", PLAIN, MORE),
    ("list(inputs)", MORE, {"g": 1.0} | PLAIN),
    ("sorted(inputs.keys())", PLAIN, MORE),
    ("dict(inputs.items())", PLAIN, MORE),
    ("'g' in inputs", PLAIN, MORE),
    ("'g' in inputs", MORE, PLAIN),
    ("'g' in inputs.keys()", PLAIN, MORE),
    ("inputs.get('g')", PLAIN, MORE),
    ("inputs['g'].shape", MORE, PLAIN | {"g": np.ones(2)}),
    ("with_default(inputs)", PLAIN, MORE),
]


def with_default(inputs):
    try:
        return inputs["g"]
    except eb.InputError:
        return 0


def saved(look, inputs, path):
    def model(comm, inputs):
        eval(look)
        eb.add_misfit(inputs["h"][...])

    eb.trace(model, inputs).save(path)
    return path


@pytest.mark.parametrize(("look", "first", "later"), LOOKS)
def test_another_answer_is_refused(forward, tmp_path, look, first, later):
    program = saved(look, first, tmp_path / "a.program")
    assert forward(program, first, interpret=True).misfit == 4
    with pytest.raises(
        eb.Error, match=r"trace the model again|is missing|no input named|traced for"
    ):
        forward(program, later, interpret=True)


@pytest.mark.parametrize(("look", "first", "later"), LOOKS)
def test_the_command_refuses_it_with_no_python(tmp_path, look, first, later):
    program = saved(look, first, tmp_path / "a.program")
    for inputs in (first, later):
        if not any(isinstance(x, xr.DataArray) for x in inputs.values()):
            np.savez(tmp_path / "a.npz", **inputs)
            command = [find_command(), "plan", program, tmp_path / "a.npz", "--wrt", "h"]
            done = subprocess.run(command, capture_output=True, text=True, check=False)
            is_refused = any(x in done.stderr for x in ("model again", "missing", "traced for"))
            assert is_refused == (inputs is later), done.stderr


def test_what_was_not_looked_at_may_change(forward, tmp_path):
    program = saved("inputs['h'].shape", depth(units="m"), tmp_path / "a.program")
    later = {"h": 2 * depth(("c", "d"), units="cm")["h"], "g": 1.0}
    assert forward(program, later, interpret=True).misfit == 8


def test_gauges_by_index_are_refused_on_a_flipped_map(forward):
    def model(comm, inputs):
        grid = eb.Grid(comm, (2, 2))
        eb.add_misfit(grid.gauges([0], [0]).sample(grid.read(inputs["h"])))

    rising = xr.Dataset(depth(("y", "x")), {"y": [0, 1], "x": [0, 1]})
    with pytest.raises(eb.InputError, match="direction of the maps' axes"):
        forward(eb.trace(model, rising), rising.isel(y=[1, 0]))


@pytest.mark.parametrize(
    ("term", "is_refused"),
    [("h * np.array([[1], [2]])", True), ("h[0]", True), ("h[:1, :]", True), ("2 * h", False)],
)
def test_a_flipped_map_is_refused_where_the_model_is(forward, term, is_refused):
    def model(comm, inputs):
        eb.add_misfit(eval(term, {"np": np, "h": inputs["h"]}))

    falling = xr.Dataset(depth(("y", "x")), {"y": [1, 0], "x": [0, 1]})
    for each in model, eb.trace(model, PLAIN):
        if is_refused:
            with pytest.raises(eb.InputError, match="the order in which `h` is stored"):
                forward(each, falling, interpret=True)
        else:
            assert forward(each, falling, interpret=True).misfit == 8


def quarters(comm, inputs):
    eb.add_misfit(inputs["g"] * (inputs["h"] + np.full_like(inputs["h"][...], 0.25)))


WHOLE = MORE | {"h": np.ones((2, 2), int)}


def test_a_program_for_integers_takes_no_floats(forward):
    with pytest.raises(eb.InputError, match="the type of `h`"):
        forward(eb.trace(quarters, WHOLE), MORE, interpret=True)


def plan_with_no_python(program, inputs, folder, *words):
    """The command's complaint."""
    program.save(folder / "a.program")
    np.savez(folder / "a.npz", **inputs)
    command = [find_command(), "plan", folder / "a.program", folder / "a.npz", *words]
    return subprocess.run(command, capture_output=True, text=True, check=False).stderr


@pytest.mark.parametrize(
    ("term", "cuts"),
    [
        ("np.full_like(h, 0.25)", True),
        ("np.pad(2 * h.T - 1, 1, constant_values=0.5)", True),
        ("np.reciprocal(h**5 + 1)", True),
        ("(h / 4).astype(h.dtype)", True),
        ("np.full_like(comm.sum(h), 0.25)", True),
        ("np.full_like(eb.when(g > 0, lambda: h, lambda: -h), 0.25)", True),
        ("eb.time_loop(lambda u, n: u + np.full_like(u, 0.25), h, 2)", True),
        ("np.full_like(eb.time_loop(lambda u, n: u + 1, h, 2), 0.25)", True),
        ("np.full_like(np.round(np.nan_to_num(h) // 2, 1), 0.25)", True),
        ("np.full_like(np.nan_to_num(h, nan=0.5), 0.25)", True),
        ("np.full_like(np.zeros_like(np.nanmax(h)), 0.25)", True),
        ("np.pad(np.tril(np.ones_like(h)), 1, constant_values=0.5)", True),
        ("np.full_like(h // 2, 0.25)", True),
        ("np.full_like(h // (h + 1), 0.25)", True),
        ("np.full_like(np.round(h), 0.25)", True),
        ("np.full_like(h / 2, 0.25)", False),
        ("np.full_like(np.round(h / 2) // 2, 0.25)", False),
        ("np.full_like(h * g, 0.25)", False),
        ("np.full_like(np.sqrt(h), 0.25) + np.full_like(0.5 * h, 0.5)", False),
        ("eb.time_loop(lambda u, n: u + h * np.full_like(u, 0.25), eb.ones((2, 2)), 2)", False),
        ("np.nan_to_num(np.pad(h @ h + np.zeros_like(h), 1)) / 4", False),
    ],
)
def test_a_program_for_floats_refuses_integers_that_its_model_cuts(forward, tmp_path, term, cuts):
    def model(comm, inputs):
        names = {"np": np, "eb": eb, "comm": comm, "g": inputs["g"][...], "h": inputs["h"][...]}
        eb.add_misfit(names["g"] * eval(term, names))

    floats = {"g": 1.0, "h": np.ones((2, 2))}
    program, whole = eb.trace(model, floats), floats | {"h": np.ones((2, 2), int)}
    misfits = [forward(model, inputs, interpret=True).misfit for inputs in (floats, whole)]
    assert (misfits[0] != misfits[1]) == cuts
    if cuts:
        with pytest.raises(eb.InputError, match="the type of `h`"):
            forward(program, whole, interpret=True)
    else:
        assert forward(program, whole, interpret=True).misfit == misfits[1]
    assert ("the type of `h`" in plan_with_no_python(program, whole, tmp_path, "--wrt=g")) == cuts
    assert plan_with_no_python(program, whole, tmp_path, "--wrt=h") == ""
    eb.plan(program, whole, wrt="h")


@pytest.mark.parametrize(
    "term", ["a + a", "a + (g > 0)", "a @ a", "np.diff(a)", "np.ones_like(a) + (g > 0)"]
)
def test_a_program_for_floats_refuses_booleans(forward, tmp_path, term):
    def model(comm, inputs):
        eb.add_misfit(inputs["g"] * eval(term, {"np": np, "a": inputs["a"][...], "g": inputs["g"]}))

    floats, truths = ({"g": 1.0, "a": np.array([1, 1, 0], kind)} for kind in (float, bool))
    misfits = {forward(model, inputs, interpret=True).misfit for inputs in (floats, truths)}
    assert len(misfits) == 2
    with pytest.raises(eb.InputError, match="the type of `a`"):
        forward(program := eb.trace(model, floats), truths, interpret=True)
    assert "the type of `a`" in plan_with_no_python(program, truths, tmp_path, "--wrt=g")


def test_an_input_that_is_read_as_plain_numpy_keeps_its_type():
    def program(dtype):
        return eb.trace(lambda _, x: eb.add_misfit(np.reciprocal(np.asarray(x["h"], dtype))), MORE)

    eb.trace(program(float), WHOLE)
    with pytest.raises(eb.InputError, match="the type of `h`"):
        eb.trace(program(None), WHOLE)


@pytest.mark.parametrize(
    "term",
    [
        "a > 0",
        "0.5 < a[1:]",
        "grid.read_padded(a, fill=-1) < 0",
        "grid.read_padded(a, fill=0.5) == 1",
        "a.astype(float) + a[...].astype(int)",
        "np.where(grid.read(a), 2, 5)",
    ],
)
def test_but_not_as_a_mask(forward, term):
    def model(comm, inputs):
        grid = eb.Grid(comm, (2, 2), wet=inputs["a"])
        eb.add_misfit(eval(term, {"np": np, "a": inputs["a"], "grid": grid}).sum())

    floats, truths = ({"a": np.tri(2, dtype=kind)} for kind in (float, bool))
    found = forward(eb.trace(model, floats), truths, interpret=True).misfit
    assert found == forward(model, truths, interpret=True).misfit


def test_the_coastal_programs_mask_may_have_any_type():
    case = make_inputs(CASE)
    floats, *others = (case | {"mask": case["mask"].astype(kind)} for kind in (float, int, bool))
    program = eb.trace("coastal", floats)
    for inputs in others:
        eb.trace(program, inputs)


def test_a_part_of_an_input_is_an_array_like_any_other(forward):
    def model(comm, inputs):
        h = inputs["h"][0]
        assert type(h) is eb.Array
        eb.add_misfit(copy.copy(h))

    assert forward(model, PLAIN, interpret=True).misfit == 2


def test_new_values_are_held_to_the_types_of_the_trace(cluster):
    def model(comm, inputs):
        eb.add_misfit(inputs["g"] * np.full_like(inputs["h"] * inputs["k"], 0.25))

    options = {"wrt": "g", "interpret": True, "cluster": cluster, "progress": False}
    inputs, whole = MORE | {"k": 1.0}, {"h": WHOLE["h"], "k": 1}
    with (
        eb.linearize(model, inputs, **options) as here,
        eb.value_and_gradient(model, inputs, **options) as objective,
    ):
        for run in lambda x: here.at(x).result.misfit, lambda x: objective({}, data=x)[0]:
            for values in {"h": WHOLE["h"]}, {"k": 1}, {"h": 1, "k": 1}:
                assert run(values) == 1
            for values in whole, {"h": PLAIN["h"] > 0}:
                with pytest.raises(eb.InputError, match="the type of `h`"):
                    run(values)
        with pytest.raises(eb.InputError, match="the type of `h`"):
            here.at({"k": 1}).at({"h": WHOLE["h"]})
        assert here.at({"k": 1}).at(whole | {"k": 1.0, "g": 2}).result.misfit == 2


def test_a_mesh_keeps_its_numbering(forward):
    def model(comm, inputs):
        mesh = eb.Mesh(comm, 5, inputs["faces"])
        eb.add_misfit(sum(mesh.at_corners(mesh.exchange(mesh.read(inputs["k"])))))

    def mesh(start):
        faces = ("face", "corner"), [[1, 2, 3], [2, 3, 4]], {"start_index": start}
        return xr.Dataset({"k": ("node", np.arange(5.0)), "faces": faces})

    with pytest.raises(eb.InputError, match="the numbering of `faces`"):
        forward(eb.trace(model, mesh(0)), mesh(1), interpret=True)


CASE = Case(nx=16, ny=12, nz=2, steps=50, gauges=2)
PLACES = {"lat": 50 + 0.01 * np.arange(12), "lon": 0.015 * np.arange(16)}
FALLING = PLACES | {"lat": PLACES["lat"][::-1]}


def test_the_coastal_program_makes_its_models_checks(forward):
    case = make_inputs(CASE)
    with pytest.raises(eb.InputError, match="`lat` does not rise"):
        forward(eb.trace("coastal", case), case | FALLING, interpret=True)
    row, column = np.argwhere(case["mask"] > 0)[40]
    table = pd.DataFrame({"time (s)": [300, 600], "level (m)": [0.1, 0.2]})
    position = PLACES["lat"][row], PLACES["lon"][column]
    gauged = eb.with_gauges(case | PLACES, table, position=position)
    marked = gauged | {"observed_eta": gauged["observed_eta"].copy(data=[0.1, -999])}
    with pytest.raises(eb.InputError, match="no sea reaches"):
        forward(eb.trace("coastal", gauged), marked, interpret=True)


def test_the_command_makes_the_same_checks_with_no_python(tmp_path):
    case, (lat, lon) = make_inputs(CASE), PLACES.values()
    row, column = np.argwhere(case["mask"] > 0)[40]
    table = pd.DataFrame({"time (s)": [300, 600], "level (m)": [0.1, 0.2]})
    gauged = eb.with_gauges(case | PLACES, table, position=(lat[row], lon[column]))
    plain = {name: np.asarray(x) for name, x in gauged.items()}
    assert plan_with_no_python(program := eb.trace("coastal", plain), plain, tmp_path) == ""
    marked = plain | {"observed_eta": [0.1, -999]}
    assert "no sea reaches" in plan_with_no_python(program, marked, tmp_path)

    program, (lons, lats) = eb.trace("coastal", case), np.meshgrid(lon, lat)
    names = "Latitude longitude,nav_lat nav_lon,lat_rho lon_rho,gphit glamt,TLAT TLONG"
    names += ",geolat_t geolon_t,XLAT_M XLONG_M"
    wrong = [
        FALLING,
        PLACES | {"lon": lon[::-1]},
        PLACES | {"lat": 0 * lat},
        {"y": -lat},
        {"x": -lons},
        {"lat": -300.0 * np.arange(12), "lon": lon},
        *(PLACES | dict(zip(x.split(), [-lats, lons], strict=True)) for x in names.split(",")),
    ]
    right = [
        PLACES,
        {"lat": lat[::-1]},
        {"lat": lat[:5][::-1], "lon": lon[:5]},
        {"lat": lat, "lon": (lon + 359.9) % 360},
        {"lat": 300.0 * np.arange(12), "lon": lon},
        FALLING | {"nav_lat": np.where(case["mask"], lats, 1e20), "nav_lon": lons},
    ]
    for more in right:
        eb.trace(program, case | more)
        assert plan_with_no_python(program, case | more, tmp_path) == ""
    for more in wrong:
        with pytest.raises(eb.InputError) as refusal:
            eb.trace(program, case | more)
        said = plan_with_no_python(program, case | more, tmp_path)
        assert said == f"error: {refusal.value}\n"


def gauged(comm, inputs):
    grid = eb.Grid(comm, (3, 2))
    readings = eb.Readings(grid, inputs, dt=60, steps=1)
    eb.add_misfit(readings.gauges.sample(grid.read(inputs["mask"])))


def test_what_places_the_gauges_is_asked_again(forward):
    ends = ("lat", "nv"), [[49.5, 50.5], [50.5, 51.5], [51.5, 56.5]]
    maps = {"mask": (("lat", "lon"), [[1.0, 1], [2, 2], [3, 3]]), "ends": ends}
    sea = xr.Dataset(maps | {"wind": ("time", [1.0])}, {"lat": [50, 51, 54], "lon": [0, 1]})
    table = pd.DataFrame({"lat": [52], "lon": 0, "time (s)": 60, "eta": 0.1})
    first = eb.with_gauges(sea.assign_coords(time=[0.0]), table)
    bounded = first.assign_coords(lat=first.lat.assign_attrs(bounds="ends"))
    assert [forward(gauged, x, interpret=True).misfit for x in (first, bounded)] == [2, 3]
    with pytest.raises(eb.InputError, match="trace the model again"):
        eb.trace(program := eb.trace(gauged, first), bounded)
    eb.trace(program, first.assign_coords(time=[60.0]))


def test_a_trace_can_ask_nothing_that_is_not_noted():
    def model(comm, inputs):
        for name in "variables", "names", "labels", "axes", "source", "part", "as_given":
            assert not hasattr(TRACING.get(), name)

    eb.trace(model, PLAIN)


@pytest.mark.parametrize("units", ["m", "1"])
def test_a_step_of_descent_is_in_its_inputs_units(cluster, units):
    def model(comm, inputs):
        eb.label_output("misfit", units="m2")
        eb.add_misfit(inputs["h"] * {units: 1}[inputs["h"].units])

    options = {"wrt": "h", "interpret": True, "cluster": cluster, "progress": False}
    slope = eb.gradient(model, depth(units=units), **options).gradient["h"]
    with eb.linearize(model, depth(units=units), **options) as here:
        assert here.at({"h": PLAIN["h"] - 0.5 * slope}).result.misfit == 2
