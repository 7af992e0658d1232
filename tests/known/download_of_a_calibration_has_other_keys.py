"""H1: `curl` gets the result that the command gets. calibration.md: a saved calibration has "each
`history_NAME`".

`GET /v1/ID/result.npz`, which is the page's "Download .npz", gives a detached calibration's
inner form. Its keys are `history of misfit` and `free cells of k`, and it has no
`history_cost`. So a script that reads the command's file fails on it. Right: the keys and
values of `ebbtide result --out`. The control is a gradient.

Cause: crates/ebbtide/src/convert.rs writes every result as a job's outputs. Only Python turns a
search's into a calibration (python/ebbtide/calibration/saved.py).
"""

import io

import numpy as np
from own_cluster import Cluster, command, finish, judge

import ebbtide as eb

ada = Cluster(threads=2, memory="1GiB").grant("ada")
inputs, HOW = {"k": np.array([1.0, 2.0, 3.0])}, {"wrt": "k", "interpret": True, "cluster": ada.file}


def bowl(comm, inputs):
    eb.add_misfit((inputs["k"][...] - 0.5) ** 4)


def files(job):
    job.wait(progress=False)
    command("result", job.id, "--out", f"{job.id}.npz", "--cluster", ada.file).check_returncode()
    saved, got = (
        np.load(f"{job.id}.npz"),
        np.load(io.BytesIO(ada.ask("GET", f"/v1/jobs/{job.id}/result.npz")[1])),
    )
    is_alike = sorted(saved) == sorted(got) and all(
        np.array_equal(saved[key], got[key]) for key in saved if key != "provenance"
    )
    return sorted(saved), sorted(got), is_alike


judge("control: a gradient", *files(eb.submit(bowl, inputs, **HOW)))
judge(
    "a calibration",
    *files(eb.submit_calibration(bowl, inputs, mask=np.array([1, 1, 0]), iterations=3, **HOW)),
)
finish()
