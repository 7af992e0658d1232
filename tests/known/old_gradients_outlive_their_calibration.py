"""E8: a calibration's gradients go with it, also once they have been archived.

`release_gradients_of` (crates/controller/src/ledger/searches.rs) looks only at the listed
results.
"""

import numpy as np
from ring_nodes import FOLDER, ask, cluster, finish, grant, judge, until

MODEL = """
import ebbtide as eb

def bowl(comm, inputs):
    x = inputs["x"][...]
    eb.add_misfit((x - inputs["goal"]) ** 4 + 0.1 * x**2)
"""
(FOLDER / "bowl.py").write_text(MODEL)
file, _ = cluster(1, 1)


def left_after_a_removal(name, listed):
    user = "--cluster", grant(file, name)
    np.savez(FOLDER / "bowl.npz", x=np.zeros(50), goal=np.linspace(0, 3 + 1 / listed, 50))
    job = "bowl.py:bowl", "bowl.npz", "--ranks", 1, "--wrt", "x", "--interpret"
    search = ask("calibrate", *job, "--iterations", 10, "--detach", *user)["job"]
    assert "error" not in ask("wait", search, *user)
    assert "error" not in ask("limit", "--listed", listed, "--cluster", file)
    until(lambda: len(ask("status", *user)["jobs"]) <= listed, "archive")
    assert "error" not in ask("remove", search, *user)
    return ask("users", *user)["users"][name]["results"]


for what, name, listed in ("control: all are listed", "ada", 8192), ("some are archived", "bob", 4):
    left = left_after_a_removal(name, listed)
    judge(what, "no results", left, not left)
finish()
