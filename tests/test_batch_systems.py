"""The embedded cluster under a batch system, which deals out cores, machines and memory."""

import os
import subprocess
from contextlib import contextmanager

import numpy as np
import psutil
import pytest
from harness import (
    EXECUTABLE,
    MODELS,
    descendants,
    eventually,
    finish,
    nodes,
    parsed,
    running,
    start,
)
from manual import skip


def gradient(desk, wrapper, steps, cells=64, **options):
    """Its misfit is `cells / (1 + steps)`."""
    inputs = desk.save({"x": np.ones(cells), "steps": steps}, f"{steps}.npz")
    usual = {"wrt": "x", "ranks": 2, "out": desk.folder / f"out{steps}.npz", "json": True}
    line = [*wrapper[1:], EXECUTABLE, "gradient", f"{MODELS}:decay", inputs]
    return start(*line, executable=wrapper[0], **usual | options)


@contextmanager
def long_task(desk, wrapper, **options):
    """It outlasts the block."""
    task = gradient(
        desk, wrapper, 10**6, cells=2**20, memory="256MiB", max_recompute=100, **options
    )
    try:
        eventually(lambda: running("worker", descendants([psutil.Process(task.pid)])), "a worker")
        yield
        assert task.poll() is None
    finally:
        task.terminate()
        print(finish(task).stderr)


def test_tasks_with_cores_of_their_own_have_nodes_of_their_own(desk, monkeypatch):
    monkeypatch.setenv("XDG_CACHE_HOME", str(desk.folder))
    cores = sorted(os.sched_getaffinity(0))
    if len(cores) < 2:
        skip("there is only one core")
    with long_task(desk, ["taskset", "-c", cores[0]]):
        second = gradient(desk, ["taskset", "-c", cores[1]], 3, interpret=True)
        assert parsed(finish(second))["misfit"] == pytest.approx(16)
        assert len(list(desk.folder.glob("ebbtide/*/node.lock"))) == 2
    assert parsed(finish(gradient(desk, ["taskset", "-c", cores[1]], 3)))["reused"]


def test_a_folder_that_another_machine_has_is_refused_by_name_until_it_is_free(empty_desk):
    def on(machine):
        boot = f'ip link set lo up && hostname {machine} && exec "$@"'
        return ["unshare", "--map-root-user", "--net", "--uts", "sh", "-c", boot, "sh"]

    def on_birch():
        return finish(gradient(empty_desk, on("birch"), 3, dir=empty_desk.store))

    if subprocess.run([*on("alder"), "true"]).returncode:
        skip("this system lets no user make a network of their own")
    with long_task(empty_desk, on("alder"), dir=empty_desk.store, threads=1):
        refused = on_birch()
    assert refused.returncode == 1 and "is in use on alder" in refused.stderr
    eventually(lambda: not nodes(empty_desk.store), "the first node to end")
    assert parsed(on_birch())["misfit"] == pytest.approx(16)


@pytest.mark.parametrize(("limit", "ranks"), [("-v", 2), ("-d", 2), ("-v", 32)])
def test_a_job_keeps_within_the_limits_of_its_process(empty_desk, monkeypatch, limit, ranks):
    """All its states would take 4 GiB."""
    monkeypatch.setenv("OPENBLAS_NUM_THREADS", "1")  # NumPy maps 40 MB for each.
    limited = ["sh", "-c", f'ulimit {limit} 2000000 && exec "$@"', "sh"]
    task = gradient(empty_desk, limited, 1023, cells=2**19, ranks=ranks, dir=empty_desk.store)
    report = parsed(finish(task))
    assert report["misfit"] == pytest.approx(2**9) and not report["recoveries"]
