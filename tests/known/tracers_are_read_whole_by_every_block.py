"""B5 and B7: blocks take any budget that plain ranks do, and each machine fetches only its own
rows.

One model runs on 20 layers, as `[20, y, x]` and as two tracers `[2, 10, y, x]`. With the
tracers' axis, every block reads and holds the whole input and its whole gradient. So each of
three machines fetches all of it, and 16 blocks refuse a budget with which plain ranks run, and
need three times as much. The more machines, the worse it is. Both forms should cost the same.

Cause: `arrange` splits the tracers' axis, and takes the read apart before the window that
places it in the frame (crates/compiler/src/arrange/parts.rs). A read counts as placed only if
that window is its only user (crates/runtime/src/code/edges.rs), and any other is fetched whole
(crates/runtime/src/planning/reads.rs). The gradient is likewise put together after it has left
the frame.

The control is the form with one axis of layers.
"""

import json
import re
import subprocess
import sys
import time
from contextlib import suppress
from pathlib import Path

import numpy as np
from checking import faults, finish

import ebbtide as eb

COMMAND = str(Path(sys.executable).with_name("ebbtide"))
SHAPE, MIB = (400, 400), 1 << 20


def mixing(steps):
    def model(comm, inputs):
        grid = eb.Grid(comm, SHAPE)
        k = grid.read(inputs["k"])

        def step(c, n):
            for _ in range(3):
                p = grid.exchange(c)
                c = c + k * np.tanh(
                    grid.at(p, x=1) + grid.at(p, x=-1) + grid.at(p, y=1) + grid.at(p, y=-1) - 4 * c
                )
            return c

        eb.add_misfit(eb.time_loop(step, grid.read(inputs["c"]), steps) ** 2)

    return model


def report(what, is_good, expected, got):
    print(
        "ok   " if is_good else "FAULT",
        what,
        f"\n  expected {expected}\n  got      {got}",
        flush=True,
    )
    faults.append(not is_good)


def least_budget(inputs, **options):
    try:
        eb.plan(
            mixing(50),
            inputs,
            ranks=16,
            wrt=["k", "c"],
            memory=1000,
            ranks_per_process=1,
            **options,
        )
    except eb.Refused as refusal:
        return float(re.search(r"needs ([\d.]+)MiB", str(refusal))[1])


def copied_bytes(pids):
    """In the nodes' unnamed copies of inputs, without their holes."""
    total = 0
    for link in (link for pid in pids for link in Path(f"/proc/{pid}/fd").iterdir()):
        with suppress(FileNotFoundError):
            total += 512 * link.stat().st_blocks if link.readlink().parent.name == "scratch" else 0
    return total


def fetched(inputs, folder):
    """How many times over three machines together have the inputs."""
    up = subprocess.run(
        [COMMAND, "up", "--nodes", "3", "--threads", "3", "--dir", folder, "--json"],
        capture_output=True,
    )
    try:
        job = eb.submit(mixing(10**6), inputs, ranks=3, forward=True, machines=3, cluster=folder)
        while not job.status().forward_steps:
            time.sleep(0.2)
        return copied_bytes(node["pid"] for node in json.loads(up.stdout)["nodes"]) / sum(
            x.nbytes for x in inputs.values()
        )
    finally:
        with suppress(Exception):
            job.cancel()
        subprocess.run([COMMAND, "down", "--dir", folder], capture_output=True)


random = np.random.default_rng(0).random
for what, layers in ("control: [20, y, x]", (20,)), ("[2, 10, y, x]", (2, 10)):
    inputs = {"c": random(layers + SHAPE), "k": 0.05 * random(SHAPE)}
    assert eb.trace(mixing(50), inputs, ranks=16).blocks == "yes"
    plain, blocks = least_budget(inputs, plain_ranks=True), least_budget(inputs)
    report(
        f"{what}: the least budget of 16 blocks",
        blocks <= plain,
        f"at most plain ranks' {plain} MiB",
        f"{blocks} MiB",
    )
    times = fetched(inputs, f"cluster{len(layers)}")
    report(
        f"{what}: what three machines fetch",
        times < 2,
        "the inputs under 2 times",
        f"{times:.2f} times",
    )
finish()
