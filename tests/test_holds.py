"""The holds that keep a job from outrunning its test."""

from signal import SIGKILL

import pytest
from faults import SETTINGS, Cluster, lasting, place, strike
from harness import workers
from holds import hold

# What one checkpoint or one new epoch lets a held job add.
FURTHER = 256


@pytest.mark.parametrize("plain_ranks", [False, True], ids=["blocks", "plain ranks"])
def test_a_held_job_goes_on_only_for_checkpoints_until_it_is_released(desk, plain_ranks):
    inputs = desk.save(lasting())
    unbroken = desk.gradient(inputs, threads=2, plain_ranks=plain_ranks, **SETTINGS).checksum
    cluster = Cluster(desk.folder / "cluster", 3)

    def count(event):
        logs = "".join(log.read_text() for log in cluster.folder.glob("node*/node.log"))
        return logs.count(f'"event":"{event}"')

    try:
        hold(forward=300, reverse=300)
        job = cluster.submit(inputs, plain_ranks=plain_ranks)
        for way, sweep in enumerate(("forward", "reverse")):
            first = place(job.checkpointed(sweep)["checkpoint"])
            before = job.until(lambda it, first=first: place(it["checkpoint"]) > first, "another")
            strike(workers(cluster.folder), SIGKILL)
            job.resumed(before)
            after = job.checkpointed(sweep)
            reasons = count("checkpoint_taken") + count("epoch_began") + 1
            assert 300 <= place(after)[way] <= 300 + FURTHER * reasons
        assert job.checksum() == unbroken
    finally:
        cluster.down()
