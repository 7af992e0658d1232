"""A job is proved to be the serial run, or compared with it, or says that it is neither."""

import numpy as np
import pandas as pd
import pytest
from divided import (
    INPUTS,
    WET,
    along_a_rod,
    assert_one_misfit,
    assert_refused,
    diffused,
    laplacian,
    on_grid,
    rod,
    score_after,
    share,
)

import ebbtide as eb
from ebbtide.models.coastal_inputs import Case, make_inputs

PROVED, COMPARED = "proved to be that of one rank", "compared with a run on 1 rank"


def standing(model, inputs=INPUTS, ranks=4):
    return eb.trace(model, inputs, ranks=ranks).rank_check


STEPS = {
    "stencil": lambda comm, grid, f: diffused(grid, f),
    "slices": lambda comm, grid, f: f + grid.exchange(f)[2:, 1:-1],
    "global_sum": lambda comm, grid, f: f / comm.sum(f**2),
    "branch": lambda comm, grid, f: eb.when(grid.sum(f) > 70, lambda: 0.9 * f, lambda: f),
    "inner_loop": lambda comm, grid, f: eb.for_loop(lambda f, _: diffused(grid, f), f, 3),
    "extremes": lambda comm, grid, f: f / (grid.max(f) - 0.5 * grid.min(f)),
    "place_of_the_greatest": lambda comm, grid, f: f + 0.01 * grid.maxloc(grid.exchange(f))[1],
    "layers": lambda comm, grid, f: np.cumsum(np.stack([f, f**2]), axis=0).max(axis=0),
}
MISTAKES = {
    "no_exchange": lambda comm, grid, f: f + eb.shift(f, 0, 1) + eb.shift(f, 1, 0),
    "worn_halo": lambda comm, grid, f: grid.interior(laplacian(laplacian(grid.exchange(f)))),
    "wall_on_every_tile": lambda comm, grid, f: grid.at(grid.exchange(f).at[0].set(1.0), y=-1),
    "source_on_every_tile": lambda comm, grid, f: f + np.zeros_like(f).at[0, 0].set(1.0),
    "local_rows": lambda comm, grid, f: f * np.arange(f.shape[0])[:, None],
    "local_sum": lambda comm, grid, f: f / f.sum(),
    "size_of_the_tile": lambda comm, grid, f: f / f.size,
    "one_rank_differs": lambda comm, grid, f: diffused(grid, 2 * f if comm.rank == 3 else f),
    "one_rank_gives_more": lambda comm, grid, f: f / comm.sum(f * (1 + (comm.rank == 3))),
    "sum_of_halos": lambda comm, grid, f: f / comm.sum(grid.exchange(f)),
    "own_branch": lambda comm, grid, f: eb.when(f.sum() > 30, lambda: 0.9 * f, lambda: f),
    "own_turns": lambda comm, grid, f: eb.for_loop(lambda f, _: 0.9 * f, f, comm.size),
    "one_rank_has_a_higher_peak": lambda comm, grid, f: f / grid.max(f + (comm.rank == 3)),
    "least_for_greatest": lambda comm, grid, f: f * (grid.min if comm.size > 1 else grid.max)(f),
    "place_for_value": lambda comm, grid, f: f + grid.maxloc(f)[comm.size > 1],
    "mirrored": lambda comm, grid, f: f + f[::-1],
}


def stepping(step):
    def model(comm, inputs):
        grid, f = on_grid(comm, inputs)
        score_after(grid, lambda f: step(comm, grid, f), f)

    return model


@pytest.mark.parametrize("ranks", [4, 7, 12])
@pytest.mark.parametrize("step", STEPS)
def test_what_the_grid_divides_is_proved(gradient, step, ranks):
    model = stepping(STEPS[step])
    one, many = (gradient(model, INPUTS, wrt="f", ranks=n, interpret=True) for n in (1, ranks))
    assert many.provenance["rank_check"] == PROVED
    np.testing.assert_allclose(many.gradient["f"], one.gradient["f"], rtol=1e-9, atol=1e-14)


@pytest.mark.parametrize("mistake", MISTAKES)
def test_a_mistake_is_not_proved_and_gets_no_result(forward, mistake):
    assert standing(stepping(MISTAKES[mistake])) == COMPARED
    assert standing(stepping(MISTAKES[mistake]), ranks=144) == COMPARED
    with pytest.raises(eb.RunError, match=r"changes with the rank count|not zero .* in a halo"):
        forward(stepping(MISTAKES[mistake]), INPUTS, ranks=4, interpret=True)


def test_the_greatest_of_a_number_that_each_rank_chooses_is_not_proved():
    def model(comm, inputs):
        grid, f = on_grid(comm, inputs)
        peak = grid.max(eb.full(f.shape, 1.0 + comm.rank))
        if comm.rank == 0:
            eb.add_misfit(peak)

    assert standing(model) == COMPARED


TIED = np.random.default_rng(2).choice([-1.0, -0.0, 0.0], (3, 12, 12))


@pytest.mark.parametrize("ranks", [4, 7])
@pytest.mark.parametrize("wet", [None, WET], ids=["open", "coast"])
@pytest.mark.parametrize("first_zero", [-0.0, 0.0])
def test_a_proved_extreme_gives_a_tie_to_the_cell_that_one_rank_does(
    gradient, first_zero, wet, ranks
):
    def model(comm, inputs):
        grid = eb.Grid(comm, (12, 12), wet=wet)
        f = grid.read(inputs["f"])
        eb.add_misfit(grid.max(f) + 3 * grid.min(f) + 9 * grid.min(-f))

    inputs = {"f": np.where(TIED == 0, TIED * np.copysign(1, first_zero), TIED)}
    one, many = (gradient(model, inputs, wrt="f", ranks=n, interpret=True) for n in (1, ranks))
    assert many.rank_check == PROVED and many.checksum == one.checksum


def test_a_halo_that_wears_out_in_later_steps_is_not_proved():
    def model(comm, inputs):
        grid, f = on_grid(comm, inputs, halo=3)
        score_after(grid, lambda p: p + 0.1 * laplacian(p), grid.exchange(f))

    assert standing(model) == COMPARED


def test_a_sum_that_takes_in_land_is_not_proved():
    def model(comm, inputs, masks):
        grid, f = on_grid(comm, inputs, wet=WET)
        eb.add_misfit(grid.sum(f) if masks else comm.sum(f))

    assert standing(lambda comm, inputs: model(comm, inputs, True)) == PROVED
    assert standing(lambda comm, inputs: model(comm, inputs, False)) == COMPARED


def test_gauges_that_a_rank_leaves_out_are_not_proved():
    def model(comm, inputs, adders):
        grid, f = on_grid(comm, inputs)
        samples = grid.gauges([1, 10], [1, 10]).sample(f)
        if comm.rank < adders:
            eb.add_misfit(samples**2)

    assert standing(lambda comm, inputs: model(comm, inputs, 4)) == PROVED
    assert standing(lambda comm, inputs: model(comm, inputs, 3)) == COMPARED


@pytest.mark.parametrize("ranks", [2, 12, 64])
def test_the_coastal_model_is_proved(ranks):
    inputs = make_inputs(Case(nx=32, ny=32, nz=3, steps=40, gauges=5))
    assert standing("coastal", inputs, ranks) == PROVED


@pytest.mark.parametrize("mean_over", [0, "200s"])
@pytest.mark.parametrize("ranks", [2, 12])
def test_the_coastal_model_is_proved_with_a_table_of_gauges(ranks, mean_over):
    made = make_inputs(Case(nx=32, ny=32, nz=3, steps=40, gauges=5))
    maps = {name: x for name, x in made.items() if not name.startswith(("gauge", "observe"))}
    places = {"y": np.repeat(made["gauge_y"], 3), "x": np.repeat(made["gauge_x"], 3)}
    readings = {
        "time (s)": np.tile([600, 800, 1400], 5),
        "eta": 0.1,
        "salt": 30.0,
        "sigma_eta": 0.1,
    }
    inputs = eb.with_gauges(maps, pd.DataFrame(places | readings), mean_over=mean_over)
    assert standing("coastal", inputs, ranks) == PROVED


def test_a_compared_job_gives_its_own_answer(gradient):
    def model(comm, inputs):
        x = eb.time_loop(lambda x, n: 2 * x[::-1], inputs["x"][share(comm)], 3)
        eb.record("ranks", comm.size, own=True)
        eb.record("total", comm.sum(x))
        eb.add_misfit(np.sqrt(x))

    inputs = {"x": np.arange(24.0) + 1}
    result = gradient(model, inputs, wrt="x", ranks=4)
    note = f"{COMPARED}, but for the output `ranks`"
    assert result.provenance["rank_check"] == note and note in str(result)
    assert list(result.outputs) == ["ranks", "total"]
    assert result.misfit == pytest.approx(np.sqrt(8 * inputs["x"]).sum(), rel=1e-14)
    np.testing.assert_allclose(result.gradient["x"], np.sqrt(2 / inputs["x"]), rtol=1e-14)
    assert (list(result.gradient), result.outputs["ranks"]) == (["x"], 4)


def test_a_proof_covers_all_outputs_but_the_ranks_own():
    def model(comm, inputs, own=True):
        grid, f = on_grid(comm, inputs, wet=WET)
        gauges = grid.gauges([1, 10], [1, 10])
        grid.record("field", f)
        gauges.record("samples", gauges.sample(f))
        eb.record("total", grid.sum(f))
        if comm.rank == 0:
            eb.record("mean", f.mean(), own=own)
        eb.add_misfit(grid.sum(f))

    assert standing(model) == f"{PROVED}, but for the output `mean`"
    assert standing(lambda *given: model(*given, False)) == COMPARED


def test_the_comparison_may_be_turned_off(gradient):
    result = gradient(eb.trace(rod(True), INPUTS, ranks=4, compare=False), INPUTS, wrt="x")
    assert result.provenance["rank_check"] == "not compared, since the comparison was turned off"


def test_a_model_may_lack_the_room_to_run_on_one_rank(gradient):
    def model(comm, inputs):
        x = inputs["x"][...]
        is_mine = np.floor(x * comm.size) == comm.rank
        eb.check(is_mine.sum() <= 12, "too many drifters on one rank")
        eb.add_misfit(np.where(is_mine & (np.cumsum(is_mine) <= 12), x**2, 0.0))

    with pytest.warns(UserWarning, match="not compared"):
        result = gradient(model, INPUTS, wrt="x", ranks=4, interpret=True)
    np.testing.assert_allclose(result.gradient["x"], 2 * INPUTS["x"])
    assert result.rank_check.startswith("not compared") and "too many" in result.rank_check


def test_both_runs_may_stop_early(gradient):
    def model(comm, inputs):
        x = inputs["x"][share(comm)][::-1]
        eb.add_misfit(eb.time_loop(lambda x, n: 2 * x, x, 1000, until=lambda x: comm.sum(x) > 200))

    result = gradient(model, {"x": np.ones(24)}, wrt="x", ranks=4)
    assert (result.misfit, result.rank_check, result.stats.steps) == (16 * 24, COMPARED, 4)


def test_a_saved_program_is_compared_on_the_inputs_of_each_job(gradient, cluster, tmp_path):
    eb.trace(rod(swaps_ends=True), INPUTS, ranks=4).save(tmp_path / "rod.ebb")
    gradient(tmp_path / "rod.ebb", INPUTS | {"k": 0.0}, wrt="x")
    with pytest.raises(eb.RunError, match=r"the misfit changes .* on 4 ranks and .* on 1 rank"):
        gradient(tmp_path / "rod.ebb", INPUTS, wrt="x")
    with pytest.raises(eb.RunError, match=r"the gradient for `k` .* between 4 ranks and 1 rank"):
        gradient(tmp_path / "rod.ebb", INPUTS | {"k": 0.0}, wrt="k")
    with pytest.raises(eb.RunError, match="changes with the rank count"):
        eb.submit(tmp_path / "rod.ebb", INPUTS, wrt="x", cluster=cluster).result()


def test_a_mistake_that_all_counts_above_one_share_is_found(forward):
    def model(comm, inputs):
        x = inputs["x"][share(comm, len(inputs["x"]))]
        ends = (x[-1:], x[:1]) if comm.size == 1 else (0 * x[:1], 0 * x[:1])
        eb.add_misfit(along_a_rod(comm, x, 0.1) ** 2)
        comm.send(ends[0], comm.rank)
        eb.add_misfit(comm.recv((1,), comm.rank))

    assert_refused(forward, model, 8, {"x": np.ones(1_100_000)})


@pytest.mark.parametrize(("unit", "k", "other"), [(1e-12, 1.0, 0.0), (1.0, 1e5, 1e7)])
def test_units_hide_no_wrong_gradient(gradient, unit, k, other):
    def model(comm, inputs):
        x = inputs["x"][share(comm)]
        eb.add_misfit(along_a_rod(comm, x, inputs["k"] / k, swaps_ends=True) ** 2)
        eb.add_misfit(other + 0 * x)

    assert_refused(gradient, model, inputs={"x": unit * INPUTS["x"], "k": 0.1 * k}, wrt="k")


@pytest.mark.parametrize("number", [lambda n: n + 1, lambda n: n / 2], ids=["late", "half"])
def test_sums_at_gauges_are_those_of_one_rank_for_any_step_number(forward, number):
    def model(comm, inputs):
        grid, f = on_grid(comm, inputs)
        readings = eb.Readings(grid, inputs, dt=100, steps=4)
        sums = eb.time_loop(lambda x, n: readings.add_up(number(n), x, f), readings.no_sums(), 4)
        eb.add_misfit(sums**2)

    table = {"y": [1, 2, 3, 9, 10], "x": [1, 3, 8, 2, 10], "time (s)": 200, "eta": 0.1}
    maps = {"mask": np.ones((12, 12)), "f": INPUTS["f"]}
    inputs = eb.with_gauges(maps, pd.DataFrame(table), mean_over="200s")
    assert_one_misfit(forward, model, inputs=inputs)


def test_a_perfect_fit_needs_an_exact_sum(gradient):
    def fitting(total):
        return lambda comm, inputs: eb.add_misfit((total(comm, inputs["x"][share(comm)]) - 1) ** 2)

    inputs = {"x": np.array([1.0] + 23 * [2.0**-53])}
    rounded = fitting(lambda comm, x: comm.allreduce(x.sum()))
    assert_refused(gradient, rounded, inputs=inputs, wrt="x", saying="fits so well.*comm.sum")
    exact = fitting(lambda comm, x: comm.sum(x[::-1]))
    result = gradient(exact, inputs, wrt="x", ranks=4, interpret=True)
    assert 0 < result.misfit < 1e-28 and result.rank_check == COMPARED


def served(comm, inputs):
    assert comm.size > 1
    if comm.rank == 0:
        for worker in range(1, comm.size):
            comm.send(inputs["k"], worker)
        score = inputs["k"] ** 2
    else:
        workers = comm.size - 1
        own = inputs["x"][24 * (comm.rank - 1) // workers : 24 * comm.rank // workers]
        score = np.sum(own * comm.recv((), 0))
    if (total := comm.reduce(score, eb.SUM, root=0)) is not None:
        eb.add_misfit(total)


def only_with_a_word(model, inputs, ranks, cluster):
    options = {"cluster": cluster, "progress": False, "interpret": True}
    with pytest.raises(eb.InputError, match=r"(?s)not compared with fewer ranks.*compare=False"):
        eb.forward(model, inputs, ranks=ranks, **options)
    return eb.forward(eb.trace(model, inputs, ranks=ranks, compare=False), inputs, **options)


@pytest.mark.parametrize(("width", "ranks"), [(8, 16), (7, 21), (40, 80)])
def test_a_fixed_layout_is_compared_with_the_fewest_ranks_that_fill_it(cluster, width, ranks):
    def model(comm, inputs, is_mistaken=False):
        np.arange(comm.size).reshape(-1, width)
        own = inputs["x"][share(comm, 1680)]
        eb.add_misfit((own - (own.mean() if is_mistaken else comm.sum(own) / 1680)) ** 2)

    inputs = {"x": np.arange(1680.0)}
    options = {"ranks": ranks, "cluster": cluster, "progress": False, "interpret": True}
    with pytest.raises(eb.RunError, match=f"on {ranks} ranks and .* on {width} ranks"):
        eb.forward(lambda *given: model(*given, True), inputs, **options)
    results = eb.forward(model, inputs, **options), only_with_a_word(model, inputs, width, cluster)
    assert [result.misfit for result in results] == pytest.approx([1680 * inputs["x"].var()] * 2)
    assert results[0].rank_check == f"compared with a run on {width} ranks"


def test_a_server_alone_is_no_reference(forward, cluster):
    two = only_with_a_word(served, INPUTS, 2, cluster)
    five = forward(served, INPUTS, ranks=5)
    assert five.provenance["rank_check"] == "compared with a run on 2 ranks"
    wanted = INPUTS["k"] * (INPUTS["k"] + INPUTS["x"].sum())
    assert [two.misfit, five.misfit] == pytest.approx([wanted] * 2, rel=1e-14)


def test_a_partition_for_one_rank_count_has_no_reference(forward):
    def model(comm, inputs):
        mine = np.flatnonzero(np.asarray(inputs["owner"]) == comm.rank)
        eb.add_misfit(inputs["x"][mine] * comm.sum(inputs["x"][mine]))

    with pytest.warns(UserWarning, match="not compared with fewer ranks"):
        result = forward(model, INPUTS | {"owner": np.arange(24) % 4}, ranks=4)
    assert result.misfit == pytest.approx(INPUTS["x"].sum() ** 2, rel=1e-14)
    assert result.provenance["rank_check"].startswith("not compared")


def test_members_with_teams_are_compared_with_a_rank_for_each(forward):
    def model(comm, inputs):
        assert comm.size > 1
        member = comm.rank // max(comm.size // 2, 1)
        team = comm.split(member, comm.rank)
        start = inputs["starts"][member, share(team)]
        final = eb.time_loop(lambda t, n: along_a_rod(team, t, 0.1, True), start, 3)
        eb.add_misfit((final - inputs["seen"][member, share(team)]) ** 2)

    inputs = {"starts": np.random.default_rng(0).random((2, 24)), "seen": np.zeros((2, 24))}
    with pytest.raises(eb.RunError, match=r"on 8 ranks and .* on 2 ranks"):
        forward(model, inputs, ranks=8)


def failing_alone(error):
    def model(comm, inputs):
        if comm.size == 1:
            raise error
        eb.add_misfit(np.diff(inputs["x"][share(comm)]) ** 2)

    return model


@pytest.mark.parametrize("error", [KeyboardInterrupt, MemoryError, SystemExit])
def test_an_interruption_does_not_drop_the_comparison(error):
    with pytest.raises(error):
        eb.trace(failing_alone(error), INPUTS, ranks=2)


def test_a_model_that_fails_on_fewer_ranks_says_so():
    program = eb.trace(failing_alone(ValueError("needs two")), INPUTS, ranks=2)
    assert program.rank_check.startswith("not compared") and "needs two" in program.rank_check


def test_tracing_runs_nothing():
    def model(comm, inputs):
        eb.add_misfit(eb.for_loop(lambda x, _: np.sin(x[::-1]), inputs["x"][share(comm)], 2**30))

    assert standing(model) == COMPARED


@pytest.mark.parametrize("huge", [1, 20])
def test_huge_cells_excuse_no_mistake(gradient, huge):
    def model(comm, inputs):
        x, tau = inputs["x"][share(comm)], inputs["tau"][share(comm)]
        last = eb.time_loop(lambda t, n: along_a_rod(comm, t, inputs["k"], True) - t / tau, x, 6)
        eb.add_misfit(last**2)

    inputs = INPUTS | {"tau": np.r_[[1e20] * huge, np.linspace(5, 20, 24 - huge)]}
    with pytest.raises(eb.RunError, match="changes with the rank count"):
        gradient(model, inputs, wrt="tau", ranks=4, interpret=True)


def test_a_record_of_a_ranks_own_mean_is_refused(forward):
    def model(comm, inputs):
        x = inputs["x"][share(comm)]
        eb.add_misfit(x**2)
        eb.record("mean", x.mean())

    with pytest.raises(eb.TraceError, match=r"test_standing\.py:\d+.*`mean`.*`if comm.rank == 0`"):
        forward(model, INPUTS, ranks=4)


def test_a_compared_model_names_the_line_that_lost_the_proof(gradient):
    def model(comm, inputs):
        x = np.sin(eb.Grid(comm, (8, 8)).read(inputs["x"]))
        x = x[::-1]
        eb.add_misfit(np.cos(x) ** 2)

    inputs, line = {"x": np.arange(64.0).reshape(8, 8)}, model.__code__.co_firstlineno + 2
    traced = eb.trace(model, inputs, ranks=4)
    assert traced.unproved_at.endswith(f"test_standing.py:{line}")
    assert f"unproved at {traced.unproved_at}" in repr(gradient(traced, inputs, wrt="x"))
