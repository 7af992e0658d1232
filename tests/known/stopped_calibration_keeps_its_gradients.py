"""The gradients of a calibration that was cancelled cannot be removed with it, and those of a
finished one then stay too.

Promise (E8; calibration.md, In the cluster): a detached calibration's gradients "are deleted
when you need the room, or remove the calibration". Ada's calibration finishes. She asks for
more iterations, thinks better of it, and cancels. Then she removes both calibrations. She must
have no results left. Instead `remove` refuses the cancelled one, and the finished one goes
without its gradients. With no quota they stay for ever, and she never learnt their ids.

Cause: a claim names only the calibration that asked last
(crates/controller/src/ledger/admission.rs), and `remove` (ledger/results.rs) returns before
`release_gradients_of` unless the calibration is saved.

In the control she removes the finished calibration, and has asked for no other. It takes about
20 s.
"""

import numpy as np
from ring_nodes import FOLDER, ask, cluster, finish, grant, judge, until

MODEL = """
import numpy as np
import ebbtide as eb

def bowl(comm, inputs):
    x = inputs["x"][...]
    eb.add_misfit(inputs["weight"][...] * (x - 1) ** 4 + 0.1 * x**2)
"""
(FOLDER / "bowl.py").write_text(MODEL)
np.savez(FOLDER / "bowl.npz", x=np.zeros(2000), weight=np.geomspace(1e-2, 1e9, 2000))
file, nodes = cluster(1, controllers=1)

for name, what in [
    ("bob", "control: one finished calibration"),
    ("ada", "a finished and a cancelled one"),
]:
    user = grant(file, name)
    words = (
        "calibrate",
        "bowl.py:bowl",
        "bowl.npz",
        "--ranks",
        1,
        "--wrt",
        "x",
        "--interpret",
        "--detach",
        "--cluster",
        user,
    )

    def results(user=user, name=name):
        return ask("users", "--cluster", user)["users"][name]["results"]

    jobs = [ask(*words, "--iterations", 10)["job"]]
    assert "error" not in ask("wait", jobs[0], "--cluster", user)
    if name == "ada":
        had = results()
        jobs.append(ask(*words, "--iterations", 100_000)["job"])
        until(lambda had=had: results() > had, "further gradient")
        assert "error" not in ask("cancel", jobs[1], "--cluster", user)
    had, said = (
        results(),
        [ask("remove", job, "--cluster", user).get("error", "removed") for job in jobs],
    )
    judge(
        f"{what}: her results after `remove`",
        f"0 of {had}",
        f"{results()}; {'; '.join(said)}",
        not results(),
    )
finish()
