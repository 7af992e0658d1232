"""A job that starts again with the careful adjoint gives the same bits, whatever fails and when."""

from signal import SIGKILL

import numpy as np
import pytest
from faults import SETTINGS, Cluster, place, strike
from harness import ebbtide, finish, parsed, workers
from holds import hold

import ebbtide as eb

MODEL, STEPS = f"{__file__}:many_divisions", 5000


def many_divisions(comm, inputs):
    """A tiny cell of `c` needs care, but only once all the steps have been reversed."""
    grid = eb.Grid(comm, inputs["c"].shape, exchange_every=1)
    c = grid.read(inputs["c"])

    def step(w, n):
        w = 0.5 * (w + grid.at(grid.exchange(w), y=1, x=1))
        for _ in range(12):
            # A root that may be of zero would give it the careful adjoint from the start.
            w = np.sqrt(np.maximum(c + w / (2 + w**2), 1e-300))
        return w

    eb.add_misfit(1 / (1 + 1 / c))
    eb.add_misfit(eb.time_loop(step, 1 + c, STEPS))


@pytest.fixture
def cluster(tmp_path):
    yield Cluster(tmp_path / "cluster", 3)
    ebbtide("down", dir=tmp_path / "cluster")


@pytest.mark.parametrize("plain_ranks", [False, True], ids=["blocks", "plain ranks"])
def test_faults_before_and_after_a_second_start(cluster, desk, plain_ranks):
    c = np.ones((24, 36))
    c[20, 30] = 1e-200
    inputs, options = desk.save({"c": c}), {"wrt": "c", "plain_ranks": plain_ranks}
    unbroken = parsed(
        finish(desk.start("gradient", MODEL, inputs, threads=2, **SETTINGS, **options))
    )
    assert unbroken["recoveries"] == 1
    hold(reverse=STEPS // 2)
    job = cluster.submit(inputs, MODEL, **options)

    before = job.checkpointed("reverse")
    strike(workers(cluster.folder), SIGKILL)
    first = job.resumed(before)
    hold(forward=STEPS // 2)
    second = job.until(lambda status: status["stage"] == "forward", "the second start")
    hold(forward=STEPS // 2, reverse=STEPS // 2)
    assert second["recoveries"] > first["recoveries"]
    assert place(second["resumed_from"]) == (0, 0)

    for sweep in ("forward", "reverse"):
        before = job.checkpointed(sweep)
        lead = cluster.nodes[before["nodes"][0]]
        with cluster.without(lead, SIGKILL):
            job.resumed(before, without=lead.address)
    assert job.checksum() == unbroken["checksum"]
