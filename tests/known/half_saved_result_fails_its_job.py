"""A power cut while a large result is being stored fails its job for good, and every later try is
refused for a week.

Promise (R1, R13, A12; S1): after any crash a job resumes and ends, and no machine's fault fails
it. A forward run records 300 MiB on a lone node with a disk of 760 MiB, which is more than the
twice that large-data.md asks for. The node is killed when most of the result's chunks are
stored, and is started again. The job must be saved. Instead it fails with "making and saving a
result of 300 MiB takes 600 MiB of disk, and the cluster has ... free", and the same job is
refused when it is submitted again. The room is taken by its own half-written result, which no
list shows, which counts for nobody, and which `remove` cannot delete.

Cause: the result's group of an epoch that has ended is kept as `Lasting` until it is buried
(crates/controller/src/ledger/fates.rs). That happens only when a later epoch of the job is
saved (ledger/history.rs), or when the job is forgotten, a week after it has stopped
(history.rs). So the next epoch's `check_room` (crates/node/src/lead/merging.rs) finds too
little room, and that is final.

The control has the same kill a moment earlier, before the first chunk is stored. The job takes
no checkpoint, which keeps own_checkpoint_blocks_the_result.py out of it. It mounts its file
systems in a namespace of its own, with `unshare`, and takes about a minute.
"""

import os
import sys

if "--inside" not in sys.argv:
    os.execvp(
        "unshare", ["unshare", "--map-root-user", "--mount", sys.executable, __file__, "--inside"]
    )

import shutil
import subprocess
import time

import numpy as np
from ring_nodes import FOLDER, Node, ask, await_up, finish, judge, run, until

MODEL = """
import ebbtide as eb

def movie(comm, inputs):
    def step(x, n):
        eb.record("x", x)
        return x + 1

    eb.add_misfit(eb.time_loop(step, inputs["x"] * 1.0, 600))
"""
(FOLDER / "movie.py").write_text(MODEL)
np.savez(FOLDER / "inputs.npz", x=np.random.default_rng(0).random(65536))
JOB = (
    "movie.py:movie",
    "inputs.npz",
    "--forward",
    "--ranks",
    1,
    "--interpret",
    "--checkpoint-interval",
    3600,
)


def chunks_of_results(node):
    return sum(len(os.listdir(group)) for group in (node.dir / "store").glob("*-ffffffffffffffff"))


def cut_the_power(what, name, is_due):
    (disk := FOLDER / name).mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=760m", "none", disk], check=True)
    node = Node(f"{name}/node", file := FOLDER / f"{name}.json", memory="2GiB")

    def end_of(said):
        if "error" in said:
            return said["error"]

        def status():
            return ask("status", said["job"], "--cluster", file)

        now = until(
            lambda: (now := status()).get("stage") in ("saved", "failed") and now,
            "end of the job",
            300,
        )
        return f"{now['stage']} {now['note'] or ''}".strip()

    try:
        assert run("init", file, "--controllers", node.address).returncode == 0
        node.start()
        await_up(file, 1)
        said, deadline = ask("submit", *JOB, "--cluster", file), time.monotonic() + 200
        while not is_due(node, disk):
            assert time.monotonic() < deadline, "could not set the scene"
            time.sleep(0.002)
        node.kill()
        print(f"killed with {chunks_of_results(node)} of the result's 151 chunks stored")
        node.start()
        await_up(file, 1)
        judge(f"{what}: the job", "saved", end := end_of(said), end == "saved")
        time.sleep(10)
        judge(
            f"{what}: submitted again",
            "saved",
            end := end_of(ask("submit", *JOB, "--cluster", file)),
            end == "saved",
        )
        print(f"  {shutil.disk_usage(disk).used >> 20} MiB of the disk are in use")
    finally:
        node.kill()
        subprocess.run(["umount", "--lazy", disk])


cut_the_power(
    "control, killed before it stores",
    "control",
    lambda node, disk: shutil.disk_usage(disk).used > 200 << 20,
)
cut_the_power("killed while it stores", "storing", lambda node, disk: chunks_of_results(node) >= 90)
finish()
