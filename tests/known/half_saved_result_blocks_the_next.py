"""R1, R13 and D7: after a power cut while its result is being saved, a job resumes and is saved.

A forward run records 60 MiB on a lone node with 150 MiB of disk, which is more than the manual
asks for. It takes no checkpoint. The node is killed when most of the result has been written,
and is started again. The job runs again, and then waits for room for good, since the half-saved
result stays. Nobody can remove that, and it counts in no quota. The chunks of a job that is
cancelled while it saves likewise stay for a week.

Cause: `fates` (crates/controller/src/ledger/fates.rs) keeps the result of every epoch that has
not been buried, and a job's earlier epochs are buried only once it is saved or forgotten
(crates/controller/src/ledger/history.rs).

The control is the same kill before the result is written. It mounts its file systems in a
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

def movie(comm, inputs):
    k = inputs["k"][...]

    def step(x, n):
        eb.record("x", x)
        return eb.for_loop(lambda x, turn: np.sin(x + k), x, 100)

    eb.add_misfit(eb.time_loop(step, k, 480) ** 2)
"""
(FOLDER / "movie.py").write_text(MODEL)
np.savez(FOLDER / "inputs.npz", k=np.random.default_rng(0).random(16384))


def cut_the_power(what, name, at_mib):
    """Its rows take 60 MiB of the disk, and the result comes on top."""
    (disk := FOLDER / name).mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=150m", "none", disk], check=True)
    node, used = (
        Node(f"{name}/node", file := FOLDER / f"{name}.json", memory="2GiB"),
        lambda: shutil.disk_usage(disk).used >> 20,
    )
    try:
        assert run("init", file, "--controllers", node.address).returncode == 0
        node.start()
        await_up(file, 1)
        words = [
            "movie.py:movie",
            "inputs.npz",
            "--forward",
            "--ranks",
            1,
            "--checkpoint-interval",
            3600,
        ]
        job = ask("submit", *words, "--cluster", file)["job"]
        deadline = time.monotonic() + 300
        while used() < at_mib and time.monotonic() < deadline:
            time.sleep(0.0005)
        node.kill()
        node.start()
        await_up(file, 1)

        def status():
            return ask("status", job, "--cluster", file)

        until(lambda: status()["stage"] in ("saving", "saved", "failed"), "last step", 300)
        deadline = time.monotonic() + 60
        while (now := status())["stage"] != "saved" and time.monotonic() < deadline:
            time.sleep(1)
        assert now["recoveries"], "the kill came too late"
        got = (
            f"{now['stage']}, with {used()} MiB of the disk in "
            f"use. {(now['note'] or '').partition(' (')[0]}"
        )
        judge(what, "saved", got, now["stage"] == "saved")
    finally:
        node.kill()
        subprocess.run(["umount", "--lazy", disk])


cut_the_power("control: a kill among its steps", "control", 40)
cut_the_power("a kill while it saves, and a minute after its last step", "saving", 95)
finish()
