"""What cannot run is refused before it runs or waits, through every interface."""

import re
import resource

import numpy as np
import pytest
from by_hand import await_up
from cases import FRUGAL, coastal, endless
from harness import MODELS, ask, ebbtide, eventually, finish, start

import ebbtide as eb

RECORDER = f"{MODELS}:recorder"


def recording(steps, every=1, asks=0):
    return {"x": np.ones(2**17), "steps": steps, "every": every, "asks": asks}


@pytest.fixture(scope="module")
def busy(tmp_path_factory):
    """A cluster whose one core is taken."""
    folder = tmp_path_factory.mktemp("busy")
    node = start("node", dir=folder, address="127.0.0.1:0", threads=1, memory="1GiB")
    try:
        eventually(lambda: ebbtide("machines", cluster=folder).returncode == 0, "the node")
        done = eb.submit("coastal", coastal(seed=40), ranks=2, cluster=folder)
        done.wait(progress=False)
        # Compiling the large program could outlast the time for screening a job, so it is kept now.
        other = endless()
        other["log_drag"] += 0.1
        first = eb.submit("coastal", other, ranks=2, cluster=folder, **FRUGAL)
        eventually(lambda: first.status().forward_steps, "the program to be compiled")
        first.cancel()
        hog = eb.submit("coastal", endless(), ranks=1, cluster=folder, **FRUGAL)
        eventually(lambda: hog.status().forward_steps, "the job to run")
        yield folder
    finally:
        node.kill()
        finish(node)


def test_a_result_that_cannot_be_saved_is_refused_before_any_step(desk):
    inputs = desk.save(recording(steps=2**21))
    message = desk.failure(inputs, RECORDER, status=2, ranks=1).splitlines()[-1]
    assert "the output `x` takes 2TiB" in message
    planned = ebbtide("plan", RECORDER, inputs, ranks=1)
    # The machine's free memory changes from one moment to the next.
    said, told = (re.sub(r"at most \S+", "", text) for text in (planned.stderr.strip(), message))
    assert (planned.returncode, said) == (2, told)

    seldom = desk.save(recording(steps=160_000, every=40_000))
    assert ask("plan", RECORDER, seldom, ranks=1)["result"]["most_bytes"] == 5 * 2**20


def test_an_impossible_job_does_not_queue(busy, desk):
    before = ask("status", cluster=busy)["jobs"]
    inputs, options = desk.save(coastal()), {"ranks": 2, "memory": "10KiB", "cluster": busy}
    message = ebbtide("plan", "coastal", inputs, **options).stderr
    assert "is too small" in message
    assert desk.failure(inputs, status=2, **options) == message
    submitted = ebbtide("submit", "coastal", inputs, **options)
    assert (submitted.returncode, submitted.stderr) == (2, message)
    for call in (eb.gradient, eb.forward, eb.submit):
        with pytest.raises(eb.Refused, match="is too small"):
            call("coastal", coastal(), **options)

    for arrays, words in [
        (recording(steps=160_000), "the output `x` takes 156.25GiB"),
        (recording(steps=50_000), "of memory on one machine"),
        (recording(steps=10**4, every=10**4), "the machines have 1GiB"),
    ]:
        options = {"ranks": 1, "max_recompute": 0.5, "cluster": busy}
        done = ebbtide("submit", RECORDER, desk.save(arrays), **options)
        assert done.returncode == 2
        assert words in done.stderr
    assert [job["job"] for job in ask("status", cluster=busy)["jobs"]] == [j["job"] for j in before]


def test_a_possible_job_queues_and_a_saved_one_needs_no_budget(busy):
    # A small job would not queue.
    large, options = endless(), FRUGAL | {"ranks": 2, "cluster": busy}
    waiting = eb.submit("coastal", large, **options)
    # A mistaken budget does not harm the job that waits with a right one.
    with pytest.raises(eb.Refused):
        eb.submit("coastal", large, **options | {"memory": "10KiB"})
    assert waiting.status().stage == "queued"
    waiting.cancel()
    saved = eb.gradient("coastal", coastal(seed=40), ranks=2, memory="10KiB", cluster=busy)
    assert saved.stats.reused


def test_machines_with_no_room_for_one_rank_refuse_the_job_and_name_a_word(node):
    def model(comm, inputs):
        x = eb.ones((12 << 20) // comm.size)
        eb.add_misfit(eb.time_loop(lambda x, n: np.sin(inputs["k"] * x), x, 2))

    for count, name in enumerate("abcd", 1):
        node(name, "127.0.0.1:0", memory="512MiB", threads=1, dir="desks")
        await_up("desks", count)
    options = {"ranks": 4, "wrt": "k", "cluster": "desks", "interpret": True, "progress": False}
    for memory in None, "400MiB":
        with pytest.raises(eb.Refused, match=r"the job needs .*`compare=False`"):
            eb.gradient(model, {"k": 0.5}, memory=memory, **options)
    eb.gradient(eb.trace(model, {"k": 0.5}, ranks=4, compare=False), {"k": 0.5}, **options)


def long_rod(comm, inputs):
    x = eb.ones((4 << 20) // comm.size)
    eb.add_misfit(eb.time_loop(lambda x, n: np.sin(inputs["k"] * x), x, 2))


@pytest.mark.parametrize(
    "compare",
    [False, pytest.param(True, marks=pytest.mark.xfail(strict=True, raises=eb.Refused))],
)
def test_machines_that_fit_the_jobs_own_ranks_have_room_to_compare(node, compare):
    node("desk", "127.0.0.1:0", memory="480MiB", threads=1)
    await_up("desk", 1)
    program = eb.trace(long_rod, {"k": 0.5}, ranks=2, compare=compare)
    eb.gradient(program, {"k": 0.5}, wrt="k", cluster="desk", interpret=True, progress=False)


def test_a_machine_that_fits_the_jobs_own_ranks_compares_a_forward_run_if_asked(node):
    node("desk", "127.0.0.1:0", memory="480MiB", threads=1)
    await_up("desk", 1)
    options = {"wrt": "k", "cluster": "desk", "interpret": True, "progress": False}
    with pytest.raises(eb.Refused, match=r'the job needs .*`compare="forward"`'):
        eb.gradient(long_rod, {"k": 0.5}, ranks=2, **options)
    program = eb.trace(long_rod, {"k": 0.5}, ranks=2, compare="forward")
    assert eb.gradient(program, {"k": 0.5}, **options).rank_check.endswith("a run on 1 rank")


def test_what_plan_accepts_for_several_machines_is_not_refused(node):
    def model(comm, inputs):
        def step(t, n):
            west = comm.sendrecv(t[-1:], (comm.rank + 1) % comm.size, (comm.rank - 1) % comm.size)
            mean = comm.allreduce(t.sum()) / 2**17
            return t + k * (np.concatenate([west, t[:-1]]) - t) + np.sin(t - mean) / 100

        own = slice(*(2**17 * (comm.rank + i) // comm.size for i in (0, 1)))
        k = inputs["k"][own]
        eb.add_misfit(eb.time_loop(step, inputs["x"][own], 30) ** 2)

    for count, size in enumerate([14, 10, 10], 1):
        node(f"n{count}", "127.0.0.1:0", memory=f"{size}MiB", threads=1, dir="desks")
        await_up("desks", count)
    inputs = {"k": np.full(2**17, 0.2), "x": np.linspace(0, 1, 2**17)}
    options = {"ranks": 8, "wrt": "k", "cluster": "desks", "interpret": True, "disk": 0}
    program = eb.trace(model, inputs, ranks=8, compare=False)
    try:
        eb.plan(program, inputs, **options)
    except eb.Refused:
        return
    eb.gradient(program, inputs, progress=False, **options)


def test_a_budget_that_the_machines_cannot_give_every_run_is_not_all_taken(node):
    def model(comm, inputs):
        def step(t, n):
            west = comm.sendrecv(t[-1:], (comm.rank + 1) % comm.size, (comm.rank - 1) % comm.size)
            return t + inputs["k"] * (np.concatenate([west, t[:-1]]) - np.sin(t))

        start, end = ((1 << 20) * (comm.rank + i) // comm.size for i in (0, 1))
        eb.add_misfit(eb.time_loop(step, eb.ones(end - start), 30) ** 2)

    node("desk", "127.0.0.1:0", memory="380MiB", threads=1)
    await_up("desk", 1)
    options = {"ranks": 4, "wrt": "k", "cluster": "desk", "interpret": True, "progress": False}
    for memory in "60MiB", "120MiB":
        result = eb.gradient(model, {"k": 0.1}, memory=memory, disk=0, fresh=True, **options)
        assert result.rank_check == "compared with a run on 1 rank"


def test_a_job_that_could_not_be_planned_once_is_refused_the_next_time(node):
    process = node("desk", "127.0.0.1:0", memory="1GiB")
    await_up("desk", 1)
    hog = eb.submit("coastal", endless(), ranks=1, cluster="desk", **FRUGAL)
    eventually(lambda: hog.status().forward_steps, "the job to run")
    options = {"ranks": 2, "memory": "10KiB", "cluster": "desk"}

    # A worker that inherits so small a stack dies as it starts.
    usual = resource.prlimit(process.pid, resource.RLIMIT_STACK)
    resource.prlimit(process.pid, resource.RLIMIT_STACK, (4096, usual[1]))
    eb.submit("coastal", coastal(), **options).cancel()
    resource.prlimit(process.pid, resource.RLIMIT_STACK, usual)
    with pytest.raises(eb.Refused, match="is too small"):
        eb.submit("coastal", coastal(), **options)
