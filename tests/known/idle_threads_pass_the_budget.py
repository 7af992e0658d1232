"""D1: a rank stays within its budget. Outside it are 24 MiB a worker and 6 MiB a thread
(memory.md).

A long channel of 8 x 16384 cells and 50 layers is smoothed by 20 passes of a 1-2-1 filter along
x, on one plain rank, with the least budget that is accepted. With eight threads the worker
holds more than the budget, the inputs and those allowances together, while `peak_rank_bytes`
says that all is well. The right value is at most that sum. A refusal of the budget would be
right too.

Cause: each idle thread that takes a share of a kernel makes that kernel's whole scratch memory
for itself, and keeps it (`with_scratch`, crates/kernels/src/library.rs). The rings in it grow
with the layers, the width and the stages, with no bound. The plan charges them once, whatever
the threads (crates/runtime/src/code/lower.rs). A job gets those threads unasked, one for each
16,384 elements of its largest input (crates/controller/src/placement.rs). The slack of a plan
often hides the excess: six diffusion stages on 100 x 1440 x 40 cells take 27 MiB a thread, and
still fit.

The control is the same job and budget with one thread. It needs eight cores.
"""

import os
import re
import threading
from pathlib import Path

import numpy as np
from checking import RUN, faults, finish

import ebbtide as eb

MIB = 1 << 20
random = np.random.default_rng(0).random
INPUTS = {"k": 0.1 * random((8, 16384)), "profile": random(50)}


def channel(comm, inputs):
    k = inputs["k"][...]

    def step(t, n):
        for _ in range(20):
            t = 0.5 * (t + eb.shift(t, 1))
            t = 0.5 * (t + eb.shift(t, -1))
        return t - k * t * t

    eb.add_misfit(eb.time_loop(step, inputs["profile"][...][:, None, None] * k, 40)[0] ** 2)


def held_by_workers(pid):
    """The private memory of each Ebbtide process below this one."""
    try:
        for task in Path(f"/proc/{pid}/task").iterdir():
            for child in (task / "children").read_text().split():
                status = Path(f"/proc/{child}/status").read_text()
                if status.split()[1] == "ebbtide":
                    yield from (int(kib) << 10 for kib in re.findall(r"RssAnon:\s*(\d+)", status))
                yield from held_by_workers(child)
    except OSError:
        pass


def judge(what, threads, budget):
    seen, is_over = [0], threading.Event()

    def watch():
        while not is_over.wait(0.02):
            seen.extend(held_by_workers(os.getpid()))

    threading.Thread(target=watch, daemon=True).start()
    try:
        result = eb.forward(channel, INPUTS, memory=budget, threads=threads, fresh=True, **RUN)
        said = f"it reported {result.stats.peak_rank_bytes // MIB} MiB"
    except eb.Refused as error:
        said = f"refused: {error}"
        faults.append(threads == 1)
    is_over.set()
    allowed = budget + (24 + 6 * threads) * MIB + sum(x.nbytes for x in INPUTS.values())
    print("ok   " if max(seen) <= allowed else "FAULT", what)
    print(f"  expected at most {allowed // MIB} MiB, for a budget of {budget // MIB} MiB")
    print(f"  got      {max(seen) // MIB} MiB ({said})", flush=True)
    faults.append(max(seen) > allowed)


try:
    eb.forward(channel, INPUTS, memory="1MiB", threads=1, **RUN)
except eb.Refused as error:
    least = int(float(re.findall(r"([\d.]+)MiB", str(error))[-1]) + 1) * MIB
judge("control: one thread", 1, least)
judge("eight threads", 8, least)
finish()
