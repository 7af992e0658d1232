"""A node's heartbeats do not wait behind its own workers."""

import psutil
import pytest
from by_hand import await_up
from cases import endless
from harness import ask, eventually, runs_ranks


@pytest.mark.parametrize(("listen", "lower_by"), [("0.0.0.0", 5), ("127.0.0.1", 0)])
def test_workers_give_way_to_a_node_on_a_network(node, desk, listen, lower_by):
    own = psutil.Process(node("lab", "127.0.0.1:0", listen=listen).pid)
    await_up("lab", 1)
    ask("submit", "coastal", desk.save(endless()), ranks=1, max_recompute=9, cluster="lab")
    worker = eventually(lambda: next(filter(runs_ranks, own.children()), None), "the ranks")
    assert worker.nice() == min(19, own.nice() + lower_by)
