"""Each example against its serial JAX version."""

import importlib
import inspect
import re
from functools import cache

import jax
import numpy as np
import pytest
from matplotlib.figure import Figure
from serial import jitted

import ebbtide as eb

pytestmark = pytest.mark.slow

TOLERANCES = dict.fromkeys(["drifters", "flood", "coupled", "channel", "shelf"], 1e-10) | {
    "groundwater": 1e-8
}


@cache
def serial_answer(name):
    example, serial = (importlib.import_module(module) for module in (name, f"serial.{name}"))
    inputs = example.make_inputs()
    wrt = eb.trace(getattr(example, name), inputs).default_wrt
    return example, inputs, *jitted(serial.misfit, inputs, wrt)[1]()


@pytest.mark.parametrize("ranks", [1, 3, 16])
@pytest.mark.parametrize("name", TOLERANCES)
def test_an_example_matches_its_serial_version(gradient, name, ranks):
    example, inputs, misfit, gradients = serial_answer(name)
    result = gradient(getattr(example, name), inputs, ranks=ranks)
    assert result.misfit == pytest.approx(float(misfit), rel=TOLERANCES[name])
    assert result.gradient.keys() == gradients.keys()
    for parameter, expected in gradients.items():
        error = np.linalg.norm(result.gradient[parameter].values - expected)
        assert error < TOLERANCES[name] * np.linalg.norm(expected), parameter

    figure = Figure()
    example.draw(figure, inputs, result)
    assert all(axes.has_data() for axes in figure.axes)


@pytest.mark.parametrize("name", TOLERANCES)
def test_an_example_has_the_tangent_and_the_hessian_of_its_serial_version(cluster, name):
    example, inputs, _, gradients = serial_answer(name)
    serial, rng = importlib.import_module(f"serial.{name}"), np.random.default_rng(0)
    x = {key: np.asarray(inputs[key], float) for key in gradients}
    v = {key: rng.normal(size=values.shape) for key, values in x.items()}
    arrays = {k: y if isinstance(y, int) else jax.numpy.asarray(y) for k, y in inputs.items()}
    both = jax.value_and_grad(lambda x: serial.misfit(arrays | x))
    slope, curvatures = jax.jit(lambda x, v: jax.jvp(both, [x], [v])[1])(x, v)
    lin = eb.linearize(getattr(example, name), inputs, ranks=3, cluster=cluster, progress=False)
    assert lin.jvp(v, outputs="misfit")["misfit"] == pytest.approx(
        float(slope), rel=TOLERANCES[name]
    )
    for key, found in lin.hvp(v).items():
        error = np.linalg.norm(found.values - curvatures[key])
        assert error < TOLERANCES[name] * np.linalg.norm(curvatures[key]), key


def test_drifters_change_owner_and_crowd_on_one_rank(forward):
    example, inputs, *_ = serial_answer("drifters")
    owners = forward(example.drifters, inputs, ranks=16).outputs["ends"].values[2].astype(int)
    first_owners = inputs["release_column"] * 16 // len(inputs["stream"])
    assert np.mean(owners != first_owners) > 0.1
    assert np.bincount(owners).max() > 0.6 * len(owners)


def test_the_flood_wets_part_of_the_valley_and_changes_its_time_step(forward):
    example, inputs, *_ = serial_answer("flood")
    outputs = forward(example.flood, inputs, ranks=3).outputs
    assert 0.1 < np.mean(outputs["peak"].values > example.DRY) < 0.9
    assert outputs["dt"].max() > 2 * outputs["dt"].min()


def test_the_shelf_runs_on_blocks_with_one_checksum(gradient):
    example, inputs, *_ = serial_answer("shelf")
    assert eb.trace(example.shelf, inputs, ranks=7).blocks == "yes"
    ways = [{"ranks": 1}, {"ranks": 7}, {"ranks": 6, "ranks_per_process": 2}]
    assert len({gradient(example.shelf, inputs, fresh=True, **way).checksum for way in ways}) == 1


JET_LAYERS = 54  # With fewer, its solver keeps it on plain ranks.


def test_the_jet_runs_on_blocks_with_one_checksum_and_its_serial_gradient(gradient):
    example, serial = (importlib.import_module(module) for module in ("jet", "serial.jet"))
    shallow = eb.trace(example.jet, example.make_inputs(size=32, steps=6), ranks=7)
    assert "plain ranks are quicker at a solver" in shallow.blocks
    inputs = example.make_inputs(size=32, layers=JET_LAYERS, steps=6)
    assert eb.trace(example.jet, inputs, ranks=7).blocks == "yes"
    ways = [{"ranks": 1, "interpret": True}, {"ranks": 6, "ranks_per_process": 3}]
    result, other = (gradient(example.jet, inputs, fresh=True, **way) for way in ways)
    assert result.checksum == other.checksum
    example.draw(Figure(), inputs, result)
    for key, expected in jitted(serial.misfit, inputs, list(result.gradient))[1]()[1].items():
        error = np.linalg.norm(result.gradient[key].values - expected)
        assert error < 1e-8 * np.linalg.norm(expected), key


def test_the_jet_has_the_same_products_on_blocks_as_on_plain_ranks(cluster):
    example, rng = importlib.import_module("jet"), np.random.default_rng(0)
    inputs, found = example.make_inputs(size=32, layers=JET_LAYERS, steps=6), []
    v = {key: rng.normal(size=inputs[key].shape) for key in ("heat", "ridge")}
    for plain_ranks in (False, True):
        model = eb.trace(example.jet, inputs, ranks=1, plain_ranks=plain_ranks)
        assert plain_ranks or model.blocks == "yes"
        lin = eb.linearize(
            model, inputs, wrt=list(v), cluster=cluster, progress=False, interpret=True
        )
        found.append([*lin.jvp(v, outputs=["misfit", "top_speed"]).values(), *lin.hvp(v).values()])
    for on_blocks, plain in zip(*found, strict=True):
        error = np.linalg.norm(np.asarray(on_blocks) - np.asarray(plain))
        assert error < 1e-8 * np.linalg.norm(np.asarray(plain))


def test_all_of_the_channel_but_its_halos_is_fused():
    example, inputs, *_ = serial_answer("channel")
    shown = eb.inspect(example.channel, inputs | {"steps": 2}, ranks=2)
    source, first = inspect.getsourcelines(example.channel)
    lines = {int(work["line"].rpartition(":")[2]) for work in shown.fusion["unfused"]}
    assert lines
    assert all(re.search(r" t\.at\[|fill_halos", source[line - first]) for line in lines)
    assert [call["is_adjoint"] for call in shown.fusion["kernels"]] == [False, True]
