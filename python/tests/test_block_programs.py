"""Random grid models have the same bits on any block, and plain ranks' answers to rounding."""

import re

import numpy as np
import pytest
from stencil_programs import WRT, Case

import ebbtide as eb


def outcome(gradient, model, inputs, **options):
    """The result, or the check that failed and its step."""
    try:
        return gradient(model, inputs, **options)
    except eb.RunError as error:
        return re.fullmatch(r"(\w+) is out of range \(.*(step \d+).*", str(error)).groups()


def on_block(case, ranks):
    program = eb.trace(case.model, case.inputs, ranks=ranks)
    assert program.blocks == "yes"
    return program


def least_budget(program, case):
    options = {"threads": 2, "max_recompute": np.inf, "disk": 0}
    with pytest.raises(eb.Refused) as refusal:
        eb.plan(program, case.inputs, wrt=WRT, memory=1, **options)
    return options | {"memory": re.findall(r"[\d.]+[KM]iB", str(refusal.value))[-1]}


def assert_agree(found, wanted, tolerance=0, kinks=True):
    if isinstance(found, tuple) or isinstance(wanted, tuple):
        assert found == wanted
        return
    assert tolerance or found.checksum == wanted.checksum
    assert not kinks or found.kinks == wanted.kinks
    found, wanted = ({"misfit": x.misfit} | x.gradient | x.outputs for x in (found, wanted))
    assert found.keys() == wanted.keys()
    for name, x in wanted.items():
        size = np.max(np.nan_to_num(np.abs(np.asarray(x))), initial=1e-3)
        np.testing.assert_allclose(found[name], x, rtol=0, atol=tolerance * size, err_msg=name)


@pytest.mark.parametrize("seed", range(30))
def test_a_whole_grid_program_gives_what_plain_ranks_do(gradient, seed):
    case, ranks = Case(seed), 1 + seed % 4
    program = eb.trace(case.model, case.inputs, ranks=ranks, plain_ranks=True)
    plain = outcome(gradient, program, case.inputs, wrt=WRT, interpret=True)
    whole = outcome(gradient, on_block(case, ranks), case.inputs, wrt=WRT, interpret=True)
    # Plain ranks' count of kinks depends on their tiles.
    assert_agree(whole, plain, tolerance=1e-11, kinks=ranks == 1)


@pytest.mark.slow
@pytest.mark.parametrize(("seed", "sizes"), [(2, [5]), (8, [40]), (12, [40]), (9, [250])])
def test_a_block_has_the_interpreters_bits(gradient, seed, sizes):
    case = Case(seed, sizes)
    wanted = outcome(gradient, on_block(case, 1), case.inputs, wrt=WRT, interpret=True)
    program = on_block(case, 3)
    for options in [{"threads": 4}, least_budget(program, case) | {"vectors": "sse2"}]:
        assert_agree(outcome(gradient, program, case.inputs, wrt=WRT, **options), wanted)


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(3))
def test_extents_that_coincide_mislead_no_block(gradient, seed):
    case = Case(seed, sizes=[6], coincides=True)
    program = eb.trace(case.model, case.inputs, ranks=1, plain_ranks=True)
    plain = outcome(gradient, program, case.inputs, wrt=WRT, interpret=True)
    whole = outcome(gradient, on_block(case, 2), case.inputs, wrt=WRT)
    assert_agree(whole, plain, tolerance=1e-11)


def test_a_division_by_zero_two_cells_from_the_grid_has_no_effect(gradient):
    def model(comm, inputs):
        grid = eb.Grid(comm, inputs["depth"].shape, halo=1)
        depth = grid.read_padded(inputs["depth"])
        around = sum(grid.at(depth, y=y, x=x) for y in (-1, 0, 1) for x in (-1, 0, 1))
        start = grid.at((depth + 1) * inputs["scale"], x=1)
        eb.add_misfit(eb.time_loop(lambda x, n: x / around, start, steps=5) ** 2)

    inputs = {"depth": np.ones((6, 9)), "scale": 0.5}
    result = gradient(model, inputs, wrt="scale", ranks=2)
    assert np.isclose(result.gradient["scale"], 2 * result.misfit / 0.5, rtol=1e-14, atol=0)


def test_a_model_of_one_layer_may_carry_and_sum_its_interfaces(gradient):
    def model(comm, inputs):
        grid = eb.Grid(comm, inputs["start"].shape[1:], halo=1)

        def step(state, n):
            x, flux = state
            eb.add_misfit(grid.sum(flux**2) + grid.sum(x))
            return x / 2, flux + np.diff(x, axis=0)

        start = grid.read(inputs["start"])
        eb.time_loop(step, (start, np.diff(start, axis=0)), steps=3)

    result = gradient(model, {"start": np.ones((1, 6, 9))}, wrt="start", ranks=2)
    assert (result.gradient["start"] == 1.75).all()


def on_both_engines(gradient, model, inputs, wrt):
    assert eb.trace(model, inputs, ranks=4).blocks == "yes"
    found = gradient(model, inputs, wrt=wrt, ranks=4, interpret=True)
    wanted = gradient(model, inputs, wrt=wrt, ranks=1, interpret=True, plain_ranks=True)
    assert_agree(found, wanted, tolerance=1e-11)
    return found


@pytest.mark.parametrize(
    "term",
    [
        lambda f, h, slope: 9.81 / f * slope * np.abs(9.81 / f * slope) / h,
        lambda f, h, slope: np.sqrt(f * f * h * h + slope * slope),
    ],
)
def test_a_function_of_y_may_lie_under_a_root_or_a_pole(gradient, term):
    def model(comm, inputs):
        grid = eb.Grid(comm, inputs["h"].shape)
        f = inputs["f"][grid.tile[0], None]

        def step(h, n):
            p = grid.exchange(h)
            return h - 1e-4 * term(f, h, grid.at(p, x=1) - grid.at(p, x=-1))

        eb.add_misfit(eb.time_loop(step, grid.read(inputs["h"]), 3) ** 2)

    inputs = {"f": np.linspace(1, 2, 20), "h": 1 + np.random.default_rng(0).random((20, 30))}
    on_both_engines(gradient, model, inputs, ["f", "h"])


def test_a_root_beyond_a_coast_fails_no_gradient(gradient):
    def model(comm, inputs):
        grid = eb.Grid(comm, inputs["depth"].shape)
        depth = grid.read(inputs["depth"])

        def step(z, n):
            column, p = grid.exchange(depth * z, z)
            return z + 0.01 * np.sqrt(grid.at(column) + grid.at(column, x=1)) * grid.at(p, x=1)

        eb.add_misfit(eb.time_loop(step, 1 + depth, 3) ** 2)

    depth = 2 + np.random.default_rng(0).random((20, 30))
    depth[:, 0] = 0
    on_both_engines(gradient, model, {"depth": depth}, "depth")


def test_an_edge_has_no_roots_or_kinks_in_other_cells(gradient):
    def model(comm, inputs):
        grid = eb.Grid(comm, inputs["depth"].shape)
        west, depth = grid.edge("west"), grid.read(inputs["depth"])

        def step(t, n):
            edge, inner = west.take(t), west.take(t, inward=1)
            speed = np.sqrt(west.take(depth))[None] + np.hypot(edge[0], edge[1])[None]
            return west.set(t, edge + 0.1 * speed * inner)

        eb.add_misfit((eb.time_loop(step, grid.read(inputs["start"]), 3) - 1) ** 2)

    inputs = {"depth": np.ones((20, 30)), "start": np.ones((2, 20, 30))}
    inputs["depth"][8:12, 15:20] = inputs["start"][:, :5] = 0
    assert on_both_engines(gradient, model, inputs, ["depth", "start"]).kinks == 3 * 5
