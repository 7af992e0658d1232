"""A cluster is upgraded one node at a time, under a job and its clients' load.

The next release is a copy of the command in which some texts are changed: the hash of its engine,
and two schemas, which get a version more. So its workers refuse the old build's plans and
checkpoints, and it translates all that it sends and stores.
"""

import json
import re
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from threading import Event

import numpy as np
import pytest
from by_hand import Machines, await_event, await_up, save
from callers import Caller
from faults import SETTINGS, SLOWLY, Job, lasting
from harness import EXECUTABLE, MODELS, PATIENCE_S, ask, ebbtide, eventually

FORMATS = Path(__file__).parents[1] / "crates/protocol/formats"
ADMIN = {"cluster": "cluster.json"}


def with_a_version_more(schema):
    lines = schema.splitlines(keepends=True)
    versions, names, _ = zip(*map(json.loads, lines), strict=True)
    added = b'[%d,"release 0.0.1","unit"]\n[%d,"more","unit"]' % (versions[-1], versions[-1] + 1)
    # The text must keep its length, so a line goes that only some early version needs.
    spare = next(
        line
        for n, line in enumerate(lines)
        if versions[n] > versions[0] and names[n] in names[n + 1 :] and len(line) > len(added)
    )
    return schema.replace(spare, b"") + added.ljust(len(spare) - 1) + b"\n"


@pytest.fixture
def later(tmp_path):
    code = EXECUTABLE.read_bytes()
    for name in ("cluster", "program"):
        schema = (FORMATS / f"{name}.jsonl").read_bytes()
        assert code.count(schema) == 1, "the command was built from another schema"
        code = code.replace(schema, with_a_version_more(schema))
    code, count = re.subn(rb"build \d{20}", b"build %020d" % 7, code)
    assert count == 1
    path = tmp_path / "later" / "ebbtide"
    path.parent.mkdir()
    path.write_bytes(code)
    path.chmod(0o755)
    yield path
    path.unlink()


def small(executable, inputs="small.npz", **options):
    out = f"{executable.parent.name}-{inputs}"
    options = {"ranks": 2, "wrt": "x", "interpret": True, "out": out} | ADMIN | options
    return ask("gradient", "ring.ebb", inputs, executable=executable, **options)


def small_by_form():
    """Gives its job. The first controller converts the files."""
    files = {"program": Path("ring.ebb").read_bytes(), "inputs": Path("small.npz").read_bytes()}
    fields = files | {"wrt": b"x", "interpret": b""}
    head = '--parting\r\nContent-Disposition: form-data; name="{}"\r\n\r\n'
    body = b"".join(head.format(name).encode() + it + b"\r\n" for name, it in fields.items())
    kind = {"Content-Type": "multipart/form-data; boundary=parting"}
    caller = Caller(Path("cluster.json"))
    status, answer = caller.ask("POST", "/v1/submit", body + b"--parting--\r\n", kind)
    assert status == 200, answer
    return answer["job"]


def keep_asking(executable, expected, stop):
    while not stop.wait(0.5):
        assert small(executable, "load.npz", fresh=True)["checksum"] == expected


def restart(machines, number, executable, is_killed=False):
    """Returns once it is up with that build."""
    if not is_killed:
        machines.running[number].terminate()
        machines.running[number].wait(PATIENCE_S)
    machines.stop(number)
    machines.start(number, executable=executable, threads=4)
    build = json.loads(subprocess.check_output([executable, "which-build"]))["id"]

    def has_joined():
        listed = {each["address"]: each for each in await_up("cluster.json", len(machines.running))}
        return listed[machines.addresses[number]]["builds"][0] == build

    eventually(has_joined, f"node {number}")


def kept(number):
    return len(list(Path(f"node{number}/builds").iterdir()))


def test_no_job_is_lost_or_changes_its_build(node, desk, later):
    inputs = desk.save(lasting())
    unbroken = desk.gradient(inputs, threads=2, **SETTINGS).checksum
    np.savez("small.npz", x=np.arange(4.0))
    np.savez("load.npz", x=np.arange(4.0) + 1)
    traced = ebbtide("trace", f"{MODELS}:ring", "small.npz", ranks=2, out="ring.ebb")
    assert traced.returncode == 0, traced.stderr
    machines = Machines(node, 4, 3, threads=4)
    first, expected = small(EXECUTABLE), small(EXECUTABLE, "load.npz")["checksum"]
    job = Job(ask("submit", "coastal", inputs, machines=4, **SLOWLY, **ADMIN)["job"], **ADMIN)
    job.checkpointed("forward")

    stop = Event()
    with ThreadPoolExecutor() as pool:
        clients = [pool.submit(keep_asking, each, expected, stop) for each in (EXECUTABLE, later)]
        try:
            restart(machines, 0, later)
            restart(machines, 0, EXECUTABLE)
            restart(machines, 0, later)
            restart(machines, 1, later, is_killed=True)
            restart(machines, 2, later)
            assert "1 of 4 machines are left" in ebbtide("machines", **ADMIN).stdout
            assert small(later)["reused"]
            ask("backup", "backup", executable=later, **ADMIN)
            assert ask("restore", "backup", check=True)["results"] > 0
            assert small_by_form() == first["job"]
            restart(machines, 3, later)
            for number in range(4):
                await_event(f"node{number}", "format_upgraded")
        finally:
            stop.set()
        for client in clients:
            client.result()

    assert job.checksum() == unbroken
    attempts = Caller(Path("cluster.json")).ask("GET", f"/v1/jobs/{job.id}/history")[1]["attempts"]
    assert len(attempts) > 1
    assert all(attempt["resumed_from"] for attempt in attempts[1:])

    anew = small(EXECUTABLE)
    assert (anew["checksum"], anew["reused"]) == (first["checksum"], False)
    assert ask("verify", first["job"], executable=later, **ADMIN)["checksum"] == first["checksum"]
    eventually(lambda: [kept(number) for number in range(4)] == [1] * 4, "the old build to go")

    machines.stop(3)
    refused = ebbtide("node", dir="node3", address=machines.addresses[3], **ADMIN)
    assert "newer version" in refused.stderr
    machines.wipe(3)
    machines.start(3)
    await_event("node3", "needs_upgrade")
    restart(machines, 3, later, is_killed=True)


def test_a_lone_controller_that_is_reinstalled_with_the_next_release_shuts_nobody_out(node, later):
    machines = Machines(node, 3, 1)
    job = save(0, "ada.json")
    machines.stop(0)
    machines.wipe(0)
    machines.start(0, executable=later)
    await_up("cluster.json", 3)
    assert ask("verify", job, cluster="ada.json")["copies"] > 0
    assert "2 of 3 machines are left" in ebbtide("machines", **ADMIN).stdout
