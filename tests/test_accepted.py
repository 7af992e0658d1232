"""A job is refused when it is submitted, or never. What it lacks later only makes it wait."""

import shutil

import numpy as np
import pytest
from by_hand import await_up, free_address, kill
from faults import Job
from harness import ebbtide, eventually

import ebbtide as eb

ADMIN = {"cluster": "cluster.json"}


@pytest.fixture
def machine(node, monkeypatch, own_kernels):
    """Starts the node with this number. The first is the controller, and runs no jobs."""
    addresses = [free_address() for _ in range(2)]
    assert ebbtide("init", "cluster.json", controllers=addresses[0]).returncode == 0

    def start(n, rustc="/nowhere/rustc"):
        monkeypatch.setenv("RUSTC", rustc)
        return node(f"n{n}", addresses[n], threads=n, **ADMIN)

    start(0)
    await_up("cluster.json", 1)
    return start


def decay(comm, inputs):
    u = eb.time_loop(lambda u, n: u - 1e-9 * np.sin(u), inputs["x"][:], steps=int(inputs["steps"]))
    eb.add_misfit(u**2)


def submit(steps=3, **options):
    return eb.submit(
        decay, {"x": np.arange(2000.0), "steps": steps}, forward=True, **options, **ADMIN
    )


def until_it_says(job, words):
    def says():
        status = job.status()
        assert status.stage != "failed", status.note
        return words in (status.note or "")

    eventually(says, f"a note with `{words}`")


def test_a_job_waits_for_a_first_machine_unless_it_has_asked_for_a_number(machine):
    job = submit(interpret=True)
    with pytest.raises(eb.Refused, match="1 machines were asked for, and the cluster has 0"):
        submit(4, interpret=True, machines=1)
    until_it_says(job, "waiting for a machine")
    machine(1)
    job.wait(progress=False)


def test_only_a_new_job_is_turned_away_for_lack_of_a_compiler(machine):
    worker = machine(1, shutil.which("rustc"))
    await_up("cluster.json", 2)
    ahead = submit(10**7, interpret=True)
    Job(ahead.id, **ADMIN).until(lambda status: status["stage"] == "forward", "its steps")
    job = submit(10**7 + 1)
    kill(worker)
    ahead.cancel()
    worker = machine(1)
    until_it_says(job, "waiting for a machine with a compiler")
    with pytest.raises(eb.Error, match="/nowhere/rustc: No such file"):
        submit(5)
    kill(worker)
    machine(1, shutil.which("rustc"))
    Job(job.id, **ADMIN).until(lambda status: status["stage"] == "forward", "its steps")


def test_a_job_that_came_before_any_machine_waits_for_a_compiler(machine):
    job = submit()
    worker = machine(1)
    until_it_says(job, "waiting for a machine with a compiler")
    kill(worker)
    machine(1, shutil.which("rustc"))
    job.wait(progress=False)


def test_a_budget_that_fits_no_schedule_is_refused_before_any_machine_comes(machine):
    with pytest.raises(eb.Refused):
        submit(interpret=True, memory="1KiB")
