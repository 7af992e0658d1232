"""G5: "A job whose inputs pass the quota or the store's room is refused before a byte is sent."

A node has a disk of 256 MiB. One input of 305 MiB is refused at once. The same bytes as twenty
inputs of 15 MiB are sent until the disk is full, and only then refused. They stay for an hour,
so the next job, which fitted, is refused too.

Cause: crates/node/src/uploads.rs (`missing`) counts no room for an upload of 16 MiB or less.

It mounts its file system in a namespace of its own, with `unshare`.
"""

import os
import sys

if "--inside" not in sys.argv:
    os.execvp(
        "unshare", ["unshare", "--map-root-user", "--mount", sys.executable, __file__, "--inside"]
    )

import atexit
import shutil
import subprocess

import numpy as np
from checking import compare, finish

import ebbtide as eb

os.mkdir("disk")
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=256m", "none", "disk"], check=True)
atexit.register(subprocess.run, ["umount", "--lazy", os.path.abspath("disk")])


def firsts(comm, inputs):
    eb.add_misfit(sum(inputs[name][0] for name in inputs))


def run(inputs):
    return eb.forward(firsts, inputs, cluster=cluster, progress=False, interpret=True).misfit


def refusal(inputs):
    before = shutil.disk_usage("disk").used
    try:
        run(inputs)
    except eb.Refused:
        taken = (shutil.disk_usage("disk").used - before) >> 20
        return (
            "refused with nothing stored" if taken < 8 else f"refused once {taken} MiB were stored"
        )


many = {f"field_{n}": np.full(2_000_000, float(n)) for n in range(20)}
with eb.Cluster(dir="disk/jobs") as cluster:
    compare(
        "control: one large input",
        "refused with nothing stored",
        lambda: refusal({"all": np.ones(40_000_000)}),
    )
    compare("control: a job of 8 MB after it", 3.0, lambda: run({"x": np.full(1_000_000, 3.0)}))
    compare("twenty small inputs", "refused with nothing stored", lambda: refusal(many))
    compare("a job of 8 MB after them", 4.0, lambda: run({"x": np.full(1_000_000, 4.0)}))
finish()
