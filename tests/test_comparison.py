"""A job that is compared with a run on one rank keeps its verdict and its bits through faults."""

from signal import SIGKILL

import numpy as np
import pytest
from faults import Cluster, send
from harness import MODELS, ebbtide, workers
from test_security import request

STEPS = 20_000
MODEL = f"{MODELS}:rod_by_hand"


@pytest.fixture
def cluster(tmp_path):
    cluster = Cluster(tmp_path / "cluster", 3)
    yield cluster
    cluster.down()


def broken_job(cluster, inputs):
    """Loses its workers once in each sweep."""
    job = cluster.submit(inputs, MODEL, wrt="x")
    for sweep in ("forward", "reverse"):
        before = job.checkpointed(sweep)
        send(workers(cluster.folder), SIGKILL)
        job.resumed(before)
    return job


def rod(desk, leak):
    return desk.save({"x": np.random.default_rng(0).random(48), "steps": STEPS, "leak": leak})


def test_a_right_model_gives_the_same_bits(cluster, desk):
    inputs = rod(desk, leak=0.0)
    unbroken = cluster.ask("gradient", MODEL, inputs, ranks=6, wrt="x", out=desk.folder / "a.npz")
    assert (unbroken["rank_check"], unbroken["steps"]) == ("compared with a run on 1 rank", STEPS)
    job = broken_job(cluster, inputs)
    assert job.checksum() == unbroken["checksum"]
    resumed = cluster.ask("result", job.id, out=desk.folder / "b.npz")
    assert (resumed["rank_check"], resumed["steps"]) == (unbroken["rank_check"], STEPS)


def test_a_mistake_in_the_first_step_is_remembered(cluster, desk):
    job = broken_job(cluster, rod(desk, leak=1e-4))
    for command in ("wait", "result"):
        out = {"out": desk.folder / "wrong.npz"} if command == "result" else {}
        done = ebbtide(command, job.id, cluster=cluster.folder, **out)
        assert done.returncode == 1 and "changes with the rank count" in done.stderr
    assert not (desk.folder / "wrong.npz").exists()
    status, answer = request(cluster.folder, "GET", f"/v1/jobs/{job.id}/result.npz")
    assert status >= 400 and "changes with the rank count" in answer
