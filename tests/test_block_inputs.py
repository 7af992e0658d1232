"""A machine fetches only the rows of the inputs that its block holds."""

from contextlib import suppress
from pathlib import Path

import numpy as np
import pytest
from faults import Job
from harness import eventually, nodes

import ebbtide as eb

# Rows and records end in the middle of the store's sections, and each field spans two chunks.
SHAPE = 3001, 103
DICE = np.random.default_rng(0)
INPUTS = {"start": DICE.random(SHAPE), "wind": DICE.random((3, *SHAPE))}
OPTIONS = {"ranks": 3, "wrt": "start", "max_recompute": 100, "disk": 0, "memory": "128MiB"}


def blown(comm, inputs):
    grid = eb.Grid(comm, SHAPE, halo=1)

    def step(u, n):
        wind = grid.at(grid.read_padded(inputs["wind"], n % 3), y=-1)
        return u + 0.1 * wind * (grid.at(grid.exchange(u), y=1) - u)

    # Every block reads this one cell, besides its own rows.
    start = grid.read(inputs["start"]) * inputs["start"][1500, 50]
    eb.add_misfit(eb.time_loop(step, start, int(inputs["steps"])) ** 2)


def copied_bytes(node):
    """In its unnamed files, without their holes."""
    total = 0
    for link in Path(f"/proc/{node.pid}/fd").iterdir():
        with suppress(FileNotFoundError):
            if link.readlink().parent.name == "scratch":
                total += 512 * link.stat().st_blocks
    return total


def copied_for(model, inputs, *, cluster, **options):
    """The bytes that three machines hold while they run the job."""

    def copied():
        return sum(map(copied_bytes, nodes(cluster)))

    # A job that was cancelled leaves its copies for a while, in case it comes back.
    eventually(lambda: not copied(), "the copies of earlier jobs to go")
    job = eb.submit(model, inputs | {"steps": 10**6}, machines=3, cluster=cluster, **options)
    try:
        Job(job.id, cluster=cluster).until(lambda it: it["forward_steps"], "a step")
        return copied()
    finally:
        job.cancel()


@pytest.mark.parametrize("machines", [2, 3])
def test_each_block_gets_all_that_it_reads(cluster, machines):
    inputs, options = INPUTS | {"steps": 4}, OPTIONS | {"cluster": cluster, "fresh": True}
    alone = eb.gradient(blown, inputs, machines=1, **options).checksum
    job = Job(eb.submit(blown, inputs, machines=machines, **options).id, cluster=cluster)
    assert job.checksum() == alone and job.status()["machines"] == machines


def test_three_machines_fetch_under_half_of_the_inputs_each(cluster):
    copied = copied_for(blown, INPUTS, cluster=cluster, **OPTIONS)
    assert 1 <= copied / sum(field.nbytes for field in INPUTS.values()) < 1.5


def mixed(comm, inputs):
    """The compiler takes an axis of tracers apart, and joins them again for sums and records."""
    grid = eb.Grid(comm, inputs["dye"].shape[-2:])

    def step(dye, n):
        return dye + 0.1 * np.tanh(grid.at(grid.exchange(dye), y=1) - dye)

    end = eb.time_loop(step, grid.read(inputs["dye"]), int(inputs["steps"]))
    grid.record("end", end)
    eb.add_misfit(end**2)


def test_tracers_are_fetched_by_parts_and_give_the_same_bits(cluster):
    inputs = {"dye": np.random.default_rng(1).random((2, 20, 400, 80)), "steps": 3}
    options = OPTIONS | {"wrt": "dye", "cluster": cluster, "fresh": True}
    assert eb.trace(mixed, inputs, ranks=3).blocks == "yes"
    divided = eb.gradient(mixed, inputs, machines=3, **options)
    assert divided.stats.machines == 3
    assert divided.checksum == eb.gradient(mixed, inputs, interpret=True, **options).checksum
    plain = eb.gradient(mixed, inputs, interpret=True, plain_ranks=True, **options)
    np.testing.assert_allclose(divided.gradient["dye"], plain.gradient["dye"], rtol=1e-12)
    np.testing.assert_allclose(divided.outputs["end"], plain.outputs["end"], rtol=1e-12)

    assert 1 <= copied_for(mixed, inputs, **options) / inputs["dye"].nbytes < 2
