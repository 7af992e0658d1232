"""No budget and no length of run changes what a job is compared with."""

import numpy as np
import pytest
from divided import along_a_rod, assert_refused, rod, share

import ebbtide as eb

LONG = {"x": np.random.default_rng(0).random(1 << 18), "k": 0.1}
COMPARED = "compared with a run on 1 rank"


def least_memory(program, **options):
    with pytest.raises(eb.Refused) as refusal:
        eb.plan(program, LONG, wrt="k", memory="1KiB", interpret=True, **options)
    return str(refusal.value).split("the job needs ")[1].split()[0]


def with_a_shared_mistake(model, hide=lambda k: k):
    """Every count above one has the same wrong answer."""

    def mistaken(comm, inputs):
        model(comm, inputs)
        if comm.rank == 0:
            comm.send(hide(inputs["k"][()]) * (comm.size == 1), 0)
            eb.add_misfit(comm.recv((), 0))

    return mistaken


def test_the_serial_run_has_the_budgets_of_all_the_ranks(gradient):
    program, options = eb.trace(rod(), LONG, ranks=16), {"wrt": "k", "interpret": True}
    roomy = gradient(program, LONG, memory="256MiB", **options)
    for memory in "4MiB", least_memory(program):
        tight = gradient(program, LONG, memory=memory, **options)
        assert (tight.rank_check, tight.checksum) == (COMPARED, roomy.checksum)
        assert 4 << 20 < tight.stats.peak_rank_bytes < 64 << 20


def test_a_small_budget_hides_no_mistake(gradient, forward):
    for model in rod(swaps_ends=True), with_a_shared_mistake(rod()):
        assert_refused(gradient, model, 16, LONG, wrt="k", memory="4MiB")
        assert_refused(forward, model, 16, LONG, memory="2MiB")


def test_a_budget_changes_no_id_and_no_logbook(cluster, tmp_path):
    program = eb.trace(rod(steps=5), LONG, ranks=16)
    options = {"wrt": "k", "cluster": cluster, "interpret": True}
    jobs = []
    for memory in "4MiB", "256MiB":
        jobs.append(eb.submit(program, LONG, memory=memory, **options))
        jobs[-1].wait()
    assert jobs[0].id == jobs[1].id

    options |= {"logbook": tmp_path, "iterations": 1, "progress": False}
    tight = eb.calibrate(program, LONG, memory="4MiB", **options)
    assert eb.calibrate(program, LONG, memory="256MiB", **options).logbook == tight.logbook


def test_a_job_with_no_room_is_refused_and_may_have_its_forward_run_compared(gradient):
    def program(model, compare="forward"):
        return eb.trace(model, LONG, ranks=4, compare=compare)

    right, options = rod(steps=40), {"wrt": "k", "disk": 0}
    with pytest.raises(eb.Refused, match=r'the job needs .* `compare="forward"`'):
        gradient(program(right, True), LONG, memory="1MiB", interpret=True, **options)
    result = gradient(program(right), LONG, interpret=True, **options)
    assert result.rank_check == f"not compared in its gradient. Its forward run is {COMPARED}"
    alone = gradient(program(right, False), LONG, interpret=True, **options)
    whole = gradient(program(right, True), LONG, interpret=True, **options)
    assert result.checksum == alone.checksum
    assert result.stats.peak_rank_bytes < whole.stats.peak_rank_bytes
    assert_refused(gradient, program(with_a_shared_mistake(right)), 4, LONG, **options)


def solver(comm, inputs):
    def apply(x):
        return along_a_rod(comm, x, -inputs["k"])

    x = inputs["x"][share(comm, 24_000)]
    eb.add_misfit(eb.conjugate_gradient(comm, apply, x, tolerance=0.1, most=200) ** 2)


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
    eb.add_misfit(t[0], compare=False)


@pytest.mark.parametrize("model", [rod(steps=20), solver, relay], ids=["rod", "solver", "relay"])
def test_the_budget_that_a_refusal_names_has_room_for_one_rank(gradient, model):
    program, options = eb.trace(model, LONG, ranks=3), {"wrt": "k", "interpret": True}
    tight = gradient(program, LONG, memory=least_memory(program), **options)
    assert COMPARED in tight.rank_check
    alone = eb.trace(program, LONG, compare=False)
    assert tight.checksum == gradient(alone, LONG, **options).checksum


def test_a_generous_bound_on_the_steps_hides_no_mistake(forward):
    def model(comm, inputs):
        def step(t, n):
            return along_a_rod(comm, t, inputs["k"])

        x = inputs["x"][share(comm, len(inputs["x"]))]
        eb.add_misfit(eb.time_loop(step, x, 10**7, until=lambda t: comm.sum(t) > 0) ** 2)

    assert forward(model, LONG, ranks=8, interpret=True).rank_check == COMPARED
    assert_refused(forward, with_a_shared_mistake(model), 8, LONG)


@pytest.mark.parametrize("arange", [np.arange, lambda cells: np.cumsum(eb.ones(cells))])
def test_a_model_that_needs_even_shares_runs_in_a_small_budget(forward, arange):
    def model(comm, inputs):
        def step(t, n):
            return np.where(arange(len(t)) % 2 == n % 2, along_a_rod(comm, t, 0.1), t)

        eb.add_misfit(eb.time_loop(step, inputs["x"][share(comm, len(inputs["x"]))], 4) ** 2)

    assert forward(model, LONG, ranks=8, memory="8MiB", interpret=True).rank_check == COMPARED


def test_a_disk_with_no_room_weakens_no_comparison():
    program = eb.trace(rod(steps=4000), LONG, ranks=4)
    options = {"wrt": "k", "interpret": True, "memory": least_memory(program, disk="200MiB")}
    assert "a run on 1 rank" in str(eb.plan(program, LONG, disk="200MiB", **options))
    with pytest.raises(eb.Refused, match="with which the job is compared"):
        eb.plan(program, LONG, disk=0, **options)
