"""D1: a rank stays within its memory budget, in which "the program" is charged for "its constants"
(memory.md).

A model looks values up in a plain table of 64 MiB, by `eb.asarray(table)[n]`. It runs on one
rank, with the budget that its refusal names. Its worker may hold that, and 30 MiB of buffers.
Instead it holds half as much again, while it loads the program.

Cause: crates/runtime/src/planning/account.rs charges constants only as a running rank holds
them. The peak, of nine times the table, comes before the first step. The worker then also holds
the program as it was sent, inflated and unpacked (crates/worker/src/ranks.rs), which nothing
counts. Which copy takes how much has not been measured. The control gives the same table as an
input that the rank reads whole, with the budget that is named for that.
"""

import re

import numpy as np
from checking import finish, report
from measured_nodes import MIB, Nodes, Watch

import ebbtide as eb

TABLE, OUTSIDE_MIB = np.random.default_rng(0).random(8 * MIB), 24 + 6


def run(what, table_of, inputs):
    def model(comm, inputs):
        x, table = inputs["x"][...], table_of(inputs)
        eb.add_misfit(eb.time_loop(lambda u, n: 0.5 * np.sin(u) + table[n] * x, x, 20_000) ** 2)

    inputs = inputs | {"x": np.ones(1000)}
    traced, how = eb.trace(model, inputs), {"wrt": "x", "interpret": True}
    try:
        eb.plan(traced, inputs, memory="1MiB", **how)
    except eb.Refused as refusal:
        budget = float(re.search(r"needs ([\d.]+)MiB", str(refusal))[1])
    with Nodes(1, memory="4GiB") as nodes, Watch(nodes) as watch:
        eb.gradient(
            traced, inputs, memory=f"{budget}MiB", cluster=nodes.file, progress=False, **how
        )
    report(
        what,
        watch.peak() / MIB <= budget + OUTSIDE_MIB,
        f"at most {budget:.0f} + {OUTSIDE_MIB} MiB",
        f"{watch.peak() / MIB:.0f} MiB",
    )


run("control: the table as an input", lambda inputs: inputs["table"][...] + 0.0, {"table": TABLE})
run("the table as a constant", lambda inputs: eb.asarray(TABLE), {})
finish()
