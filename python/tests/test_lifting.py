"""Which models have a whole-grid program. The model library's own tests run those programs."""

import numpy as np
import pandas as pd
import pytest

import ebbtide as eb
from ebbtide.models.coastal_inputs import Case, make_inputs

SEA = make_inputs(Case(nx=32, ny=32, nz=3, steps=40, gauges=5))
PLATE = {"start": np.random.default_rng(0).random((12, 14))}


def heat(comm, inputs, exchanges=True):
    grid = eb.Grid(comm, inputs["start"].shape, halo=1)

    def step(temperature, n):
        if exchanges:
            east = grid.at(grid.exchange(temperature), x=1)
        else:
            east = eb.shift(temperature, 0, 1)
        eb.record("heat", comm.sum(temperature))
        return temperature + 0.2 * (east - temperature)

    eb.add_misfit(eb.time_loop(step, grid.read(inputs["start"]), steps=5) ** 2)


@pytest.mark.parametrize("ranks", [1, 12])
def test_the_coastal_model_lifts_with_all_its_outputs(ranks):
    inputs = SEA | {"final_fields": True, "gauge_series": True}
    assert eb.trace("coastal", inputs, ranks=ranks).blocks == "yes"


@pytest.mark.parametrize("mean_over", [0, "200s"])
@pytest.mark.parametrize("ranks", [1, 12])
def test_the_coastal_model_lifts_with_a_table_of_gauges(ranks, mean_over):
    maps = {name: x for name, x in SEA.items() if not name.startswith(("gauge", "observe"))}
    table = {"y": np.repeat(SEA["gauge_y"], 4), "x": np.repeat(SEA["gauge_x"], 4)}
    # Two readings of one step take an inner loop, but means may not overlap.
    times = [600, 800, 1000 if mean_over else 801, 1400]
    table |= {"time (s)": np.tile(times, 5), "eta": 0.1, "salt": 30.0}
    inputs = eb.with_gauges(maps, pd.DataFrame(table | {"sigma_eta": 0.1}), mean_over=mean_over)
    assert eb.trace("coastal", inputs, ranks=ranks).blocks == "yes"


def test_a_saved_program_keeps_its_blocks_and_gains_none(tmp_path):
    eb.trace(heat, PLATE, ranks=4).save(tmp_path / "heat.program")
    assert eb.trace(tmp_path / "heat.program", PLATE).blocks == "yes"
    plain = eb.trace(heat, PLATE, ranks=4, plain_ranks=True)
    assert eb.trace(plain, PLATE).blocks == ""
    with pytest.raises(eb.InputError, match="traced for blocks"):
        eb.plan(tmp_path / "heat.program", PLATE, plain_ranks=True)


@pytest.mark.parametrize("ranks", [1, 4])
def test_an_obstacle_names_its_line(ranks):
    model = eb.trace(lambda *given: heat(*given, exchanges=False), PLATE, ranks=ranks)
    assert f"test_lifting.py:{heat.__code__.co_firstlineno + 7}: " in model.blocks
    assert model.blocks in repr(model)


@pytest.mark.parametrize(
    "is_odd",
    [
        lambda grid, field: grid.comm.rank == 20,
        lambda grid, field: grid.comm.size > 20,
        lambda grid, field: max(cells.stop for cells in grid.tile) <= 2,
        lambda grid, field: grid.owner(11, 13) > 20,
        lambda grid, field: field.size < 4,
    ],
)
def test_a_model_that_differs_only_on_many_ranks_is_not_proved_there(is_odd):
    def model(comm, inputs):
        grid = eb.Grid(comm, inputs["start"].shape)
        field = grid.read(inputs["start"])
        eb.add_misfit(field * (3 if is_odd(grid, field) else 2))

    assert eb.trace(model, PLATE, ranks=7).blocks == "yes"
    assert eb.trace(model, PLATE, ranks=64).rank_check.startswith("compared")


SLOW = {
    "in every step": lambda grid, x, n: grid.record("x", x) or x,
    "of a field": lambda grid, x, n: x * np.prod(x, axis=0),
}


def stepping(step, layers=40):
    def model(comm, inputs):
        grid = eb.Grid(comm, inputs["start"].shape[1:])
        start = grid.read(inputs["start"])
        eb.add_misfit(eb.time_loop(lambda x, n: step(grid, np.tanh(x * start), n), start, steps=5))

    return eb.trace(model, {"start": np.ones((layers, 32, 64))}, ranks=2)


@pytest.mark.parametrize("words", SLOW)
def test_what_a_block_would_do_on_one_thread_is_an_obstacle(words):
    obstacle = stepping(SLOW[words]).blocks
    assert f"test_lifting.py:{SLOW[words].__code__.co_firstlineno}: " in obstacle
    assert words in obstacle


def test_a_record_now_and_then_is_no_obstacle():
    def step(grid, x, n):
        eb.when(n % 4 == 0, lambda: grid.record("x", x))
        return x

    assert stepping(step).blocks == "yes"
    assert "so little arithmetic" in stepping(step, layers=1).blocks


def test_a_kink_that_is_shifted_and_then_masked_does_not_count(gradient):
    def model(comm, inputs):
        grid = eb.Grid(comm, inputs["start"].shape)
        start = grid.read_padded(inputs["start"])
        eb.add_misfit(np.where(grid.at(start, x=1) > 0, grid.at(np.sqrt(start), x=1), 0))

    inputs, options = {"start": np.round(PLATE["start"])}, {"wrt": "start", "interpret": True}
    assert gradient(model, inputs, **options).kinks == 0


def logarithms(comm, inputs):
    start = eb.Grid(comm, inputs["start"].shape).read(inputs["start"])
    eb.add_misfit(eb.time_loop(lambda x, n: np.log(x), start + 2, steps=3))


def test_an_objective_and_a_calibration_name_where_a_nan_began(cluster, tmp_path):
    options = {"wrt": "start", "interpret": True, "cluster": cluster, "progress": False}
    with eb.value_and_gradient(logarithms, {"start": PLATE["start"] + 9}, **options) as objective:
        objective(values := objective.start)
        values[17] = 0
        with pytest.raises(eb.RunError, match=r"began when `log`.* in cell \(1, 3\)"):
            objective(values)
    with pytest.raises(eb.RunError, match="began when `log`"):
        eb.calibrate(logarithms, PLATE, logbook=tmp_path, **options)


def test_a_failure_on_blocks_names_where_its_nan_began(gradient):
    with pytest.raises(eb.RunError, match=r"began when `log`.* in cell .*step \d.*test_lifting"):
        gradient(logarithms, PLATE, wrt="start", ranks=2, interpret=True)
    with pytest.raises(eb.RunError, match="with `--plain-ranks`"):
        gradient(eb.trace(logarithms, PLATE, ranks=2), PLATE, wrt="start", interpret=True)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a block keeps no origins")
def test_a_submitted_job_on_blocks_names_where_its_nan_began(cluster):
    job = eb.submit(logarithms, PLATE, wrt="start", ranks=2, interpret=True, cluster=cluster)
    with pytest.raises(eb.RunError, match="began when `log`"):
        job.result()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the earliest is blamed")
@pytest.mark.parametrize(
    "harmless",
    [lambda x: np.where(x > 5, np.log(x - 1), 0), lambda x: np.exp(-1 / x)],
    ids=["masked", "absorbed"],
)
def test_the_interpreter_blames_no_value_that_did_no_harm(gradient, harmless):
    def model(comm, inputs):
        x = inputs["x"][...]
        eb.add_misfit(np.sum(harmless(x) + np.sqrt(x - 1)))

    with pytest.raises(eb.RunError, match="began when `sqrt`"):
        gradient(model, {"x": np.array([2.0, 0, 2])}, wrt="x", interpret=True)


@pytest.mark.parametrize("ranks_per_process", [None, 1])
def test_a_test_of_the_courant_number_runs_on_blocks(gradient, ranks_per_process):
    def model(comm, inputs):
        grid = eb.Grid(comm, inputs["start"].shape[1:])

        def step(u, n):
            eb.check(grid.max(abs(u)) * 2 / 5.0 < inputs["limit"], "too fast")
            return 1.1 * u + 0.001 * np.tanh(grid.at(grid.exchange(u), x=1))

        eb.add_misfit(eb.time_loop(step, grid.read(inputs["start"]), steps=30) ** 2)

    inputs = {"start": np.random.default_rng(0).random((40, 32, 64)), "limit": 99.0}
    both = [eb.trace(model, inputs, ranks=3, plain_ranks=x) for x in (False, True)]
    assert both[0].blocks == "yes"
    options = {"wrt": "start", "ranks_per_process": ranks_per_process}
    np.testing.assert_allclose(
        *(gradient(x, inputs, **options).gradient["start"] for x in both), rtol=1e-12
    )
    for program in both:
        with pytest.raises(eb.RunError, match=r"too fast.*step 11"):
            gradient(program, inputs | {"limit": 1.1}, **options)


def test_an_input_may_be_read_only_for_a_cell_that_no_rank_has(forward):
    def model(comm, inputs):
        grid = eb.Grid(comm, (24, 40), wet=inputs["wet"])
        h = grid.read(inputs["wet"])
        if grid.owner(5, 20) == comm.rank:
            h = h.at[5 - grid.tile[0].start, 20 - grid.tile[1].start].add(inputs["well"][...])
        eb.add_misfit(grid.sum(h))

    inputs = {"wet": np.ones((24, 40)), "well": 2.0}
    inputs["wet"][:, 8:32] = 0
    assert eb.trace(model, inputs, ranks=4).blocks == "yes"
    assert forward(model, inputs, ranks=4, interpret=True).misfit == 24 * 16
