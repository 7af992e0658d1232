"""R1, D3 and D4: a checkpoint that finds no room costs only that checkpoint. The job ends, and is
saved.

A forward run has a state of 60 MiB and a result of 4 MiB. Its lone node has 50 MiB of disk,
which holds nothing else, so no checkpoint fits and the result fits several times. The job
should be saved. Instead the pieces of its first, spoilt checkpoint stay, and keep the store
full. The job takes all its steps, and then says "waiting for room: the disk is full". After 5
minutes it throws the result away, and does the same again. Meanwhile the node can save nobody
else's inputs or results either.

Cause: `fates` (crates/controller/src/ledger/fates.rs) keeps every group of a running epoch
whose serial is above that of its last committed checkpoint. Nothing tells the ledger of a
spoilt one (crates/node/src/lead/checkpoints.rs), and `Report::Shed` drops only committed ones.
So its pieces go only after a later checkpoint has succeeded, which they prevent themselves.

The control is the same job with `--checkpoint-interval 3600`. It mounts its file systems in a
namespace of its own, with `unshare`, and takes about two minutes.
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
import numpy as np
import ebbtide as eb

def eddies(comm, inputs):
    k = inputs["k"][...]
    last = eb.time_loop(lambda x, n: np.sin(3 * x + 1), np.sin(1e3 * k[:1920, None] * k), 900)
    eb.record("surface", last[:128])
    eb.add_misfit(last.sum())
"""
(FOLDER / "eddies.py").write_text(MODEL)
np.savez(FOLDER / "inputs.npz", k=np.random.default_rng(0).random(4096))


def record(what, name, *options):
    (disk := FOLDER / name).mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=50m", "none", disk], check=True)
    node = Node(f"{name}/node", file := FOLDER / f"{name}.json", memory="2GiB")
    try:
        assert run("init", file, "--controllers", node.address).returncode == 0
        node.start()
        await_up(file, 1)
        job = ask(
            "submit",
            "eddies.py:eddies",
            "inputs.npz",
            "--forward",
            "--ranks",
            1,
            *options,
            "--cluster",
            file,
        )["job"]

        def status():
            return ask("status", job, "--cluster", file)

        until(lambda: status()["stage"] in ("saving", "saved", "failed"), "last step", 600)
        deadline = time.monotonic() + 60
        while (now := status())["stage"] != "saved" and time.monotonic() < deadline:
            time.sleep(1)
        used, kept = (
            shutil.disk_usage(disk).used >> 20,
            "a checkpoint" if now["checkpoint"] else "no checkpoint",
        )
        got = (
            f"{now['stage']}, with {kept} and {used} MiB of the "
            f"disk in use. {(now['note'] or '').partition(' (')[0]}"
        )
        judge(what, "saved", got, now["stage"] == "saved")
    finally:
        node.kill()
        subprocess.run(["umount", "--lazy", disk])


record("control: it tries no checkpoint", "control", "--checkpoint-interval", 3600)
record("it tries the usual checkpoints, a minute after its last step", "usual")
finish()
