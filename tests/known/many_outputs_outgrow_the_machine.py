"""D1, D7 and N6: a job keeps within the memory that it was given, and ten times the job takes ten
times as long.

An ensemble records each of its gauges as an output of its own, at every step, with a column for
each member.

1. With 100 gauges, 32 ranks and 10,000 steps, the result has 244 MiB. A node with `--memory
  1GiB` accepts the job, and `plan` says that it is saved in about 0.7 GiB. The worker alone
  takes 2.4 GiB to gather it, so on such a machine the system would kill it.
2. With ten times the gauges, the job takes 20 to 40 times the processor time, nearly all of it
  in saving.

Cause: a page of a rank's log has rows of all its outputs. `Rows::index`
(crates/runtime/src/rank/ledger.rs) keeps 64 bytes for each output on each page, and so for each
row of each rank, where the plan allows a hundredth of a row's 24 bytes (`INDEX_SHARE`,
crates/runtime/src/planning/results.rs). `Rows::read` (ledger.rs) then decodes every page again
for each output.

The control records the same numbers as one output. It takes about two minutes.
"""

import time

import numpy as np
import psutil
from measured_nodes import MIB, Nodes, Watch

import ebbtide as eb

faults = []


def judge(what, expected, got, is_right):
    print("ok   " if is_right else "FAULT", what)
    print(f"  expected {expected}\n  got      {got}", flush=True)
    faults.append(not is_right)


def submit(nodes, gauges, ranks, apart, steps=10_000):
    def model(comm, inputs):
        k, own = inputs["k"][comm.rank], slice(comm.rank, comm.rank + 1)

        def step(level, n):
            for name, value in enumerate(level[:, None] if apart else [level]):
                eb.record(
                    f"gauge{name}", value[None], shape=(ranks, len(value)), at=(own, slice(None))
                )
            return np.sin(level + k)

        eb.add_misfit(eb.time_loop(step, k, steps) ** 2, own=True)

    inputs = {"k": np.random.default_rng(0).random((ranks, gauges))}
    return eb.submit(
        model, inputs, ranks=ranks, forward=True, checkpoint_interval=3600, cluster=nodes.file
    )


def hold(nodes, what, apart):
    """The index is whole before the job starts to save, so it is then cancelled."""
    with Watch(nodes) as watch:
        try:
            job = submit(nodes, 100, 32, apart)
        except eb.Refused as refusal:
            return judge(what, "at most 1024 MiB in the worker, or a refusal", refusal, apart)
        while job.status().stage in ("queued", "starting", "forward"):
            time.sleep(0.2)
        job.cancel()
    judge(
        what,
        "at most 1024 MiB in the worker, or a refusal",
        f"{watch.peak() / MIB:.0f} MiB",
        watch.peak() <= 1024 * MIB,
    )


def seconds(nodes, gauges):
    """Of the node and its workers, with the kernels at hand."""
    node, spent = psutil.Process(nodes.processes[0].pid), lambda: sum(node.cpu_times()[:4])
    submit(nodes, gauges, 4, True).cancel()
    time.sleep(3)
    before = spent()
    submit(nodes, gauges, 4, True).wait(progress=False)
    time.sleep(3)
    return spent() - before


with Nodes(1, memory="1GiB") as nodes:
    hold(nodes, "control: 100 gauges as one output", apart=False)
    hold(nodes, "100 gauges as 100 outputs", apart=True)
    few, many = seconds(nodes, 15), seconds(nodes, 150)
    judge(
        "ten times the outputs",
        "at most 15 times the processor time",
        f"{few:.1f} s and {many:.1f} s",
        many <= 15 * few,
    )
print(f"{sum(faults)} of {len(faults)} stand")
raise SystemExit(any(faults))
