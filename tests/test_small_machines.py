"""A refusal comes at submission. A later lack of memory only makes a job wait."""

import re
import shutil
from contextlib import nullcontext

import numpy as np
import pytest
from by_hand import await_up, free_address, kill
from faults import Job
from harness import ask, ebbtide, eventually

import ebbtide as eb

ADMIN = {"cluster": "cluster.json"}


@pytest.fixture
def machine(node):
    """Starts the node with this number. The first is the controller."""
    addresses = [free_address() for _ in range(3)]
    assert ebbtide("init", "cluster.json", controllers=addresses[0]).returncode == 0
    return lambda n, mib, **more: node(f"n{n}", addresses[n], memory=f"{mib}MiB", **ADMIN, **more)


def until_it_runs(job):
    return job.until(lambda status: status["stage"] == "forward", "its steps")


def plate(comm, inputs):
    grid = eb.Grid(comm, inputs["k"].shape, halo=1)
    k = grid.read(inputs["k"])

    def step(c, n):
        p = grid.exchange(c)
        c = c + k * (grid.at(p, x=1) + grid.at(p, y=1) + grid.at(p, y=-1) - 3 * c)
        for i in range(4):
            c = c + 1e-3 * np.sin(3 * c + i)
        return c

    eb.add_misfit(eb.time_loop(step, grid.read(inputs["c"]), 10**5) ** 2)


def test_blocks_wait_for_the_one_machine_that_suits_their_budget(machine):
    inputs = {"k": np.full((384, 384), 0.1), "c": np.ones((4, 384, 384))}
    program = eb.trace(plate, inputs, ranks=4)
    options = {"wrt": "k", "max_recompute": 20, "disk": 0}
    with pytest.raises(eb.Refused) as refusal:
        eb.plan(program, inputs, memory="1MiB", threads=1, **options)
    least = float(re.search(r"needs ([\d.]+)MiB", str(refusal.value))[1])
    options["memory"] = f"{least}MiB"
    *_, large = (machine(n, mib) for n, mib in enumerate([3 * least, 3 * least, 20 * least]))
    await_up("cluster.json", 3)
    with pytest.raises(eb.Refused, match="a memory budget"):
        eb.submit(program, inputs, ranks_per_process=1, **options, **ADMIN)
    job = Job(eb.submit(program, inputs, **options, **ADMIN).id, **ADMIN)
    until_it_runs(job)
    kill(large)
    assert "a memory budget" in job.resting()["note"]
    machine(2, 20 * least)
    until_it_runs(job)


def tide(comm, inputs):
    def step(x, n):
        part = np.s_[comm.rank : comm.rank + 1, :]
        eb.when(n % 10**5 == 0, lambda: eb.record("level", x[None], shape=(2, 4096), at=part))
        return np.cos(x + inputs["k"])

    eb.add_misfit(eb.time_loop(step, eb.ones(4096), 500 * 10**5), own=True)


def test_the_machine_that_can_gather_the_result_gets_the_first_seat_back(machine):
    machine(0, 100)
    large = machine(1, 1024)
    await_up("cluster.json", 2)
    program = eb.trace(tide, {"k": 0.5}, ranks=2, compare=False)
    options = {"forward": True, "interpret": True, "machines": 2}
    job = Job(eb.submit(program, {"k": 0.5}, **options, **ADMIN).id, **ADMIN)
    until_it_runs(job)
    kill(large)
    assert "gathering" in job.resting()["note"]
    other = eb.submit(bowl, {"k": 0.5}, ranks=1, forward=True, interpret=True, **ADMIN)
    until_it_runs(Job(other.id, **ADMIN))
    other.cancel()
    machine(1, 1024)
    assert until_it_runs(job)["machines"] == 2


def bowl(comm, inputs):
    field = inputs["k"] * eb.ones(1 << 19)
    eb.add_misfit(eb.time_loop(lambda u, n: np.sin(u + field), field, 10**6), own=True)


def test_jobs_wait_for_the_rest_of_a_new_allocation(node):
    def start(name, count):
        started = node(name, "127.0.0.1:0", memory="140MiB", threads=2, dir="jobs")
        await_up("jobs", count)
        return started

    first = start("a", 1), start("b", 2)
    program = eb.trace(bowl, {"k": 0.5}, ranks=2, compare=False)
    options = {"wrt": "k", "interpret": True, "disk": 0, "max_recompute": 15, "cluster": "jobs"}
    with pytest.raises(eb.Refused, match="the machines have"):
        eb.plan(program, {"k": 0.5}, machines=1, **options)
    submitted = [eb.submit(program, {"k": k}, **options) for k in (0.5, 0.6)]
    jobs = [Job(it.id, cluster="jobs") for it in submitted]
    kill(*first)
    start("c", 1)
    for job in jobs:
        job.resting()
    start("d", 2)
    while jobs:
        runner = eventually(
            lambda: [it for it in jobs if it.status()["stage"] == "forward"], "one"
        )[0]
        jobs.remove(runner)
        ask("cancel", runner.id, cluster="jobs")


def flood(comm, inputs):
    def step(x, n):
        part = np.s_[comm.rank : comm.rank + 1, :]
        eb.when(x[0] > -5, lambda: eb.record("level", x[None], shape=(4, 4096), at=part))
        return np.cos(x + inputs["k"])

    eb.add_misfit(eb.time_loop(step, eb.ones(4096), 3000), own=True)


@pytest.mark.parametrize("fate", ["drained", "stopped"])
def test_rows_that_outgrow_a_machine_await_no_other_of_its_size(machine, fate):
    _, second = machine(0, 128), machine(1, 128)
    await_up("cluster.json", 2)
    (spare,) = (it["address"] for it in ask("machines", **ADMIN)["machines"] if not it["leader"])
    if fate == "drained":
        ask("drain", spare, **ADMIN)
    else:
        kill(second)
        await_up("cluster.json", 1)
    program = eb.trace(flood, {"k": 0.5}, ranks=4, compare=False)
    job = eb.submit(program, {"k": 0.5}, forward=True, interpret=True, **ADMIN)
    eventually(lambda: job.status().stage == "failed", "its end")
    assert "Record fewer steps" in job.status().note


def test_a_plan_counts_on_a_drained_machine_as_a_submission_does(machine):
    machine(0, 100), machine(1, 1024)
    (large,) = (it["address"] for it in await_up("cluster.json", 2) if not it["leader"])
    ask("drain", large, **ADMIN)
    program = eb.trace(bowl, {"k": 0.5}, ranks=2, compare=False)
    options = {"wrt": "k", "interpret": True, "disk": 0, "max_recompute": 15} | ADMIN
    eb.submit(program, {"k": 0.5}, **options).cancel()
    eb.plan(program, {"k": 0.5}, **options)


UNTOLD = pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="only a path tells")


@pytest.mark.parametrize(
    "place", ["cluster.json", "shared", pytest.param("copy.json", marks=UNTOLD)]
)
def test_a_plan_counts_on_a_machine_that_is_down_if_a_submission_does(machine, node, place):
    def start(n, mib):
        if is_shared:
            return node(f"n{n}", free_address(), dir="shared", memory=f"{mib}MiB")
        return machine(n, mib)

    is_shared = place != "cluster.json"
    start(0, 100)
    if place == "copy.json":
        await_up("shared", 1)
        shutil.copy("shared/cluster.json", place)
    await_up(place, 1)
    large = start(1, 1024)
    await_up(place, 2)
    kill(large)
    await_up(place, 1)
    program = eb.trace(bowl, {"k": 0.5}, ranks=2, compare=False)
    options = {"wrt": "k", "interpret": True, "disk": 0, "max_recompute": 15, "cluster": place}
    for request in eb.submit, eb.plan:
        # The nodes of a shared folder's earlier allocation never come back.
        with pytest.raises(eb.Refused) if is_shared else nullcontext():
            request(program, {"k": 0.5}, **options)
