"""Has a release write what its users would have stored, for later releases to open.

Run it with that release's Python: `python record.py FOLDER`. What it wrote is never changed.
"""

import json
import shutil
import sys
import tarfile
import tempfile
from contextlib import chdir
from pathlib import Path

import numpy as np

sys.path.insert(0, str(Path(__file__).parents[1]))
import cases
from harness import ask, ebbtide, eventually, start

ADDRESSES = [f"127.21.0.{number}:21007" for number in (1, 2, 3)]
#: Caches, logs and kept executables are left out.
UNKEPT = {"builds", "kernels", "scratch", "node.log", "node.stderr", "__pycache__"}


def do(*arguments, **options):
    done = ebbtide(*arguments, **options)
    assert done.returncode == 0, done.stderr


def inputs(name, scale, steps=8):
    np.savez(f"{name}.npz", x=scale * np.linspace(0.1, 0.9, 12).reshape(3, 4), steps=steps)
    return f"{name}.npz"


def gradient(name, scale, **options):
    report = ask("gradient", "ring.ebb", inputs(name, scale), out="out.npz", **options)
    return {"job": report["job"], "checksum": report["checksum"]}


def embedded():
    """With a result and a calibration's logbook."""
    saved = gradient("short", 1, dir="embedded")
    fitted = ask("calibrate", "ring.ebb", "short.npz", dir="embedded", iterations=3, out="out.npz")
    eventually(lambda: ebbtide("down", dir="embedded").returncode == 0, "the node's end")
    return {"saved": saved, "calibration": fitted}


def cluster():
    """Its machines lose power, with a snapshot in their logs and every kind of job after it."""
    do("init", "cluster.json", controllers=",".join(ADDRESSES))
    nodes = [
        start("node", cluster="cluster.json", dir=f"node{index}", address=address, threads=1)
        for index, address in enumerate(ADDRESSES)
    ]
    admin, ada = {"cluster": "cluster.json"}, {"cluster": "ada.json", "interpret": True}
    try:
        for user in ("ada", "eve", "bob"):
            do("grant", user, out=f"{user}.json", **admin)
        do("limit", "ada", weight=3, jobs=7, storage="1GiB", **admin)
        do("limit", listed=4, **admin)
        do("revoke", "eve", **admin)
        do("share", "bob", cluster="ada.json")
        saved = [gradient("other", 1 + n / 8, **ada) for n in range(6)]
        eventually(lambda: len(ask("status", **admin)["jobs"]) <= 4, "the archive")
        for _ in range(170):
            do("limit", "bob", weight=2, **admin)
        do("grant", "mallory", out="mallory.json", **admin)
        do("revoke", "mallory", **admin)
        saved += [gradient("other", 2, **ada), gradient("other", 2, fresh=True, **ada)]
        profiled = ask("profile", "ring.ebb", inputs("other", 3), **ada)
        removed = gradient("other", 4, **ada)["job"]
        do("remove", removed, cluster="ada.json")
        failed = ask("submit", "ring.ebb", inputs("other", 100), **ada)["job"]
        assert ebbtide("wait", failed, cluster="ada.json").returncode == 1

        long = ("models.py:ring", inputs("long", 1, steps=20_000))
        running = ask("submit", *long, ranks=3, machines=3, **ada)["job"]
        eventually(lambda: ask("status", running, **admin)["checkpoint"], "a checkpoint")
        # A much shorter one would take the express lane.
        next_one = ("models.py:ring", inputs("queued", 5, steps=6_000))
        queued = ask("submit", *next_one, ranks=3, machines=3, **ada)["job"]
        assert ask("status", queued, **admin)["stage"] == "queued"
    finally:
        for node in nodes:
            node.kill()
    apart = {"dir": "apart", "out": "out.npz", "ranks": 3}
    unfinished = {
        "running": {"job": running, "checksum": ask("gradient", *long, **apart)["checksum"]},
        "queued": {"job": queued, "checksum": ask("gradient", *next_one, **apart)["checksum"]},
    }
    do("down", dir="apart")
    ended = {"profiled": profiled["job"], "removed": removed, "failed": failed}
    return {"addresses": ADDRESSES, "saved": saved, **ended, **unfinished}


def pack(file):
    def kept(entry):
        entry.uid, entry.gid, entry.uname, entry.gname = 0, 0, "", ""
        return None if Path(entry.name).name in UNKEPT else entry

    with tarfile.open(file, "w:gz") as archive:
        archive.add(".", filter=kept)


def main(folder):
    with tempfile.TemporaryDirectory() as work, chdir(work):
        shutil.copy(Path(__file__).with_name("models.py"), ".")
        do("trace", "models.py:ring", inputs("short", 1), ranks=3, out="ring.ebb")
        np.savez("coastal.npz", **cases.coastal(nx=14, ny=12, steps=20, gauges=4))
        do("trace", "coastal", "coastal.npz", ranks=2, out="coastal.ebb")
        coastal = ask("gradient", "coastal.ebb", "coastal.npz", dir="apart", out="out.npz")
        facts = {"coastal": coastal["checksum"], "embedded": embedded(), "cluster": cluster()}
        shutil.rmtree("apart")
        for name in ("out.npz", "other.npz", "models.py"):
            Path(name).unlink()
        pack(folder / "stored.tar.gz")
    (folder / "facts.json").write_text(json.dumps(facts, indent=1) + "\n")


if __name__ == "__main__":
    main(Path(sys.argv[1]).resolve())
