"""R1, D7 and D4: a job whose result cannot be saved is refused before it starts, and any other
ends.

A forward run records 60 MiB on a lone node, whose disk of 150 MiB holds nothing else. The
manual asks for twice the result (large-data.md, Results), and with no checkpoint the job is
saved. With the usual checkpoints it takes all its steps, and then stays at "waiting for room:
the disk is full". After 5 minutes it resumes, and from then on it restarts again and again,
since it has no room for its rows beside its checkpoints. It should be saved, or refused up
front.

Cause: each checkpoint holds all the rows so far (`Saved::write`,
crates/runtime/src/rank/saved.rs), and `Report::Shed` (crates/controller/src/ledger/epochs.rs)
always spares the last one. So `save` (crates/node/src/lead.rs) needs room for the rows, that
checkpoint and the result, which is up to three times the result. `check_room`
(crates/node/src/lead/merging.rs) counts two, and only above 256 MiB. A job with a checkpoint is
never given up (crates/controller/src/disks.rs).

The control is the same job with `--checkpoint-interval 3600`. It mounts its file systems in a
namespace of its own, with `unshare`, and takes about four minutes.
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
        x = eb.for_loop(lambda x, turn: np.sin(x + k), x, 600)
        eb.when(n < 480, lambda: eb.record("x", x))
        return x

    eb.add_misfit(eb.time_loop(step, k, 1200) ** 2)
"""
(FOLDER / "movie.py").write_text(MODEL)
np.savez(FOLDER / "inputs.npz", k=np.random.default_rng(0).random(16384))


def record(what, name, *options):
    (disk := FOLDER / name).mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=150m", "none", disk], check=True)
    node = Node(f"{name}/node", file := FOLDER / f"{name}.json", memory="2GiB")
    try:
        assert run("init", file, "--controllers", node.address).returncode == 0
        node.start()
        await_up(file, 1)
        said = ask(
            "submit",
            "movie.py:movie",
            "inputs.npz",
            "--forward",
            "--ranks",
            1,
            *options,
            "--cluster",
            file,
        )
        if "error" in said:
            return judge(
                what,
                "saved, or refused up front",
                said["error"],
                "refused" in said["error"] and not options,
            )

        def status():
            return ask("status", said["job"], "--cluster", file)

        until(lambda: status()["stage"] in ("saving", "saved", "failed"), "last step", 600)
        deadline = time.monotonic() + 60
        while (now := status())["stage"] != "saved" and time.monotonic() < deadline:
            time.sleep(1)
        used = shutil.disk_usage(disk).used >> 20
        note = (now["note"] or "").partition(" (")[0]
        judge(
            what,
            "saved, or refused up front",
            f"{now['stage']}, with {used} MiB of the disk in use. {note}",
            now["stage"] == "saved",
        )
    finally:
        node.kill()
        subprocess.run(["umount", "--lazy", disk])


record("control: with no checkpoint", "control", "--checkpoint-interval", 3600)
record("with the usual checkpoints, a minute after its last step", "usual")
finish()
