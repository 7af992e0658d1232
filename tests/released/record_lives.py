"""Has a release live twice from one backup, for later releases to open.

Run it with that release's Python: `python record_lives.py FOLDER`. It keeps the three controllers'
folders at the `backup`, after the life that was `given_up`, and after the one that `returned` from
the backup while the last controller was off.
"""

import json
import shutil
import sys
import tempfile
import time
from contextlib import chdir, contextmanager
from pathlib import Path

from record import ADDRESSES, ask, do, ebbtide, eventually, gradient, inputs, pack, start

ADMIN, ADA = {"cluster": "cluster.json"}, {"cluster": "ada.json", "interpret": True}


@contextmanager
def living(life, count=3):
    if life != "backup":
        for index in range(count):
            shutil.copytree(f"backup/node{index}", f"{life}/node{index}")
    nodes = [
        start("node", dir=f"{life}/node{index}", address=address, threads=1, **ADMIN)
        for index, address in enumerate(ADDRESSES[:count])
    ]
    try:
        eventually(lambda: ebbtide("machines", **ADMIN).returncode == 0, "a leader")
        yield
        # So that each has all that was done.
        time.sleep(3)
    finally:
        for node in nodes:
            node.kill()
            node.wait()


def lives():
    do("init", "cluster.json", controllers=",".join(ADDRESSES))
    with living("backup"):
        for user in ("ada", "bob"):
            do("grant", user, out=f"{user}.json", **ADMIN)
        do("share", "bob", cluster="ada.json")
        facts = {name: gradient("x", n, **ADA) for n, name in enumerate(["regained", "removed"], 1)}
    with living("given_up"):
        facts["given_up"] = gradient("x", 1.25, **ADA)
        do("remove", facts["regained"]["job"], cluster="ada.json")
    with living("returned", count=2):
        facts["returned"] = gradient("x", 1.5, **ADA)
        do("remove", facts["removed"]["job"], cluster="ada.json")
        do("share", "bob", undo=True, cluster="ada.json")
        assert not ask("users", **ADMIN)["users"]["ada"]["shared_with"]
    return {"addresses": ADDRESSES, **facts}


def main(folder):
    with tempfile.TemporaryDirectory() as work, chdir(work):
        shutil.copy(Path(__file__).with_name("models.py"), ".")
        do("trace", "models.py:ring", inputs("x", 1), ranks=3, out="ring.ebb")
        facts = lives()
        for name in ("out.npz", "x.npz", "models.py"):
            Path(name).unlink()
        pack(folder / "lives.tar.gz")
    (folder / "lives.json").write_text(json.dumps(facts, indent=1) + "\n")


if __name__ == "__main__":
    main(Path(sys.argv[1]).resolve())
