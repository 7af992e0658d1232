"""D1 and B5: blocks keep within the pooled budgets of all the ranks.

A model runs three time loops in turn, with 20, 21 and 22 layers, under the least budget that
`plan` accepts. Its `peak_rank_bytes` should be within that budget, and its worker's resident
memory within the pooled budget and the manual's allowances. It takes about 1.9 times the
budget.

Cause: a block's `Pool` (crates/blocks/src/memory.rs, `take` at 66) keeps every buffer that it
has lent, and lends one again only for the very same length. The plan
(crates/runtime/src/planning/block.rs) charges only what is in use at once, and so lets one loop
have the memory that another has freed.

The controls are the same model on plain ranks, and three loops with 22 layers each.
"""

import re
import threading

import numpy as np
import psutil
from checking import RUN, faults, finish

import ebbtide as eb

SHAPE, RANKS, THREADS, MIB = (240, 240), 2, 2, 1 << 20
# docs/memory.md, Outside the budget, and room for the process itself.
ALLOWED = (24 + 6 * THREADS + 50) * MIB


def tracer(layer_counts):
    def model(comm, inputs):
        grid = eb.Grid(comm, SHAPE)
        k, mean = grid.read(inputs["k"]), grid.read(inputs["c"])

        def step(c, n):
            for _ in range(3):
                p = grid.exchange(c)
                c = c + k * np.tanh(
                    grid.at(p, x=1) + grid.at(p, x=-1) + grid.at(p, y=1) + grid.at(p, y=-1) - 4 * c
                )
            return c

        for layers in layer_counts:
            start = mean * np.linspace(1, 0.5, layers)[:, None, None]
            mean = eb.time_loop(step, start, 20).sum(axis=0) / layers
        eb.add_misfit(mean**2)

    return model


random = np.random.default_rng(0).random
INPUTS = {"c": random(SHAPE), "k": 0.05 * random(SHAPE)}


def watch_workers(peak, done):
    while not done.wait(0.05):
        for child in psutil.Process().children(recursive=True):
            try:
                if "worker" in child.cmdline():
                    peak[0] = max(peak[0], child.memory_info().rss)
            except psutil.Error:
                pass


def judge(what, layer_counts, plain_ranks=False):
    traced = eb.trace(tracer(layer_counts), INPUTS, ranks=RANKS, plain_ranks=plain_ranks)
    assert plain_ranks or traced.blocks == "yes", traced.blocks
    try:
        eb.plan(traced, INPUTS, wrt="k", memory=1000, disk=0)
    except eb.Refused as refusal:
        budget = int(1.02 * MIB * float(re.search(r"needs ([\d.]+)MiB", str(refusal))[1]))
    resident, done = [0], threading.Event()
    threading.Thread(target=watch_workers, args=(resident, done), daemon=True).start()
    stats = eb.gradient(
        traced, INPUTS, wrt="k", memory=budget, disk=0, threads=THREADS, **RUN
    ).stats
    done.set()
    is_good = stats.peak_rank_bytes <= budget and resident[0] <= RANKS * budget + ALLOWED
    print("ok   " if is_good else "FAULT", what)
    print(
        f"  expected at most {budget / MIB:.0f} MiB a rank, and "
        f"{(RANKS * budget + ALLOWED) / MIB:.0f} MiB in the worker"
    )
    print(
        f"  got      {stats.peak_rank_bytes / MIB:.0f} MiB a "
        f"rank, and {resident[0] / MIB:.0f} MiB in the worker",
        flush=True,
    )
    faults.append(not is_good)


judge("control: 22, 22 and 22 layers on a block", (22, 22, 22))
judge("control: 20, 21 and 22 layers on plain ranks", (20, 21, 22), plain_ranks=True)
judge("20, 21 and 22 layers on a block", (20, 21, 22))
finish()
