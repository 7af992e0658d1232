"""The tools with which other tests aim their faults."""

import psutil
from harness import nodes


def test_a_node_is_found_though_its_id_was_anothers(cluster):
    found = {node.pid for node in nodes(cluster)}
    # As if an earlier test had listed the processes that had these ids before.
    for remembered in psutil.process_iter():
        remembered._ident = (remembered.pid, 1.0)
    assert {node.pid for node in nodes(cluster) if node.is_running()} == found != set()
