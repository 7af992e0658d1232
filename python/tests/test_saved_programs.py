"""A program is shaped by all that its model looked at, and by nothing else."""

import subprocess

import numpy as np
import pytest
import xarray as xr

import ebbtide as eb
from ebbtide.installation import find_command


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
