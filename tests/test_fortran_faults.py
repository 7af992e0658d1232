"""A Fortran program with MPI is a model like any other."""

from pathlib import Path
from signal import SIGKILL

import tank
from faults import SETTINGS, Cluster
from harness import finish, parsed
from holds import hold

MODEL = f"{Path(tank.__file__)}:tank"


def test_its_gradient_outlives_a_machine(desk):
    inputs = desk.save(tank.make_inputs(24, 36, 2500))
    unbroken = parsed(finish(desk.start("gradient", MODEL, inputs, threads=2, **SETTINGS)))
    cluster = Cluster(desk.folder / "cluster", 3)
    try:
        hold(reverse=1000)
        job = cluster.submit(inputs, MODEL)
        before = job.checkpointed("reverse")
        node = cluster.nodes[before["nodes"][0]]
        with cluster.without(node, SIGKILL):
            job.resumed(before, without=node.address)
            assert job.checksum() == unbroken["checksum"]
    finally:
        cluster.down()
