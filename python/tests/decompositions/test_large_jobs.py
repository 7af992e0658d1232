"""A job that has no room or no time for a run on one rank is compared with more ranks."""

import numpy as np
import pytest
from divided import along_a_rod, assert_refused, rod, share

import ebbtide as eb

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
    with pytest.warns(UserWarning, match=f"{TOO_LARGE} 3 ranks"):
        forward(program, LONG, memory=least, interpret=True)


@pytest.mark.xfail(strict=True, raises=eb.Refused, reason="both runs are in memory at once")
def test_a_budget_that_fits_the_jobs_own_ranks_has_room_to_compare(forward):
    with pytest.raises(eb.Refused) as refusal:
        forward(eb.trace(rod(), LONG, ranks=2, compare=False), LONG, memory="1MiB", interpret=True)
    least = str(refusal.value).split("the job needs ")[1].split()[0]
    forward(rod(), LONG, ranks=2, memory=least, interpret=True)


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


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="only one rank can show it")
@pytest.mark.filterwarnings("ignore:.*not compared with one rank")
def test_a_mistake_that_all_counts_share_is_found_with_no_room_for_one_rank(forward):
    assert_refused(forward, with_a_shared_mistake(2), 16, LONG, memory="4MiB")


def test_a_count_that_drops_cells_is_no_reference():
    def model(comm, inputs):
        cells = len(inputs["x"]) // comm.size
        x = inputs["x"][comm.rank * cells : (comm.rank + 1) * cells]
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
