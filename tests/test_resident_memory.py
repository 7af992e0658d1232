"""P5 as the operating system sees it: workers stay near their budgets, whatever they are doing."""

from contextlib import suppress
from pathlib import Path
from signal import SIGKILL

import numpy as np
import pytest
from by_hand import await_up
from faults import strike
from harness import eventually, nodes, workers

import ebbtide as eb

MIB = 2**20
# What docs/memory.md leaves outside the budget of a worker with one thread, and the program itself.
BESIDES = 60 * MIB
FRUGAL = {"wrt": "x", "max_recompute": float("inf"), "disk": 0, "interpret": True}


@pytest.fixture
def cluster(node, tmp_path):
    node("desk", "127.0.0.1:0", memory="2GiB", dir=tmp_path / "desk")
    await_up("desk", 1)
    return tmp_path / "desk"


def peak(cluster):
    """The most that any worker has had resident, without its files."""
    most = 0
    for worker in workers(cluster):
        with suppress(OSError, KeyError):
            lines = Path(f"/proc/{worker.pid}/status").read_text().splitlines()
            kib = {line.split(":")[0]: line.split()[1] for line in lines if line.endswith("kB")}
            most = max(most, (int(kib["VmHWM"]) - int(kib["RssFile"])) * 1024)
    assert most
    return most


def saved_steps(job):
    checkpoint = vars(job.status()).get("checkpoint")
    return checkpoint["forward_steps"] if checkpoint else 0


def resume(job, cluster):
    saved = saved_steps(job)
    strike(workers(cluster), SIGKILL)
    eventually(lambda: job.status().recoveries, "a recovery")
    eventually(lambda: job.status().forward_steps > saved + 100, "the job to go on")


def test_a_resumed_rank_holds_neither_its_rows_nor_a_second_copy_of_its_arrays(cluster):
    def model(comm, inputs):
        table = eb.ones(100 * MIB // 8) * inputs["level"]

        def step(x, n):
            eb.when(n < 800, lambda: eb.record("field", x))
            return np.sin(x + table[n])

        eb.add_misfit(eb.time_loop(step, inputs["x"][:], 10_000_000) ** 2)

    inputs = {"x": np.linspace(0, 1, 8192), "level": 1.0}
    job = eb.submit(model, inputs, ranks=1, memory=420 * MIB, cluster=cluster, **FRUGAL)
    eventually(lambda: saved_steps(job) > 800, "a checkpoint")
    resume(job, cluster)
    # It holds the table, and the ones that it was made from.
    assert peak(cluster) < 200 * MIB + BESIDES


def test_a_rank_that_sends_to_many_holds_no_copy_for_each(cluster):
    def model(comm, inputs):
        def step(x, n):
            if comm.rank > 0:
                return 0.9 * x + 1e-6 * np.sum(np.sin(comm.recv(2**19, 0)[::64] * x))
            field = inputs["wind"][n % 2]
            for rank in range(1, comm.size):
                comm.send(field, rank)
            return x

        eb.add_misfit(eb.time_loop(step, inputs["x"][comm.rank], 1000) ** 2, own=True)

    inputs = {"x": np.ones(24), "wind": np.ones((2, 2**19))}
    options = {"ranks": 24, "ranks_per_process": 1, "memory": 32 * MIB, "cluster": cluster}
    job = eb.submit(model, inputs, **options, **FRUGAL)
    eventually(lambda: job.status().forward_steps > 10, "some steps")
    assert peak(cluster) < 32 * MIB + BESIDES


def test_the_workers_of_a_machine_share_its_room_for_rows_that_data_decides(node):
    def model(comm, inputs):
        def step(u, n):
            eb.record(f"frames{comm.rank}", u)
            return u + 1

        start = inputs["x"][:]
        end = eb.time_loop(step, start, 10_000, until=lambda u: comm.sum(u[0]) >= 8 * 250)
        eb.add_misfit(end, own=True)

    node("desk", "127.0.0.1:0", memory="256MiB")
    await_up("desk", 1)
    options = {"ranks": 8, "ranks_per_process": 1, "memory": "4MiB", "cluster": "desk"}
    job = eb.submit(model, {"x": np.zeros(2**14)}, **options, **FRUGAL)
    # Each has less than the machine can save. The merge would find out only once it held them all.
    with pytest.raises(eb.Refused, match="the ranks' parts of the result have passed"):
        job.wait(progress=False)


def test_one_worker_may_take_the_room_for_rows_that_the_others_leave(node):
    def model(comm, inputs):
        assert comm.size == 8

        def step(u, n):
            is_due = (inputs["writer"] == comm.rank) & (n < 200)
            eb.when(is_due, lambda: eb.record(f"frames{comm.rank}", u))
            return u + 1

        eb.add_misfit(eb.time_loop(step, inputs["x"][:], 1000), own=True)

    node("desk", "127.0.0.1:0", memory="512MiB")
    await_up("desk", 1)
    options = {"ranks": 8, "ranks_per_process": 1, "memory": "8MiB", "cluster": "desk"}
    inputs = {"x": np.zeros(2**14), "writer": 3.0}
    eb.gradient(eb.trace(model, inputs, ranks=8, compare=False), inputs, **options, **FRUGAL)


def submit_rows(node, rows):
    def model(comm, inputs):
        def step(u, n):
            eb.record("frames", u)
            return u + 1

        eb.add_misfit(eb.time_loop(step, inputs["x"][:], 10_000, until=lambda u: u[0] >= rows))

    node("desk", "127.0.0.1:0", memory="256MiB")
    await_up("desk", 1)
    options = {"ranks": 1, "memory": "16MiB", "cluster": "desk"}
    return eb.submit(model, {"x": np.zeros(2**14)}, **options, **FRUGAL)


@pytest.mark.parametrize("rows", [330, 3000])
def test_rows_that_data_decides_may_take_the_machine_and_no_more(node, rows):
    job = submit_rows(node, rows)
    if rows == 330:
        # They fit only once the job has the part of the machine that is kept for small jobs.
        job.wait(progress=False)
        assert job.status().stage == "saved"
    else:
        with pytest.raises(eb.Refused, match="of memory can save"):
            job.wait(progress=False)


@pytest.mark.xfail(strict=True, raises=eb.Refused, reason="only a run can count them")
def test_rows_that_outgrow_the_machine_are_refused_first_or_saved(node):
    try:
        job = submit_rows(node, 3000)
    except eb.Refused:
        return
    job.wait(progress=False)


def test_a_delay_that_an_input_decides_runs_within_its_budget(cluster):
    def model(comm, inputs):
        def step(x, n):
            late, other = inputs["late"], 1 - comm.rank
            comm.send(x * np.ones(2**15), np.where(n + late < 200, other, eb.PROC_NULL))
            mail = comm.recv(2**15, np.where(n >= late, other, eb.PROC_NULL))
            return np.sin(x + mail.mean())

        eb.add_misfit(eb.time_loop(step, inputs["x"][comm.rank], 200), compare=False)

    inputs = {"x": np.array([0.3, 0.8]), "late": 8.0}
    options = {"ranks": 2, "wrt": "x", "interpret": True, "cluster": cluster, "fresh": True}
    roomy, tight = (eb.gradient(model, inputs, memory=m * MIB, **options) for m in (900, 56))
    assert tight.checksum == roomy.checksum
    assert tight.stats.recoveries == 0
    assert tight.stats.peak_rank_bytes <= 56 * MIB
    assert tight.stats.recomputed_steps <= 2 * 200


def test_a_node_has_no_heap_for_each_thread_to_grow_with_each_epoch(cluster):
    def model(comm, inputs):
        eb.add_misfit(inputs["x"][comm.rank] ** 2, own=True)

    eb.gradient(model, {"x": np.ones(16)}, ranks=16, ranks_per_process=1, cluster=cluster, **FRUGAL)
    (node,) = nodes(cluster)
    # The allocator reserves each heap but the first as 64 MiB, of which the end is not yet in use.
    rows = map(str.split, Path(f"/proc/{node.pid}/maps").read_text().splitlines())
    ends = [int(row[0].split("-")[1], 16) for row in rows if row[1] == "---p" and len(row) == 5]
    assert sum(end % (64 * MIB) == 0 for end in ends) <= 2
