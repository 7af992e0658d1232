"""H2, H4: a status's `misfit` is the job's misfit, a series' `least_misfit` is its least, and the
page shows misfit curves.

A sum of squares has a misfit of 7959.11 at one point, and all four products are taken there.
For each, the command prints a negative "misfit", and so do `status` and the page: it is a
tangent, or a weighted sum of outputs. The page calls a product its "Gradient", and a `jvp` "a
forward run". Those numbers, and the zeros of preparatory jobs, enter the series' curve and
become its "Least misfit". A detached Gauss-Newton calibration so has a negative `least_misfit`,
with no option but the method. Right: whatever is called a misfit is the model's, and a product
has another name, or no number. The saved files' keys are as products.md says, and are not
judged. The controls are the gradient, and a calibration by L-BFGS.

Cause: a product is an ordinary job whose number travels as `misfit`.
crates/ebbtide/src/outcome.rs, crates/controller/src/status.rs, dashboard.rs, and
crates/gateway/page/job.js and maps.js show it so.
"""

import re
from pathlib import Path

import numpy as np
from own_cluster import Cluster, command, finish, judge, until
from web_page import Page

MODEL = """
import ebbtide as eb

def decay(comm, inputs):
    def step(u, n):
        eb.record("u", u)
        eb.add_residuals((u - inputs["seen"][n]) / 0.01)
        return u - 0.1 * inputs["k"] * u**2

    eb.time_loop(step, eb.ones(2), 10)
"""
Path("decay.py").write_text(MODEL)
np.savez("inputs.npz", k=[0.1, 3.0], seen=1 / (1 + 0.07 * np.arange(10)))
np.savez("change.npz", k=[1.0, 0.0])
np.savez("weights.npz", u=-np.ones((10, 2)))
ada = Cluster(threads=2, memory="1GiB").grant("ada")
page, RIGHT = Page(ada), 7959.110732572998
WORDS = (
    "decay.py:decay",
    "inputs.npz",
    "--wrt",
    "k",
    "--ranks",
    1,
    "--interpret",
    "--cluster",
    ada.file,
)


def is_true(shown):
    return shown is None or np.isclose(
        float(str(shown).split()[0].replace("\N{MINUS SIGN}", "-")), RIGHT, rtol=1e-5
    )


def series(name):
    return ada.ask("GET", f"/v1/series?find={name}")[1]["series"][0]


for kind in "gradient", "jvp", "vjp", "gauss-newton", "hvp":
    vector = ["--vector", "weights.npz" if kind == "vjp" else "change.npz"] * (kind != "gradient")
    words = kind, *WORDS, *vector, "--series", "study", "--out", f"{kind}.npz"
    printed = re.search(r"^misfit +(\S+)$", command(*words).stdout, re.M)
    job = re.search(r'"job": ?"(\w+)"', command(*words, "--json").stdout)[1]
    shown = {
        "the command": printed and printed[1],
        "its status": ada.ask("GET", f"/v1/jobs/{job}")[1]["misfit"],
        "the page": page.open(f"jobs/{job}").figures().get("Misfit"),
    }
    judge(
        "control: " * (kind == "gradient") + f"the misfit of a {kind}",
        f"{RIGHT}, or none",
        shown,
        all(map(is_true, shown.values())),
    )
    if kind in ("jvp", "hvp"):

        def labels():
            return [
                text
                for text in page.texts("h2, p.faint")
                if text in ("Gradient", "A forward run has none.")
            ]

        until(lambda kind=kind: len(labels()) == 1 + (kind == "jvp"), 3)
        judge(
            f"the page of a {kind}",
            "no word of a gradient or a forward run",
            labels(),
            not labels(),
        )
least = (
    series("study")["least_misfit"],
    page.open("calibrations?owner=ada&name=study").figures()["Least misfit"],
)
judge("the series' least misfit, over HTTP and on the page", RIGHT, least, all(map(is_true, least)))
for what, method in {"control: L-BFGS": "l-bfgs-b", "Gauss-Newton": "gauss-newton"}.items():
    job = command(
        "calibrate", *WORDS, "--method", method, "--iterations", 2, "--detach"
    ).stdout.strip()
    ada.wait(job, 90)
    command("result", job, "--out", "fit.npz", "--cluster", ada.file).check_returncode()
    least, right = (
        series("calibration-")["least_misfit"],
        np.load("fit.npz")["history_misfit"].min(),
    )
    judge(
        f"{what}: the calibration's `least_misfit`", f"from 0 to {right}", least, 0 < least <= right
    )
finish()
