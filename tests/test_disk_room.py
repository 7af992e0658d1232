"""A plan goes by the disks of the machines that will run the job."""

import numpy as np
from harness import ask, ebbtide, eventually

import ebbtide as eb


def decay(comm, inputs):
    eb.add_misfit(eb.time_loop(lambda x, n: x * np.cos(x), inputs["x"][...], steps=3000))


def test_the_clients_own_disk_is_no_matter(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    np.savez("x.npz", x=np.ones(20_000))
    eb.trace(decay, "x.npz", ranks=1).save("decay.ebb")
    ask("up", nodes=1, dir="cluster", threads=1)
    try:
        eventually(
            lambda: ask("machines", cluster="cluster")["machines"][0]["disk"]["free_bytes"],
            "its disk",
        )
        options = {"cluster": "cluster", "wrt": "x", "memory": "4MiB"}
        with monkeypatch.context() as client:
            client.setenv("TMPDIR", "/proc")
            assert ask("plan", "decay.ebb", "x.npz", **options)["disk_snapshots"] > 0
    finally:
        ebbtide("down", dir="cluster")
