"""R1, G5, G6, D2: an accepted job ends, one that cannot fit is refused up front, and a machine
keeps a copy "if it has room".

Each scene has a lone node with a disk of 1 GiB, which "needs room for the input twice".

- An input of 600 MiB fits once. It must be refused. Instead it is sent and accepted, and the
  job waits with "the disk is full", though no room can ever come free. A result in the same
  position is refused before the first step. Cause: crates/node/src/uploads.rs counts only the
  store's copy, and nothing screens the working copy, which crates/node/src/inputs.rs finds no
  room for at each try.
- Two jobs with inputs of 100 MiB are saved. A third has 340 MiB, which fit twice beside those
  two inputs. It must run. Instead it waits with "the disk is full", until the working copies of
  the finished jobs go after ten minutes. Cause: crates/node/src/inputs.rs drops a kept copy
  only if less than twice its own size is free, and a job that lacks room at line 116 evicts
  none. In the control, a restart has dropped the copies, and the store is as full.

It mounts its file systems in a namespace of its own, with `unshare`, and takes about a minute
and a half.
"""

import os
import sys

if "--inside" not in sys.argv:
    os.execvp(
        "unshare", ["unshare", "--map-root-user", "--mount", sys.executable, __file__, "--inside"]
    )

import atexit
import subprocess
import time

import numpy as np
from ring_nodes import FOLDER, Node, ask, await_up, finish, judge, run

import ebbtide as eb


def lone_node(name):
    (disk := FOLDER / name).mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1g", "none", disk], check=True)
    atexit.register(subprocess.run, ["umount", "--lazy", disk])
    node = Node(f"{name}/node", FOLDER / f"{name}.json", memory="1GiB")
    assert run("init", node.cluster, "--controllers", node.address).returncode == 0
    node.start()
    await_up(node.cluster, 1)
    return node


def rainfall(comm, inputs):
    eb.add_misfit(
        eb.time_loop(lambda total, n: total + inputs["rain"][n].sum(), 0.0, inputs["rain"].shape[0])
    )


def submit(node, mib, value=1.0):
    rain = np.broadcast_to(value, (mib, 1 << 17))
    return eb.submit(rainfall, {"rain": rain}, forward=True, interpret=True, cluster=node.cluster)


def follower(node, mib):
    try:
        job = submit(node, mib)
    except eb.Refused as refusal:
        return lambda note=str(refusal): {"stage": "failed", "note": note}
    return lambda: ask("status", job.id, "--cluster", node.cluster)


def after_two_jobs(name, restarts):
    node = lone_node(name)
    for value in 2.0, 3.0:
        submit(node, 100, value).wait(progress=False)
    if restarts:
        node.stop()
        node.start()
        await_up(node.cluster, 1)
    return follower(node, 340)


scenes = [
    ("an input that fits only once", "failed", follower(lone_node("once"), 600)),
    ("a job beside the kept copies of two others", "saved", after_two_jobs("kept", False)),
    ("control: the same after a restart", "saved", after_two_jobs("control", True)),
]
deadline = time.monotonic() + 70
while time.monotonic() < deadline and any(
    status()["stage"] not in ("saved", "failed") for *_, status in scenes
):
    time.sleep(1)
for what, end, status in reversed(scenes):
    now = status()
    judge(
        what,
        {"failed": "a refusal", "saved": "saved within 70 s"}[end],
        f"{now['stage']} ({now['note']})",
        now["stage"] == end,
    )
finish()
