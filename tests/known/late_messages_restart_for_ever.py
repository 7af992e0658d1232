"""Promises R1 and D2: a job ends, or is refused.

A job's late messages need 300 MiB of a disk that has 100 MiB in all. It must end, if only by a
failure that says so. Once it has a checkpoint it starts again without end, and its note says to
free a disk that nothing else uses.

Cause: crates/controller/src/disks.rs never gives up on a job that has a checkpoint, since a
small disk is not told from a full one.

Rule: a job whose messages alone have filled every machine's disk, which that disk's whole size
shows, fails by name and keeps its checkpoint, so that it resumes if it is submitted again. That
costs one more number in a worker's report.

It mounts its file system in a namespace of its own, with `unshare`.
"""

import os
import sys

if "--inside" not in sys.argv:
    os.execvp(
        "unshare", ["unshare", "--map-root-user", "--mount", sys.executable, __file__, "--inside"]
    )

import atexit
import json
import subprocess
import time

import numpy as np
from store_nodes import Node, await_up, command, finish, init, report, until

import ebbtide as eb

CELLS, CALM = 2**15, 1500
node = Node("node")
node.folder.mkdir()
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=100m", "none", node.folder], check=True)
atexit.register(subprocess.run, ["umount", "--lazy", node.folder])
file = init([node])
node.start(file)
await_up(file, 1)


def coupled(comm, inputs):
    """After a calm spell, each rank sends 256 KiB a step, which arrive as late as an input says."""
    other, late = (comm.rank + 1) % comm.size, inputs["late"][...]

    def step(u, n):
        eb.when((n >= CALM) & (n < CALM + 600), lambda: comm.send(u, other))
        is_due = (n >= CALM + late) & (n < CALM + 600 + late)
        return u + 1e-4 * np.sin(
            u + eb.when(is_due, lambda: comm.recv(u.shape, other), lambda: eb.zeros(u.shape))
        )

    eb.add_misfit(eb.time_loop(step, inputs["x"][comm.rank], steps=CALM + 1200) ** 2, own=True)


def ending(late):
    inputs = {"x": np.ones((2, CELLS)), "late": late}
    traced = eb.trace(coupled, inputs, ranks=2, compare=False)
    job = eb.submit(
        traced, inputs, wrt="x", memory="32MiB", interpret=True, checkpoint_interval=1, cluster=file
    )

    def status():
        return json.loads(command("status", job.id, "--cluster", file, "--json").stdout)

    until(
        lambda: time.sleep(1) or (now := status())["times"]["ended"] or now["recoveries"] >= 4, 150
    )
    now = status()
    return (
        f"{now['stage']}, {now['recoveries']} recoveries, "
        f"checkpoint {now['checkpoint']}: {now['note']}",
        bool(now["times"]["ended"]),
    )


report("control: messages that are two steps late", "the job ends", *ending(2.0))
report(
    "300 MiB of them, on a disk of 100 MiB in all",
    "the job ends, if only by a failure that names the cause",
    *ending(600.0),
)
finish()
