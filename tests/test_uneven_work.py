"""A machine that has more to do than the others is not taken for a slow one."""

import time

import numpy as np
from faults import Cluster, Job

import ebbtide as eb


def in_turns(comm, inputs):
    """Each rank does nearly all the work of one loop, as the first does in a comparison."""
    k, other = inputs["k"][...], (comm.rank + 1) % comm.size
    for turn in range(comm.size):

        def step(x, n):
            return np.sin(x + k + comm.sendrecv(x[:1], other, other))

        start = eb.ones(1 << 20 if comm.rank == turn else 1)
        eb.add_misfit(eb.time_loop(step, start, 10**6), own=True)


def by_the_data(comm, inputs):
    k, other = inputs["k"][...], (comm.rank + 1) % comm.size

    def step(x, n):
        x = x + comm.sendrecv(x[:1], other, other)
        return eb.when(
            k > comm.rank, lambda: eb.for_loop(lambda y, i: np.sin(y), x, 200), lambda: x * 0
        )

    eb.add_misfit(eb.time_loop(step, eb.ones(1 << 14), 10**6), own=True)


def watch(model, seconds, folder):
    cluster, inputs = Cluster(folder / "cluster", 2), {"k": 0.5}
    try:
        program = eb.trace(model, inputs, ranks=2, compare=False)
        options = {"forward": True, "interpret": True, "machines": 2, "cluster": cluster.folder}
        job = Job(eb.submit(program, inputs, **options).id, cluster=cluster.folder)
        job.checkpointed("forward")
        end = time.monotonic() + seconds
        status = job.until(lambda it: it["recoveries"] or time.monotonic() > end, "the watch's end")
        assert not status["recoveries"], status["note"]
        assert status["machines"] == 2
    finally:
        cluster.down()


def test_a_loop_that_one_rank_runs_alone_costs_no_recovery(tmp_path):
    watch(in_turns, 20, tmp_path)


def test_nor_does_work_that_the_data_gives_to_one_rank(tmp_path):
    watch(by_the_data, 20, tmp_path)
