"""The tools with which other tests aim their faults."""

import itertools
import subprocess

import harness
import psutil
import pytest
from harness import finish, nodes, start


def test_a_node_is_found_though_its_id_was_anothers(cluster):
    found = {node.pid for node in nodes(cluster)}
    # As if an earlier test had listed the processes that had these ids before.
    for remembered in psutil.process_iter():
        remembered._ident = (remembered.pid, 1.0)
    assert {node.pid for node in nodes(cluster) if node.is_running()} == found != set()


def test_patience_lasts_while_there_is_progress_and_no_longer(monkeypatch):
    monkeypatch.setattr(harness, "PATIENCE_S", 0.1)
    sleeper, steps = start(1000, executable="sleep"), itertools.count(1)

    def progress():
        # It then goes back and forth, as a job does that is restarted for ever.
        step = next(steps)
        return (step if step < 40 else step % 2,)

    with pytest.raises(subprocess.TimeoutExpired):
        finish(sleeper, progress)
    assert next(steps) > 40 and sleeper.wait() < 0
