"""D1, B5 and N6: blocks keep within the pooled budgets, and outside those a worker holds "50 bytes
a step" for kept payloads (memory.md, Outside the budget).

A model with eight small fields takes 150,000 steps on two machines, with a budget of 4 MiB for
each of two ranks. Each worker may hold the pooled 8 MiB, and the manual's 24 MiB of buffers, 6
MiB for its thread, 8 MiB for compression and 50 bytes a step: 53 MiB. Each holds about 100 MiB,
since it grows by about 700 bytes at every step of the first pass. A million steps take 700 MiB
on every machine, and more fields or neighbours take more. Nothing is charged for it, and
`peak_rank_bytes` does not show it.

Cause: `Team::way` (crates/blocks/src/team.rs) puts a `Kept`, with a place for every patch and a
`Sink`, into a hash map for each field at each exchange, and never takes one out. `plan_divided`
(crates/runtime/src/planning/block.rs) turns that on with no charge.

The controls are the same job with `--disk 0`, and on plain ranks. It takes about three minutes.
"""

import sys
import time

import numpy as np
from measured_nodes import MIB, Nodes, Watch

import ebbtide as eb

STEPS, BUDGET = 150_000, 4 * MIB
ALLOWED = 2 * BUDGET + (24 + 6 + 8) * MIB + 50 * STEPS


def tracers(comm, inputs):
    grid = eb.Grid(comm, inputs["k"].shape, halo=1)
    k = grid.read(inputs["k"])

    def step(fields, n):
        around = [
            grid.at(p, x=1) + grid.at(p, x=-1) + grid.at(p, y=1) + grid.at(p, y=-1)
            for p in grid.exchange(*fields)
        ]
        return [
            c + k * (around[i] - 4 * c) + 0.01 * (1 - c * fields[i - 1])
            for i, c in enumerate(fields)
        ]

    eb.add_misfit(sum(eb.time_loop(step, [k * (i + 1) for i in range(8)], STEPS)) ** 2)


def measure(nodes, what, seed, **options):
    """The first pass is enough."""
    inputs = {"k": 0.1 + 0.1 * np.random.default_rng(seed).random((32, 32))}
    with Watch(nodes) as watch:
        job = eb.submit(
            tracers,
            inputs,
            ranks=2,
            wrt="k",
            memory=BUDGET,
            machines=2,
            max_recompute=4,
            cluster=nodes.file,
            **options,
        )
        while (status := job.status()).stage in ("queued", "starting", "forward"):
            time.sleep(0.5)
    job.cancel()
    assert status.stage == "reverse" and status.machines == 2, status
    is_right = watch.peak() <= ALLOWED
    print("ok   " if is_right else "FAULT", what)
    print(
        f"  expected at most {ALLOWED / MIB:.0f} MiB in a "
        f"worker\n  got      {watch.peak() / MIB:.0f} MiB",
        flush=True,
    )
    return not is_right


with Nodes(2) as nodes:
    faults = [
        measure(nodes, "control: blocks that keep no halos", 0, disk=0),
        measure(nodes, "control: plain ranks", 1, plain_ranks=True),
        measure(nodes, "blocks", 2),
    ]
print(f"{sum(faults)} of {len(faults)} stand")
sys.exit(any(faults))
