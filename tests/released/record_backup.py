"""Has a release store a backup, a cluster that was restored from it, and detached calibrations.

Run it with that release's Python: `python record_backup.py FOLDER`. Each cluster has one node.
"""

import json
import sys
import tempfile
from contextlib import chdir, contextmanager
from pathlib import Path

import numpy as np
from record import ADDRESSES, ask, do, ebbtide, eventually, pack, start

import ebbtide as eb

ADMIN, ADA = {"cluster": "cluster.json"}, {"cluster": "ada.json"}


def bowl(comm, inputs):
    """Its least misfit is 0, where every x is 1. It is compared with one rank."""
    rows = slice(12 * comm.rank // comm.size, 12 * (comm.rank + 1) // comm.size)
    own = inputs["x"][rows]
    comm.send(own[-1:], (comm.rank + 1) % comm.size)
    left = np.concatenate([comm.recv((1,), (comm.rank - 1) % comm.size), own[:-1]])
    eb.default_wrt("x")
    eb.add_misfit(inputs["weight"][rows] * (own - 1) ** 2 + (own - left) ** 2)


@contextmanager
def living(folder):
    node = start("node", dir=f"{folder}/node0", address=ADDRESSES[0], threads=2, **ADMIN)
    try:
        eventually(lambda: ebbtide("machines", **ADMIN).returncode == 0, "a leader")
        yield
    finally:
        node.kill()
        node.wait()


def gradient(model, name):
    report = ask("gradient", model, name, out="out.npz", **ADA)
    return {key: report[key] for key in ("job", "checksum", "rank_check")}


def search(iterations):
    options = {"iterations": iterations, "tolerance": 1e-12, "interpret": True}
    return ask("calibrate", "bowl.ebb", "bowl.npz", detach=True, **options, **ADA)["job"]


def original():
    for user in ("ada", "bob", "cleo", "eve"):
        do("grant", user, out=f"{user}.json", **ADMIN)
    do("limit", "ada", weight=3, retention="36500days", **ADMIN)
    do("limit", jobs=70, **ADMIN)
    for guest in ("bob", "cleo", "eve"):
        do("share", guest, **ADA)
    do("share", "cleo", undo=True, **ADA)
    do("revoke", "eve", **ADMIN)
    saved, calibrated = gradient("bowl.ebb", "bowl.npz"), search(3)
    do("wait", calibrated, **ADA)
    do("result", calibrated, out="calibrated.npz", **ADA)
    do("backup", "backup", **ADMIN)

    before, searching = len(ask("status", **ADA)["jobs"]), search(200)
    eventually(lambda: len(ask("status", **ADA)["jobs"]) > before + 3, "some gradients")
    assert ask("status", searching, **ADA)["stage"] != "saved"
    return {"saved": saved, "calibrated": calibrated, "searching": searching}


def main(folder):
    with tempfile.TemporaryDirectory() as work, chdir(work):
        np.savez("bowl.npz", x=np.linspace(2, 3, 12), weight=np.logspace(0, 3, 12))
        eb.trace(bowl, "bowl.npz", ranks=4).save("bowl.ebb")
        do("init", "cluster.json", controllers=ADDRESSES[0])
        with living("original"):
            facts = {"addresses": ADDRESSES[:1], **original()}
        with living("restored"):
            do("restore", "backup", **ADMIN)
        Path("out.npz").unlink()
        pack(folder / "backup.tar.gz")
    (folder / "backup.json").write_text(json.dumps(facts, indent=1) + "\n")


if __name__ == "__main__":
    main(Path(sys.argv[1]).resolve())
