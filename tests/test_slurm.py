"""Nodes under a batch system: its control groups, and the example script on a mock of Slurm."""

import json
import os
import signal
import subprocess
from pathlib import Path

import psutil
import pytest
from by_hand import await_up, kill
from faults import SLOWLY, lasting, send
from harness import (
    EXECUTABLE,
    ask,
    descendants,
    ebbtide,
    eventually,
    finish,
    parsed,
    running,
    words,
)

SCRIPT = Path(__file__).parents[1] / "examples" / "slurm.sbatch"
GIB = 2**30


def version_1(memory, cores):
    return {
        "memory.limit_in_bytes": memory or 2**63 - 4096,
        "memory.usage_in_bytes": GIB // 2,
        "memory.stat": "total_cache 536870912\ntotal_rss 0",
        "cpu.cfs_quota_us": cores * 100_000 if cores else -1,
        "cpu.cfs_period_us": 100_000,
    }


def version_2(memory, cores):
    return {
        "memory.max": memory or "max",
        "memory.current": GIB // 2,
        "memory.stat": "anon 0\nfile 536870912",
        "cpu.max": f"{cores * 100_000 if cores else 'max'} 100000",
        "cgroup.controllers": "cpu memory",
    }


@pytest.mark.parametrize(
    ("files", "membership", "mounts"),
    [
        (version_1, "4:{}:", {"memory": "cgroup cgroup rw,memory", "cpu": "cgroup cgroup rw,cpu"}),
        (version_2, "0::", {"": "cgroup2 cgroup2 rw"}),
    ],
)
def test_a_node_keeps_to_the_tightest_group_above_it(tmp_path, files, membership, mounts):
    groups, library = tmp_path / "groups", tmp_path / "groups.so"
    source = Path(__file__).with_name("control_groups.c")
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, source, "-ldl"], check=True)
    limits = {"": (0, 0), "job": (GIB, 1), "job/step": (2 * GIB, 2), "job/step/task": (0, 0)}
    for mount in mounts:
        for group, (memory, cores) in limits.items():
            folder = groups / "sys/fs/cgroup" / mount / group
            folder.mkdir(parents=True, exist_ok=True)
            for name, content in files(memory, cores).items():
                (folder / name).write_text(f"{content}\n")
    (groups / "cgroup").write_text(
        "".join(f"{membership.format(m)}/job/step/task\n" for m in mounts)
    )
    lines = (f"9 1 0:9 / {Path('/sys/fs/cgroup', m)} rw - {kind}\n" for m, kind in mounts.items())
    (groups / "mountinfo").write_text("".join(lines))

    folder = tmp_path / "cluster"
    try:
        with pytest.MonkeyPatch.context() as patch:
            patch.setenv("LD_PRELOAD", str(library))
            patch.setenv("GROUPS_FOLDER", str(groups))
            ask("up", nodes=1, dir=folder)
        (machine,) = ask("machines", cluster=folder)["machines"]
    finally:
        ebbtide("down", dir=folder)
    assert (machine["capacity"]["cores"], machine["capacity"]["memory_bytes"]) == (1, GIB // 5 * 4)


def test_the_machines_of_an_allocation_that_was_killed_are_not_counted_in_the_next(node):
    earlier = [node(name, "127.0.0.1:0", dir="shared") for name in "abc"]
    await_up("shared", 3)
    kill(*earlier)
    node("d", "127.0.0.1:0", dir="shared")

    def listed():
        done = ebbtide("machines", cluster="shared", json=True)
        return done.returncode == 0 and json.loads(done.stdout)["machines"]

    assert sum(machine["up"] for machine in eventually(listed, "an answer")) <= 1


# Without --no-kill, it ends all its tasks when one is lost. So it does on SIGTERM, unless Slurm is
# already ending the job.
SRUN = """#!/bin/bash
trap '[ -e "$TASKS.ending" ] || kill -KILL $(cat "$TASKS")' TERM
strict=1
while [[ $1 == -* ]]; do
    [ "$1" = --no-kill ] && strict=
    shift
done
for _ in $(seq "$SLURM_JOB_NUM_NODES"); do
    "$@" --address 127.0.0.1:0 --threads 2 2> /dev/null &
    echo $! >> "$TASKS"
done
[ "$strict" ] && ! wait -n && kill -KILL $(cat "$TASKS")
until wait; do :; done
"""
SCANCEL = '#!/bin/bash\nkill -TERM $(cat "$TASKS") 2> /dev/null\n'


@pytest.mark.parametrize("is_preempted", [False, True], ids=["time limit", "preemption"])
def test_the_script_outlives_a_machine_and_an_allocation(desk, tmp_path, is_preempted):
    assert "\n#SBATCH --no-kill\n" in SCRIPT.read_text()
    assert " --cpu-bind=none " in SCRIPT.read_text()
    inputs, folder, tasks = desk.save(lasting()), tmp_path / "shared", tmp_path / "tasks"
    expected = desk.gradient(inputs, ranks=SLOWLY["ranks"]).checksum
    for name, text in {"srun": SRUN, "scancel": SCANCEL}.items():
        (tmp_path / name).write_text(text)
        (tmp_path / name).chmod(0o755)
    path = os.pathsep.join([str(tmp_path), str(EXECUTABLE.parent), os.environ["PATH"]])
    slurm = {"PATH": path, "TASKS": str(tasks), "SLURM_JOB_ID": "7", "SLURM_JOB_NUM_NODES": "3"}
    line = words("bash", SCRIPT, folder, "coastal", inputs, out=desk.out, json=True, **SLOWLY)
    started = []

    def allocate():
        tasks.write_text("")
        pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE, "text": True}
        script = subprocess.Popen(line, env=os.environ | slurm, **pipes)
        eventually(lambda: len(tasks.read_text().split()) == 3, "the nodes")
        nodes = [psutil.Process(int(pid)) for pid in tasks.read_text().split()]
        started.extend([psutil.Process(script.pid), *nodes])
        return script, nodes

    def await_stage(stage):
        def has_come():
            done = ebbtide("status", cluster=folder, json=True)
            jobs = json.loads(done.stdout)["jobs"] if done.returncode == 0 else []
            return any(job["stage"] == stage for job in jobs)

        eventually(has_come, stage)

    try:
        script, nodes = allocate()
        await_stage("forward")
        send([*running("worker", descendants(nodes[2:])), nodes[2]], signal.SIGKILL)
        await_stage("reverse")
        signalled = nodes[:2]
        if is_preempted:
            tasks.with_suffix(".ending").touch()
            signalled = [started[0], *descendants(started[:1])]
        send(signalled, signal.SIGTERM)
        ended = finish(script)
        assert ended.returncode == 1
        assert "Submit the script again" in ended.stderr

        report = parsed(finish(allocate()[0]))
    finally:
        send([*descendants(started), *started], signal.SIGKILL)
    assert (report["checksum"], report["reused"]) == (expected, False)
    # The last attempt began in the reverse pass, and the first pass counts all the same.
    assert report["recoveries"] >= 2
    assert report["forward_s"] > 0
