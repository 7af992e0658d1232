"""Promises Q4, H2: duplicates share one run, "which stops only when all their owners have
cancelled it".

Ada runs a long job in her series, and somebody else submits the same job, and cancels it.

- If that is the operator, Ada's job is cancelled too, and the command says nothing of her. The
  operator has no way to withdraw only their own submission. Right: hers runs on, or the command
  refuses until it is told that all owners are meant. Cause:
  crates/controller/src/ledger/admission.rs never takes the operator's claim for their own.
- If that is Bob, with whom she shares her jobs, hers runs on. But Bob is told that her series
  is cancelled, with no job unfinished. Cause: crates/controller/src/dashboard.rs gives each
  entry the viewer's own end, and `within` (line 134) cannot undo that for the series' owner.

The controls are Ada's own view after Bob's cancellation, and that of a guest who submitted
nothing.
"""

import numpy as np
from own_cluster import Cluster, command, finish, judge, until

import ebbtide as eb

cluster = Cluster()
ada, bob, eve = map(cluster.grant, ("ada", "bob", "eve"))
command("share", "everyone", "--cluster", ada.file).check_returncode()


def endless(comm, inputs):
    eb.add_misfit(eb.time_loop(lambda u, n: np.sin(u) + 0.1, inputs["x"][...], 10_000_000))


def submit(user, **more):
    return eb.submit(
        endless, {"x": np.ones(10_000)}, forward=True, interpret=True, cluster=user.file, **more
    ).id


def duplicate_and_cancel(user):
    assert submit(user) == job
    command("cancel", job, "--cluster", user.file)


def her_series(viewer):
    (series,) = viewer.ask("GET", "/v1/series?find=spring")[1]["series"]
    return RUNNING, (seen := {key: series[key] for key in RUNNING}), seen == RUNNING


job, RUNNING = submit(ada, series="spring"), {"owner": "ada", "unfinished": 1, "cancelled": False}


def stage():
    return ada.ask("GET", f"/v1/jobs/{job}")[1]["stage"]


assert until(lambda: stage() == "Running", 30)
duplicate_and_cancel(bob)
judge("control: her job, once Bob has cancelled his", "Running", stage(), stage() == "Running")
judge("control: her series, as Eve sees it", *her_series(eve))
judge("her series, as Bob sees it", *her_series(bob))
duplicate_and_cancel(cluster.operator)
judge("her job, once the operator has cancelled theirs", "Running", stage(), stage() == "Running")
finish()
