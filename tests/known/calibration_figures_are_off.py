"""H2, H4: the page shows a calibration's progress and figures, and a series says "how it ended".

- "Least misfit" is the last iterate's. With a prior, an earlier one is less, as the curve
  beside it and `least_misfit` over HTTP show. Cause: crates/gateway/page/calibrations.js.
- "Gradients" leaves out the probes after the last iterate, so it is under the result's
  `stats.gradients` and the count of the series' jobs. Cause: calibrations.js.
- "Took" runs from the first job of any run in the series, so it counts the pause before a
  calibration was continued. Cause: calibrations.js.
- A detached calibration stands at 0% until it is saved, and its own page names no iteration,
  though `status` does. Cause: jobs.js and job.js read only `progress`, which a search never
  sets, and not `search.reached`.
- A calibration is removed, and run again with fewer iterations. That is saved, but the series
  says "idle", which means between gradients or killed, and still has the removed run's
  iterates. Cause: crates/controller/src/ledger/courses.rs finds it behind the old course, and
  ledger/accounts.rs then never concludes it.

Each is judged against the result of the same calibration. The control is a first, short run.
"""

import time

import numpy as np
from own_cluster import Cluster, finish, judge, until
from web_page import Page

import ebbtide as eb

ada = Cluster(threads=2, memory="1GiB").grant("ada")
page, HOW, PAUSE_S = Page(ada), {"interpret": True, "cluster": ada.file}, 15


def decay(comm, inputs):
    def step(u, n):
        eb.add_residuals((u - inputs["seen"][n]) / 0.01)
        return u - 0.1 * inputs["k"] * u**2

    eb.time_loop(step, eb.ones(2), 10)


def bowl(comm, inputs):
    x = inputs["x"][...]
    wait = eb.time_loop(lambda u, n: 0.5 * np.sin(u + x), x, 30_000)
    eb.add_misfit(np.geomspace(1, 1e6, 64) * (x - 1) ** 4 + 0.1 * x**2 + 1e-12 * wait)


def fit(iterations):
    inputs = {"k": np.array([0.1, 3.0]), "seen": 1 / (1 + 0.07 * np.arange(10))}
    return eb.submit_calibration(
        decay,
        inputs,
        wrt="k",
        prior_mean=2.0,
        prior_sigma=0.05,
        iterations=iterations,
        series="fit",
        **HOW,
    )


busy_s = 0
for what, iterations, pause_s in (
    ("control: after three iterations", 3, 0),
    ("continued to its end", 30, PAUSE_S),
):
    time.sleep(pause_s)
    began = time.monotonic()
    best = fit(iterations).result(progress=False)
    busy_s += time.monotonic() - began
    shown, least = (
        page.open("calibrations?owner=ada&name=fit").figures(),
        float(best.to_dataset()["history_misfit"].min()),
    )

    def number(label, absent, shown=shown):
        return float(shown[label].split()[0]) if label in shown else absent

    judge(
        f"{what}: Least misfit",
        f"{least:.6g}",
        shown.get("Least misfit"),
        number("Least misfit", least) <= least * 1.00001,
    )
    judge(
        f"{what}: Gradients",
        best.stats.gradients,
        shown["Gradients"],
        number("Gradients", 0) == best.stats.gradients,
    )
    is_timely = "min" not in shown.get("Took", "") and number("Took", 0) <= busy_s + 1
    judge(f"{what}: Took", f"at most {busy_s:.1f} s", shown.get("Took"), is_timely or busy_s > 59)


def submit(iterations):
    return eb.submit_calibration(
        bowl,
        {"x": np.zeros(64)},
        wrt="x",
        iterations=iterations,
        tolerance=1e-14,
        series="slow",
        **HOW,
    )


job = submit(100)


def reached():
    return (ada.ask("GET", f"/v1/jobs/{job.id}")[1]["search"]["reached"] or {}).get("iteration", 0)


assert until(lambda: reached() >= 6, 90)
cell = next(row for row in page.open("jobs", "tbody tr").rows() if row["Job"] == job.id)[
    "Progress or misfit"
]
judge(
    f"a running calibration's progress, at iteration {reached()} of 100",
    "some",
    cell,
    cell not in ("", "0%"),
)
job.cancel()


def state():
    return next(row for row in page.open("calibrations").rows() if row["Name"] == "fit")["State"]


judge("control: the first calibration's state", "finished", now := state(), now == "finished")
for iterations in 3, 30:
    fit(iterations).remove()
fit(5).wait(progress=False)
judge(
    "removed, run again with five iterations, and saved",
    "finished",
    now := state(),
    now == "finished",
)
finish()
