"""R6, R8 and Q10: with no fault and no slow machine, a job has no recovery and keeps its machines.

A model that is not proved runs on four like machines. While one rank does the run that it is
compared with, the others have next to nothing to do. After 10 s of that, the job says that this
rank's machine "is much slower than the others", and starts again without it. It so loses a
sound machine and all its snapshots, and the same can befall the rank's next machine. Any such
model whose run on one rank takes over 15 s or so meets this.

Cause: `straggler` (crates/node/src/lead/stragglers.rs) divides each machine's busy time in the
last 5 s by the planner's estimate of its work in the whole job (stragglers.rs), and not in the
phase that is under way.

The control is the same job with `compare=False`, for as long. It takes about two minutes.
"""

import sys
import time

import numpy as np
from measured_nodes import Nodes

import ebbtide as eb

STEPS = 20_000


def ring(comm, inputs):
    first, last = (inputs["x"].shape[0] * rank // comm.size for rank in (comm.rank, comm.rank + 1))

    def step(x, n):
        left = comm.sendrecv(
            x[-1:], dest=(comm.rank + 1) % comm.size, source=(comm.rank - 1) % comm.size
        )
        x = 0.5 * (x + np.concatenate([left, x[:-1]]))
        for turn in range(6):
            x = x + 1e-4 * np.sin(x + turn)
        return x

    eb.add_misfit(eb.time_loop(step, inputs["x"][first:last], STEPS) ** 2)


def watch(what, compare):
    """Until the job has a recovery, or for 30 s after its own ranks' first pass."""
    inputs = {"x": np.random.default_rng(0).random(60_000)}
    with Nodes(4, memory="1GiB") as nodes:
        job = eb.submit(
            eb.trace(ring, inputs, ranks=4, compare=compare),
            inputs,
            wrt="x",
            machines=4,
            cluster=nodes.file,
        )
        deadline = float("inf")
        while (
            not (status := job.status()).recoveries
            and not status.times["ended"]
            and time.monotonic() < deadline
        ):
            if status.forward_steps >= STEPS:
                deadline = min(deadline, time.monotonic() + 30)
            time.sleep(0.2)
        job.cancel()
    print("FAULT" if status.recoveries else "ok   ", what)
    print("  expected 0 recoveries, and 4 machines")
    print(
        f"  got      {status.recoveries} recoveries, and "
        f"{status.machines} machines. {status.note or ''}",
        flush=True,
    )
    return status.recoveries > 0


faults = [watch("control: a job that is not compared", False), watch("a compared job", True)]
print(f"{sum(faults)} of {len(faults)} stand")
sys.exit(any(faults))
