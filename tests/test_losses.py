"""A result that has no copy left is said to be lost, wherever it is asked for."""

import shutil
from functools import partial

import pytest
from cases import coastal
from faults import Cluster
from harness import ebbtide, eventually
from test_security import request

RESULTS = "*-ffffffffffffffff"


@pytest.fixture
def saved(desk):
    """A cluster with a spare machine, and a job whose result has its three copies."""
    cluster, inputs = Cluster(desk.folder / "cluster", 4), desk.save(coastal())
    try:
        job = cluster.ask("submit", "coastal", inputs, ranks=2)["job"]
        cluster.ask("wait", job)
        eventually(lambda: cluster.ask("verify", job)["copies"] == 3, "three copies")
        yield cluster, inputs, job
    finally:
        cluster.down()


def without_copies(cluster, ask):
    """What `ask` gives while no disk has a copy of a result.

    Two holders may both repair a chunk, and the slower one's copy may land after all have been
    removed. None goes by itself, so if there is none after the answer, there was none before it.
    """

    def attempt():
        for folder in cluster.copies(RESULTS):
            shutil.rmtree(folder, ignore_errors=True)
        answer = ask()
        return not cluster.copies(RESULTS) and [answer]

    return eventually(attempt, "the copies to be gone")[0]


def put_out_of_reach(cluster, job):
    """Gives the address of the machine that is down."""
    spare = next(m["address"] for m in cluster.machines() if not m["controller"])
    cluster.nodes[spare].destroy()
    eventually(lambda: not all(m["up"] for m in cluster.machines()), "the death to be noticed")
    eventually(lambda: cluster.ask("verify", job)["copies"] == 3, "repair")

    # The machine that is down may have a copy, until the operator gives it up.
    status = partial(without_copies, cluster, lambda: cluster.ask("status", job))
    assert "no machine that answers" in eventually(lambda: status()["note"], "a note")
    return spare


def test_a_lost_result_is_reported_and_computed_again(saved):
    cluster, inputs, job = saved
    checksum = cluster.ask("verify", job)["checksum"]
    spare = put_out_of_reach(cluster, job)
    assert cluster.ask("status", job)["stage"] == "saved"
    for form in ("result", "result.npz"):
        fetch = partial(request, cluster.folder, "GET", f"/v1/jobs/{job}/{form}")
        status, answer = without_copies(cluster, fetch)
        assert (status, "no machine that answers" in answer) == (503, True)
    cluster.ask("drain", spare)
    eventually(lambda: cluster.ask("status", job)["stage"] == "lost", "the loss")

    assert [listed["stage"] for listed in cluster.ask("status")["jobs"]] == ["lost"]
    for form in ("result", "result.npz", "maps", "copies"):
        assert request(cluster.folder, "GET", f"/v1/jobs/{job}/{form}")[0] == 410
    for command in ("verify", "wait"):
        done = ebbtide(command, job, cluster=cluster.folder)
        assert (done.returncode, done.stdout) == (1, "") and "is lost" in done.stderr

    again = cluster.ask("submit", "coastal", inputs, ranks=2)["job"]
    cluster.ask("wait", again)
    assert cluster.ask("verify", again)["checksum"] == checksum
    cluster.ask("remove", job)
    assert [listed["job"] for listed in cluster.ask("status")["jobs"]] == [again]


def test_verify_never_passes_with_no_copies(saved):
    """The label by which a result is found without controllers is a part of it."""
    cluster, _, job = saved
    chunks = cluster.copies(f"{RESULTS}/*")
    label = min(chunks, key=lambda chunk: chunk.stat().st_size).name
    for chunk in chunks:
        if chunk.name == label:
            chunk.write_bytes(b"rot")
    assert cluster.ask("verify", job)["copies"] >= 2


def test_waiting_for_absent_holders_holds_up_nobody_else(saved, desk):
    """A node handles only two forms at once, so it leaves trying again to their senders."""
    cluster, inputs, job = saved
    program = desk.folder / "coastal.ebb"
    assert ebbtide("trace", "coastal", inputs, ranks=2, out=program).returncode == 0
    put_out_of_reach(cluster, job)

    part = b'--cut\r\nContent-Disposition: form-data; name="%s"\r\n\r\n%s\r\n'
    form = part % (b"program", program.read_bytes()) + part % (b"inputs", inputs.read_bytes())
    kind = {"Content-Type": "multipart/form-data; boundary=cut"}
    submit = partial(request, cluster.folder, "POST", "/v1/submit", form + b"--cut--\r\n", **kind)
    status, answer = without_copies(cluster, submit)
    assert (status, "no machine that answers" in answer) == (503, True), answer
