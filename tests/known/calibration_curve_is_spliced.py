"""H2, H4, E8: a calibration's iterates, and the curve on its page, are its own, also if it is
cancelled and submitted again.

A user cancels a detached calibration after some iterations, tries Gauss-Newton on the same
problem, and then lets the first go on. Its curve should be the `history_misfit` of its result.
Instead it begins with Gauss-Newton's points, skips some iterations, and jumps up to its own
last ones: a course that no search took.

Cause: the default name of a series leaves out the method
(python/ebbtide/calibration/detached.py), so the second search overwrites the first one's
course. The first keeps its `reached` through the cancellation, and
crates/controller/src/ledger/searches.rs passes on only the iterates beyond that. The control
tries nothing in between.
"""

import numpy as np
from own_cluster import Cluster, finish, judge, until

import ebbtide as eb

ada = Cluster(threads=2, memory="1GiB").grant("ada")


def valley(comm, inputs):
    x = inputs["x"][...]
    wait = eb.time_loop(lambda u, n: 0.5 * np.sin(u + x), x, 20_000)
    eb.add_residuals(np.geomspace(1, 100, 32) * (x + 0.1 * x**3 - 1) + 1e-9 * wait)


def curves(start, between):
    def submit(**how):
        return eb.submit_calibration(
            valley, {"x": np.full(32, start)}, wrt="x", interpret=True, cluster=ada.file, **how
        )

    first = submit(iterations=12)

    def status():
        return ada.ask("GET", f"/v1/jobs/{first.id}")[1]

    assert until(lambda: (status()["search"]["reached"] or {}).get("iteration", 0) >= 5, 90)
    first.cancel()
    if between:
        submit(iterations=2, method=between).wait(progress=False)
    history = submit(iterations=12).result(progress=False).to_dataset()["history_misfit"].values
    iterates = ada.ask("GET", f"/v1/series/iterates?owner=ada&name={status()['series']}")[1]
    right = {iteration: float(f"{misfit:.4g}") for iteration, misfit in enumerate(history)}
    shown = {point["iteration"]: float(f"{point['misfit']:.4g}") for point in iterates}
    return right, shown, shown == right


judge("control: cancelled, and submitted again", *curves(0.1, None))
judge("with Gauss-Newton in between", *curves(0.2, "gauss-newton"))
finish()
