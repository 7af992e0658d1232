"""A snapshot that is damaged in a worker's memory costs a recovery, and never gives a gradient."""

import os
import re
from contextlib import contextmanager
from pathlib import Path

import numpy as np
import pytest
from by_hand import await_up
from harness import eventually, in_bytes, sizes, workers
from holds import hold, release

import ebbtide as eb

STEPS = 5000
# A state's clock is this number plus its step, by which it can be found in memory.
MARK = 2.0**20 + 387 / 1024
INPUTS = {"k": np.linspace(0.1, 0.2, 64).reshape(8, 8), "clock": np.full((8, 8), MARK)}


def clocked(comm, inputs):
    grid = eb.Grid(comm, inputs["k"].shape)
    k = grid.read(inputs["k"])

    def step(state, n):
        x, clock = state
        x = 0.5 * grid.at(grid.exchange(x), y=-1) + np.sin(k * clock)
        eb.add_misfit(grid.sum(x * x))
        return x, clock + 1

    eb.time_loop(step, (k, grid.read(inputs["clock"])), STEPS)


def clocks(worker, memory):
    """The addresses of the clocks' cells, by rising step. The first steps leave stale copies."""
    found, maps = {}, Path(f"/proc/{worker.pid}/maps").read_text()
    for bounds in re.findall(r"^(\w+)-(\w+) rw-p", maps, re.MULTILINE):
        start, end = (int(bound, 16) for bound in bounds)
        for at in range(start, end, 2**24):
            values = np.frombuffer(os.pread(memory, min(2**24, end - at), at))
            for i in np.flatnonzero((values > MARK + 100) & (values <= MARK + STEPS)):
                found.setdefault(values[i] - MARK, []).append(at + 8 * int(i))
    return {int(n): found[n] for n in sorted(found) if n % 1 == 0 and len(found[n]) >= 64}


@contextmanager
def memory_after(job, count, steps):
    """That of the job's worker, which stands still once its status has counted so many steps."""
    eventually(lambda: getattr(job.status(), count) > steps, f"{steps} {count}")
    (worker,) = workers(Path("only").resolve())
    with open(f"/proc/{worker.pid}/mem", "r+b", 0) as file:
        worker.suspend()
        yield file.fileno(), clocks(worker, file.fileno())
        worker.resume()


@pytest.mark.parametrize("plain_ranks", [False, True], ids=["blocks", "plain"])
@pytest.mark.parametrize("made_in", ["first pass", "reverse pass"])
def test_a_snapshot_that_is_damaged_while_in_use_changes_no_bit(node, made_in, plain_ranks):
    node("only", "127.0.0.1:0", dir=Path("only").resolve())
    await_up("only", 1)
    options = {"ranks": 1, "wrt": "k", "disk": 0, "max_recompute": 8}
    options |= {"cluster": "only", "plain_ranks": plain_ranks}
    with pytest.raises(eb.Refused) as refusal:
        eb.plan(clocked, INPUTS, memory="1KiB", **options)
    options["memory"] = max(sizes(str(refusal.value)), key=in_bytes)
    options |= {"fresh": True, "delays": 1}

    # Checkpoints leave stale states in memory, so a job with none shows which are snapshots.
    hold(forward=STEPS - 400, reverse=0, paced=False)
    job = eb.submit(clocked, INPUTS, checkpoint_interval=10**6, **options)
    with memory_after(job, "forward_steps", STEPS - 500) as (_, found):
        first, second, *_ = found
    # From there on, steps are repeated from the earliest snapshot, and checkpoints follow.
    reversed_steps = STEPS - (second if made_in == "first pass" else first) + 20
    hold(reverse=reversed_steps + 100, paced=False)
    with memory_after(job, "reversed_steps", reversed_steps) as (_, found):
        victim = min(found)
    assert (victim == first) == (made_in == "first pass")
    release()
    unbroken = job.result(progress=False)

    hold(forward=STEPS + 1, reverse=reversed_steps + 100)
    job = eb.submit(clocked, INPUTS, **options)
    with memory_after(job, "reversed_steps", reversed_steps) as (memory, found):
        for at in found[victim]:
            os.pwrite(memory, bytes([os.pread(memory, 1, at)[0] ^ 1]), at)
        assert job.status().reversed_steps < STEPS - victim, "the snapshot had been dropped"
    hold(reverse=STEPS + 1)
    eventually(lambda: job.status().recoveries or job.status().stage == "saved", "a recovery")
    release()
    assert job.result(progress=False).checksum == unbroken.checksum
    assert "memory may be faulty" in Path("only.log").read_text()
