"""Has release 0.2.0 store what only it knew: a third run, and an "undecided" result.

Run it with that release's Python: `python record_comparison.py FOLDER`.
"""

import json
import sys
import tempfile
from contextlib import chdir
from pathlib import Path

import numpy as np
from record import ask, ebbtide, eventually, pack

import ebbtide as eb


def peak(comm, inputs):
    """A tie is shared by ranks, and on one rank by cells. The check may fail on one rank alone."""
    own = inputs["x"][24 * comm.rank // comm.size : 24 * (comm.rank + 1) // comm.size]
    eb.check(own.sum() < 20, "there is no room")
    eb.add_misfit(comm.allgather(own.max()).max())


def record():
    np.savez("untied.npz", x=np.linspace(0, 1, 24))
    np.savez("tied.npz", x=1.0 * np.isin(np.arange(24), [0, 1, 23]))
    np.savez("full.npz", x=1.0 * (np.arange(24) > 0))
    eb.trace(peak, "tied.npz", ranks=2).save("peak.ebb")
    options = {"wrt": "x", "dir": "embedded", "interpret": True, "out": "out.npz"}
    names = "untied", "tied", "full"
    reports = {name: ask("gradient", "peak.ebb", f"{name}.npz", **options) for name in names}
    eventually(lambda: ebbtide("down", dir="embedded").returncode == 0, "the node's end")
    kept = "job", "checksum", "rank_check"
    facts = {name: {key: report[key] for key in kept} for name, report in reports.items()}
    Path("facts.json").write_text(json.dumps(facts, indent=1))
    Path("out.npz").unlink()


if __name__ == "__main__":
    out = Path(sys.argv[1]).resolve() / "comparison.tar.gz"
    with tempfile.TemporaryDirectory() as folder, chdir(folder):
        record()
        pack(out)
