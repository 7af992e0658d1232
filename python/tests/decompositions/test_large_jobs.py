"""A job that has no room or no time for a run on one rank is compared with more ranks."""

import numpy as np
import pytest
from divided import along_a_rod, assert_refused, rod, share

import ebbtide as eb

pytestmark = pytest.mark.slow

LONG = {"x": np.random.default_rng(0).random(1 << 19), "k": 0.1}
TOO_LARGE = "not compared with one rank, for which it is too large, but with a run on"


def test_a_budget_takes_the_fewest_ranks_that_fit_and_changes_no_bit(gradient):
    program, options = eb.trace(rod(), LONG, ranks=16), {"wrt": "k", "interpret": True}
    roomy = gradient(program, LONG, memory="256MiB", **options)
    assert roomy.rank_check == "compared with a run on 1 rank"
    for mebibytes, ranks in (16, 5), (6, 15):
        with pytest.warns(UserWarning, match=f"{TOO_LARGE} {ranks} ranks"):
            tight = gradient(program, LONG, memory=f"{mebibytes}MiB", **options)
        assert tight.stats.peak_rank_bytes <= mebibytes << 20
        assert tight.checksum == roomy.checksum
        plan = eb.plan(program, LONG, memory=f"{mebibytes}MiB", **options)
        assert f"a run on {ranks} ranks" in str(plan)


def test_a_budget_changes_no_id_and_no_logbook(cluster, tmp_path):
    program = eb.trace(rod(steps=5), LONG, ranks=16)
    options = {"wrt": "k", "cluster": cluster, "interpret": True}
    jobs = []
    for memory in "16MiB", "256MiB":
        jobs.append(eb.submit(program, LONG, memory=memory, **options))
        jobs[-1].wait()
    assert jobs[0].id == jobs[1].id

    options |= {"logbook": tmp_path, "iterations": 1, "progress": False}
    with pytest.warns(UserWarning, match=TOO_LARGE):
        tight = eb.calibrate(program, LONG, memory="16MiB", **options)
    assert eb.calibrate(program, LONG, memory="256MiB", **options).logbook == tight.logbook


def test_a_mistake_is_found_with_no_room_for_one_rank(gradient, forward):
    assert_refused(gradient, rod(swaps_ends=True), 16, LONG, wrt="k", memory="16MiB")
    assert_refused(forward, rod(swaps_ends=True), 16, LONG, memory="4MiB")


def test_a_budget_with_no_room_for_any_comparison_is_refused_with_one_that_works(forward):
    program = eb.trace(rod(), LONG, ranks=4)
    with pytest.raises(eb.Refused, match="with which the job is compared") as refusal:
        forward(program, LONG, memory="1MiB", interpret=True)
    least = str(refusal.value).split("the job needs ")[1].split()[0]
    with pytest.warns(UserWarning, match=f"{TOO_LARGE} 9 ranks"):
        forward(program, LONG, memory=least, interpret=True)


def least_memory(run, program, **options):
    with pytest.raises(eb.Refused) as refusal:
        run(program, LONG, memory="1KiB", interpret=True, **options)
    return str(refusal.value).split("the job needs ")[1].split()[0]


def test_a_budget_that_fits_the_jobs_own_ranks_has_room_to_compare(forward):
    least = least_memory(forward, eb.trace(rod(), LONG, ranks=2, compare=False))
    with pytest.warns(UserWarning, match=f"{TOO_LARGE} 9 ranks"):
        forward(rod(), LONG, ranks=2, memory=least, interpret=True)
    assert_refused(forward, rod(swaps_ends=True), 2, LONG, memory=least)


def solver(comm, inputs):
    def apply(x):
        return along_a_rod(comm, x, -inputs["k"])

    x = inputs["x"][share(comm, 240_000)]
    eb.add_misfit(eb.conjugate_gradient(comm, apply, x, tolerance=0.1, most=2000) ** 2)


def relay(comm, inputs):
    """It has open receives, peers that are traced, teams and terms of its own."""

    def step(t, n):
        comm.send(t[:1] * 0 + comm.rank, (comm.rank + n + 1) % comm.size)
        status = eb.Status()
        sender = comm.recv((1,), eb.ANY_SOURCE, status=status)
        eb.check(status.source == sender[0], "the source is another rank")
        eb.check(team.allreduce(1.0) == team.size, "the team has other members")
        return along_a_rod(comm, t, inputs["k"]) / (1 + 1e-9 * comm.allreduce(t.sum()))

    x, team = inputs["x"][share(comm, len(inputs["x"]))], comm.split(comm.rank % 2)
    t = eb.time_loop(step, x, 9, until=lambda t: comm.sum(t) < 0.999 * comm.sum(x))
    eb.add_misfit(t**2)
    eb.add_misfit(t[0], own=True)


@pytest.mark.parametrize("model", [rod(steps=20), solver, relay], ids=["rod", "solver", "relay"])
def test_the_least_budget_of_a_gradient_has_room_to_compare(gradient, model):
    alone, options = eb.trace(model, LONG, ranks=3, compare=False), {"wrt": "k", "interpret": True}
    # Terms of its own run the job's ranks twice, which takes a little more.
    least = least_memory(
        gradient, eb.trace(model, LONG, ranks=3) if model is relay else alone, wrt="k"
    )
    with pytest.warns(UserWarning, match=f"{TOO_LARGE} 4 ranks"):
        tight = gradient(model, LONG, ranks=3, memory=least, **options)
    assert tight.checksum == gradient(alone, LONG, **options).checksum


def test_a_right_model_that_looks_wrong_runs_with_no_room_for_one_rank(forward):
    def model(comm, inputs):
        x, root = inputs["x"][share(comm, len(inputs["x"]))], 1 % comm.size
        eb.add_misfit(
            comm.gatherv(x[:1] * 0, [1] * comm.size, root=np.where(inputs["k"] > 0, root, 0))
        )
        rod()(comm, inputs)

    with pytest.warns(UserWarning, match=TOO_LARGE):
        forward(model, LONG, ranks=16, memory="4MiB", interpret=True)


def long_rod(swaps_ends, steps):
    """It could run for very long, but stops after a step."""

    def model(comm, inputs):
        def step(t, n):
            return along_a_rod(comm, t, inputs["k"], swaps_ends)

        x = inputs["x"][share(comm, len(inputs["x"]))]
        eb.add_misfit(eb.time_loop(step, x, steps, until=lambda t: comm.sum(t) > 0) ** 2)

    return model


def test_a_job_that_would_take_days_on_one_rank_has_other_cuts_and_says_so(forward):
    with pytest.warns(UserWarning, match="not compared with one rank"):
        result = forward(long_rod(False, 2 * 10**6), LONG, ranks=8, interpret=True)
        assert_refused(forward, long_rod(True, 2 * 10**6), 8, LONG)
    assert result.rank_check == f"{TOO_LARGE} 3 ranks"


def with_a_shared_mistake(steps):
    def model(comm, inputs):
        long_rod(False, steps)(comm, inputs)
        if comm.rank == 0:
            comm.send(inputs["k"] * (comm.size == 1), 0)
            eb.add_misfit(comm.recv((), 0))

    return model


def test_a_mistake_that_all_counts_share_is_found_in_a_very_large_job(forward):
    assert_refused(forward, with_a_shared_mistake(10**6), 8, {"x": np.ones(100_000), "k": 0.1})


def test_a_mistake_that_all_counts_share_is_found_with_room_for_a_forward_run(gradient):
    def model(comm, inputs, is_wrong=True):
        rod(steps=200)(comm, inputs)
        if comm.rank == 0:
            comm.send(inputs["k"] * (comm.size == 1 or not is_wrong), 0)
            eb.add_misfit(comm.recv((), 0))

    inputs, options = {"x": LONG["x"][:50_000], "k": 0.1}, {"wrt": "k", "memory": "6MiB", "disk": 0}
    assert_refused(gradient, model, 8, inputs, **options)
    with pytest.warns(UserWarning, match=f"{TOO_LARGE} .* Only its misfit was compared with one"):
        gradient(lambda *given: model(*given, False), inputs, ranks=8, interpret=True, **options)


def test_a_count_whose_misfit_is_not_one_ranks_fails_no_job(gradient):
    def model(comm, inputs):
        rod(steps=200)(comm, inputs)
        eb.add_misfit((comm.allreduce(inputs["x"][share(comm, 16)].mean()) / comm.size) ** 2)

    inputs, options = {"x": LONG["x"][:50_000], "k": 0.1}, {"wrt": "k", "memory": "6MiB", "disk": 0}
    with pytest.warns(UserWarning, match="too large. Only its misfit was, since"):
        gradient(model, inputs, ranks=8, interpret=True, **options)


def test_a_sum_that_only_the_other_division_cuts_needs_a_tolerance(forward):
    def model(comm, inputs, tolerance=1e-8):
        eb.rank_tolerance(tolerance)
        rod()(comm, inputs)
        team = comm.split(comm.rank // 3 if comm.size > 2 else comm.rank)
        start = team.allreduce(inputs["x"][share(team)].sum()) % 0.9
        if comm.rank == 0:
            eb.add_misfit(eb.time_loop(lambda y, n: 4 * y * (1 - y), start, 200))
        else:
            eb.time_loop(lambda y, n: y, start, 200)

    least = least_memory(forward, eb.trace(model, LONG, ranks=2, compare=False))
    with pytest.warns(UserWarning, match=f"{TOO_LARGE} 9 ranks"):
        forward(lambda *given: model(*given, 1e-4), LONG, ranks=2, memory=least, interpret=True)
    assert_refused(forward, model, 2, LONG, memory=least)


def test_a_check_that_fails_only_on_one_rank_excuses_no_mistake(gradient):
    def model(comm, inputs, swaps_ends=True):
        eb.check(inputs["k"] * comm.size > 0.15, "there is no room")
        rod(swaps_ends, steps=200)(comm, inputs)

    inputs, options = {"x": LONG["x"][:50_000], "k": 0.1}, {"wrt": "k", "memory": "6MiB", "disk": 0}
    assert_refused(gradient, model, 8, inputs, **options)
    with pytest.warns(UserWarning, match=rf"{TOO_LARGE} \d+ ranks$"):
        gradient(lambda *given: model(*given, False), inputs, ranks=8, interpret=True, **options)


def test_a_job_with_no_room_for_one_rank_warns_of_what_it_cannot_find(forward):
    with pytest.warns(UserWarning, match=TOO_LARGE):
        forward(with_a_shared_mistake(2), LONG, ranks=16, memory="4MiB", interpret=True)
    assert_refused(forward, with_a_shared_mistake(2), 16, LONG)


def test_a_count_that_drops_cells_is_no_reference():
    def model(comm, inputs):
        cells = len(inputs["x"]) // comm.size
        x = inputs["x"][comm.rank * cells : (comm.rank + 1) * cells][::-1]
        eb.add_misfit(eb.time_loop(lambda x, n: np.sin(x), x, 10**8))

    with pytest.warns(UserWarning, match="but with a run on 4 ranks"):
        eb.trace(model, {"x": np.ones(1 << 17)}, ranks=8)


def coloured(arange):
    def model(comm, inputs):
        x = inputs["x"][share(comm, len(inputs["x"]))]

        def step(t, n):
            return np.where(arange(len(t)) % 2 == n % 2, along_a_rod(comm, t, 0.1), t)

        eb.add_misfit(eb.time_loop(step, x, 4) ** 2)

    return model


def test_a_model_that_needs_even_shares_runs_with_no_room_for_one_rank(forward):
    with pytest.warns(UserWarning, match=f"{TOO_LARGE} [24] ranks"):
        forward(coloured(np.arange), LONG, ranks=8, memory="12MiB", interpret=True)


@pytest.mark.xfail(strict=True, raises=eb.RunError, reason="it is wrong on the count that fits")
def test_a_model_whose_colours_are_traced_runs_with_no_room_for_one_rank(forward):
    model = coloured(lambda cells: np.cumsum(eb.ones(cells)))
    forward(model, LONG, ranks=8, memory="16MiB", interpret=True)
