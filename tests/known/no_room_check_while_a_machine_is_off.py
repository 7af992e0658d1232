"""While any one machine is off, even a drained one, an input that no disk could hold is not
refused, and fills them all.

Promise (G5): "A job is refused before anything is sent if its inputs pass your quota, or the
room in the store." Four nodes have disks of 96 MiB. One is drained and switched off, as the
manual advises. A job with an input of 200 MB must still be refused at once. Instead it is sent
until every disk is full, and refused only after that. What was sent stays for an hour, so
another user's small job is refused too. A machine stays listed for a day, so a large cluster
nearly always has one that is off.

Cause: `room` (crates/store/src/census.rs) gives no answer unless every member has said, but
asks only those that are up. `reserve` (crates/node/src/uploads.rs) then checks nothing, and nor
does `check_room` for a large result (G8, crates/node/src/lead/merging.rs).

In the control the drained machine stays on. It mounts its file systems in a namespace of its
own, with `unshare`, and takes about three minutes.
"""

import os
import sys

if "--inside" not in sys.argv:
    os.execvp(
        "unshare", ["unshare", "--map-root-user", "--mount", sys.executable, __file__, "--inside"]
    )

import shutil
import subprocess

import numpy as np
from ring_nodes import FOLDER, Node, ask, await_up, finish, grant, judge, run, until

MODEL = """
import ebbtide as eb

def storm(comm, inputs):
    eb.add_misfit(inputs["wind"][:100] ** 2)
"""
(FOLDER / "storm.py").write_text(MODEL)
np.savez(FOLDER / "large.npz", wind=np.random.default_rng(0).random(25_000_000))
file, disks = FOLDER / "cluster.json", [FOLDER / f"disk{i}" for i in range(4)]
for disk in disks:
    disk.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=96m", "none", disk], check=True)
nodes = [Node(f"{disk.name}/node", file) for disk in disks]
assert run("init", file, "--controllers", nodes[0].address).returncode == 0
for node in nodes:
    node.start()
await_up(file, 4)
ada, bob = grant(file, "ada"), grant(file, "bob")
assert run("drain", nodes[3].address, "--cluster", file).returncode == 0


def used():
    return sum(shutil.disk_usage(disk).used for disk in disks[:3]) >> 20


def submit(user, inputs):
    return ask(
        "submit",
        "storm.py:storm",
        inputs,
        "--forward",
        "--ranks",
        1,
        "--interpret",
        "--cluster",
        user,
        patience=300,
    )


def scene(what, number):
    before, said = used(), submit(ada, "large.npz")
    grown = used() - before
    judge(
        f"{what}: the large job",
        "refused, with nothing stored",
        f"{said.get('error', 'accepted')[:25]}, with {grown} MiB stored",
        "error" in said and grown < 16,
    )
    np.savez(FOLDER / "small.npz", wind=np.random.default_rng(number).random(500_000))
    said = submit(bob, "small.npz")
    judge(
        f"{what}: another user's job of 4 MB",
        "accepted",
        said.get("error", "accepted")[:25],
        "job" in said,
    )


try:
    scene("control: the drained machine is on", 1)
    nodes[3].stop()
    until(
        lambda: sum(m["up"] for m in ask("machines", "--cluster", file)["machines"]) == 3,
        "notice of the stop",
    )
    scene("it is off", 2)
finally:
    for node, disk in zip(nodes, disks, strict=False):
        node.kill()
        subprocess.run(["umount", "--lazy", disk])
finish()
