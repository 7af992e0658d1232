"""Samples at traced cells keep their bits when the grid is divided anew."""

from signal import SIGKILL

import numpy as np
from faults import Cluster, Job
from holds import hold

import ebbtide as eb

MODEL = """
import numpy as np
import ebbtide as eb

def model(comm, inputs):
    grid = eb.Grid(comm, inputs["mask"].shape, wet=inputs["mask"])
    swath = eb.Observations(grid, inputs, "swath", dt=1, steps=6000)
    source = grid.read_padded(inputs["source"])

    def step(t, n):
        def compare(points):
            eb.add_residuals(points.residuals("t", points.interpolate(t), sigma=1))

        swath.when_due(n, compare)
        return grid.exchange(source + 0.45 * np.sin(eb.shift(t, 0, 1) + eb.shift(t, -1, 0)))

    eb.time_loop(step, source, 6000)
"""
JOB = {"ranks": 6, "threads": 1, "wrt": "source"}


def test_a_job_with_observations_outlives_a_machine_in_each_sweep(desk, tmp_path):
    rng, model = np.random.default_rng(0), tmp_path / "swath.py"
    model.write_text(MODEL)
    points = dict(
        zip(["time", "y", "x", "t"], rng.uniform(0, [6000, 39, 47, 1], (2000, 4)).T, strict=True)
    )
    maps = {"mask": 1.0 * (rng.random((40, 48)) > 0.1), "source": rng.random((40, 48))}
    inputs = desk.save(eb.with_observations(maps, "swath", points, drop_outside=True))
    unbroken = eb.gradient(f"{model}:model", inputs, dir=tmp_path / "one", progress=False, **JOB)
    cluster = Cluster(tmp_path / "cluster", 3)
    try:
        hold(forward=3000, reverse=3000)
        asked = cluster.ask("submit", f"{model}:model", inputs, machines=3, delays=1, **JOB)
        job = Job(asked["job"], cluster=cluster.folder)
        for sweep in ("forward", "reverse"):
            before = job.checkpointed(sweep)
            with cluster.without(cluster.nodes[lost := before["nodes"][-1]], SIGKILL):
                job.resumed(before, without=lost)
        assert job.checksum() == unbroken.checksum
    finally:
        cluster.down()
