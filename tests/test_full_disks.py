"""Disks that another program has filled to the last byte."""

import subprocess
import time
from contextlib import suppress
from pathlib import Path

import pytest
from by_hand import await_up, free_address, save
from cases import coastal
from harness import EXECUTABLE, MODELS, PATIENCE_S, ask, ebbtide, eventually, in_bytes, sizes
from manual import skip

PRIVATE = ["unshare", "--map-root-user", "--mount", "sh", "-c"]
MOUNT = 'mkdir -p "$0" && mount -t tmpfs -o size=64m none "$0"'


@pytest.fixture(autouse=True)
def may_mount(tmp_path):
    if subprocess.run([*PRIVATE, MOUNT, tmp_path], capture_output=True).returncode:
        skip("this system lets no user mount a small disk")


def fill(disk):
    with open(disk / "filler", "ab", buffering=0) as filler, suppress(OSError):
        while True:
            filler.write(bytes(4096))


def on_small_disks(node, count):
    """Gives the disks, which only their nodes' namespaces have."""
    addresses, disks = [free_address() for _ in range(count)], []
    assert ebbtide("init", "cluster.json", controllers=",".join(addresses)).returncode == 0
    for number, address in enumerate(addresses):
        under = [*PRIVATE, MOUNT + ' && exec "$@"', name := f"node{number}"]
        disks.append(
            Path(f"/proc/{node(name, address, under, cluster='cluster.json').pid}/cwd/{name}")
        )
    await_up("cluster.json", count)
    return disks


def test_an_embedded_cluster_serves_its_results_time_after_time(desk):
    script = f"""{MOUNT} || exit
        command=$1 && shift
        "$command" "$@" --dir "$0/jobs" || exit
        for turn in 1 2 3 4 5; do
            cat /dev/zero >> "$0/filler"
            "$command" "$@" --dir "$0/jobs" || exit
        done
    """
    job = "gradient", f"{MODELS}:ring", desk.save({"x": [1.0, 2.0]}), "--ranks=2", "--wrt=x"
    line = [
        *PRIVATE,
        script,
        desk.folder / "small",
        EXECUTABLE,
        *job,
        "--interpret",
        "--out",
        desk.out,
    ]
    done = subprocess.run(line, capture_output=True, text=True, timeout=PATIENCE_S)
    assert done.returncode == 0, done.stderr


def test_controllers_go_on_serving_results_and_revoking(node):
    disks, admin = on_small_disks(node, 3), {"cluster": "cluster.json"}
    assert ebbtide("grant", "ada", out="ada.json", **admin).returncode == 0
    job = save(0, "ada.json")
    for number in range(60):
        for disk in disks:
            fill(disk)
        ask("share", f"guest{number}", cluster="ada.json")
    ask("result", job, out="again.npz", cluster="ada.json")
    ask("revoke", "ada", **admin)
    assert "revoked" in ebbtide("result", job, out="again.npz", cluster="ada.json").stderr
    assert not any("node_restarting" in log.read_text() for log in Path().glob("node*.log"))


def test_a_node_whose_log_has_no_room_stays_up_and_takes_it_back_later(node):
    disk, admin = on_small_disks(node, 3)[2], {"cluster": "cluster.json"}
    job, numbers = save(0, "cluster.json"), iter(range(10_000))

    def has_all_copies():
        return ask("verify", job, **admin)["copies"] == 3

    eventually(has_all_copies, "the third copy, which may follow the answer")
    # The node cannot open a folder as its ballast, so it has none.
    (disk / "node.ballast").unlink()
    (disk / "node.ballast").mkdir()
    fill(disk)

    def has_no_room():
        ebbtide("share", f"guest{next(numbers)}".ljust(60, "x"), **admin)
        return "no_room_for_the_log" in Path("node2.log").read_text()

    eventually(has_no_room, "the log to fill")
    await_up("cluster.json", 3)
    # It is still listed as up from before its restart. Its disk has no room for a new copy.
    eventually(has_all_copies, "the node to serve its copy")
    # A node that fails starts again after 2 s.
    restarts, until = Path("node2.log").read_text().count("node_restarting"), time.monotonic() + 7
    while time.monotonic() < until:
        assert has_all_copies()
    assert Path("node2.log").read_text().count("node_restarting") == restarts
    (disk / "filler").unlink()
    (disk / "node.ballast").rmdir()

    def voters():
        return [machine for machine in await_up("cluster.json", 3) if machine["controller"]]

    eventually(lambda: len(voters()) == 3, "its vote")


def test_a_full_disk_lets_no_job_in_that_cannot_fit(node, desk):
    disks = on_small_disks(node, 3)
    job = "submit", f"{MODELS}:ring", desk.save({"x": [1.0, 2.0]})
    options = {"ranks": 2, "wrt": "x", "interpret": True, "cluster": "cluster.json"}
    ask("wait", ask(*job, **options)["job"], cluster="cluster.json")
    # With no room to compare, the job has another program, which must be in the store too.
    assert "is too small" in ebbtide(*job, fresh=True, memory="1KiB", **options).stderr
    for disk in disks:
        fill(disk)
    refused = ebbtide(*job, fresh=True, memory="1KiB", **options)
    assert (refused.returncode, "is too small" in refused.stderr) == (2, True), refused.stderr


def test_a_job_whose_snapshots_have_no_room_is_refused_for_the_disks(node, desk):
    """The disks have room for its inputs, but less than any plan leaves alone."""
    inputs = desk.save(coastal(nx=32, ny=24, steps=3000))
    enough = max(sizes(desk.failure(inputs, status=2, ranks=1, memory="1KiB")), key=in_bytes)
    assert ask("plan", "coastal", inputs, ranks=1, memory=enough)["disk_snapshot_bytes"] > 0
    on_small_disks(node, 3)
    options, began = {"ranks": 1, "memory": enough, "cluster": "cluster.json"}, time.monotonic()
    refused = ebbtide("submit", "coastal", inputs, **options)
    assert "the disk is full" in refused.stderr and "is too small" not in refused.stderr
    assert time.monotonic() - began > 45, "the client goes on offering the job"
