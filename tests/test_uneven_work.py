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


def test_a_loop_that_one_rank_runs_alone_costs_no_recovery(tmp_path):
    cluster, inputs = Cluster(tmp_path / "cluster", 2), {"k": 0.5}
    try:
        program = eb.trace(in_turns, inputs, ranks=2, compare=False)
        options = {"forward": True, "interpret": True, "machines": 2, "cluster": cluster.folder}
        job = Job(eb.submit(program, inputs, **options).id, cluster=cluster.folder)
        job.checkpointed("forward")
        time.sleep(20)
        status = job.status()
        assert (status["recoveries"], status["machines"]) == (0, 2), status["note"]
    finally:
        cluster.down()
