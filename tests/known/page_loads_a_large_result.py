"""G7: "No process holds a large result whole", for results over 512 MiB. Only an `.npz` may load
it.

A job has a gradient of 8 MiB and an output of 800 MiB. Its page asks for `/v1/ID/maps` as soon
as it is opened. To draw the gradient, the node then holds the whole result twice, outside the
memory that it was given. A fetch and a `verify` of the same result do not raise its peak. A
result may have 2 GiB, and two are drawn at once.

Cause: crates/gateway/src/results.rs reads the result into memory, and decodes all its arrays.
"""

from pathlib import Path

import numpy as np
from own_cluster import Cluster, finish, judge

import ebbtide as eb

cluster = Cluster(threads=2, memory="1GiB")
ada, node = cluster.grant("ada"), Path(f"/proc/{cluster.processes[0].pid}")


def still(comm, inputs):
    grid = eb.Grid(comm, inputs["x"].shape)

    def step(level, n):
        grid.record("level", level)
        return level

    eb.add_misfit(eb.time_loop(step, grid.read(inputs["x"]), 100))


def mebibytes(field):
    return (
        next(
            int(x.split()[1])
            for x in (node / "status").read_text().splitlines()
            if x.startswith(field)
        )
        >> 10
    )


def growth(what, ask):
    (node / "clear_refs").write_text("5")  # It sets the peak back.
    before = mebibytes("VmRSS")
    ask()
    grown = mebibytes("VmHWM") - before
    judge(what, "the node grows by less than 512 MiB", f"{grown} MiB", grown < 512)


job = eb.submit(still, {"x": np.ones((1024, 1024))}, wrt="x", cluster=ada.file, interpret=True)
job.wait(progress=False)
growth("control: a fetch", lambda: job.result(progress=False))
growth(
    "the job's maps",
    lambda: print("status", ada.ask("GET", f"/v1/jobs/{job.id}/maps", timeout=120)[0]),
)
finish()
