"""Copies count only if they read whole, and checkpoints go only if they are lost."""

import json
import subprocess
from pathlib import Path

import numpy as np
import pytest
from by_hand import await_up, free_address, kill, save
from faults import SLOWLY, Job, flip_a_bit, lasting, place
from harness import ask, ebbtide, eventually
from manual import skip

import ebbtide as eb


def rain_gauge(comm, inputs):
    k = inputs["k"][...]
    eb.add_misfit(eb.time_loop(lambda total, n: total + k * inputs["rain"][n].sum(), 0.0, 32))


def test_a_large_input_that_has_rotted_is_sent_again(node):
    def run(k):
        running = node("lab", free_address())
        await_up("lab", 1)
        job = eb.submit(rain_gauge, {"k": k, "rain": rain}, wrt="k", interpret=True, cluster="lab")
        misfit = job.wait(progress=False).misfit
        kill(running)
        return misfit

    rain = np.ones((32, 2**18), "f4")
    assert run(1.0) == rain.size
    flip_a_bit(next(Path("lab/store").glob("*-*/*-15")))
    assert run(2.0) == 2 * rain.size


def test_a_restore_replaces_a_result_that_was_computed_again_and_has_rotted(node):
    running = node("lab", free_address())
    await_up("lab", 1)
    job = save(0, "lab")
    ask("backup", "backup", cluster="lab")
    ask("remove", job, cluster="lab")
    assert save(0, "lab") == job
    checksum = ask("verify", job, cluster="lab")["checksum"]
    kill(running)
    chunks = list(Path("lab/store").glob("*-ffffffffffffffff/*"))
    assert chunks
    for chunk in chunks:
        flip_a_bit(chunk)
    node("lab", free_address())
    await_up("lab", 1)
    ask("restore", "backup", cluster="lab")
    assert ask("verify", job, cluster="lab")["checksum"] == checksum


@pytest.mark.parametrize("first", [{}, {"interpret": True}])
def test_a_job_goes_on_from_its_checkpoint_with_or_without_the_interpreter(node, first):
    def submit(**options):
        job = ask("submit", "coastal", "inputs.npz", cluster="lab", **SLOWLY | options)["job"]
        return Job(job, cluster="lab")

    node("lab", free_address(), threads=2)
    await_up("lab", 1)
    np.savez("inputs.npz", **lasting())
    job = submit(**first)
    before = job.until(lambda status: status["checkpoint"], "a checkpoint")
    assert ask("cancel", job.id, cluster="lab")["stage"] == "cancelled"
    assert submit(**({} if first else {"interpret": True})).id == job.id
    after = job.resumed(before)
    later = job.until(lambda now: place(now) > place(after["resumed_from"]), "a step")
    assert place(later["resumed_from"]) >= place(before["checkpoint"])


def test_a_node_that_is_cut_off_leaves_a_shared_folder_to_its_controller(node):
    cut_off = ["unshare", "--map-root-user", "--net"]  # Not even loopback is up.
    if subprocess.run([*cut_off, "true"]).returncode:
        skip("this system lets no user make a network of their own")
    first = node("first", free_address(), dir="shared")
    await_up("shared", 1)
    [tenure] = Path("shared").glob("node.tenure.*")
    tenure.write_text(json.dumps(json.loads(tenure.read_text()) | {"machine": "another"}))
    Path("shared/node.lock").rename("shared/old.lock")
    node("second", free_address(), under=cut_off, listen="0.0.0.0", dir="shared")
    eventually(lambda: "node_listening" in Path("second.log").read_text(), "its first try")
    assert list(Path("shared").glob("node.tenure.*")) == [tenure]
    assert ebbtide("machines", cluster="shared/cluster.json").returncode == 0
    kill(first)
    eventually(lambda: not tenure.exists(), "the succession")
