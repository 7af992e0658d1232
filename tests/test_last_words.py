"""A node's log explains the death of a worker."""

import json
from pathlib import Path
from signal import SIGABRT, SIGKILL

import pytest
from by_hand import await_event, await_up
from cases import endless
from faults import Job, strike
from harness import ask, eventually, workers


@pytest.mark.parametrize("number", [SIGABRT, SIGKILL], ids=["abort", "kill"])
def test_the_log_has_the_signal_and_the_last_words_of_a_worker_that_dies(node, desk, number):
    node("only", "127.0.0.1:0", dir=(folder := Path("only").resolve()))
    await_up("only", 1)
    inputs = desk.save(endless())
    job = Job(ask("submit", "coastal", inputs, ranks=1, cluster="only")["job"], cluster="only")
    job.until(lambda status: status["forward_steps"], "a step")
    (worker,) = workers(folder)
    Path(f"/proc/{worker.pid}/fd/2").write_text("chatter " * 20_000 + "the end\n")
    strike([worker], number)
    await_event("only", "worker_died")
    job.until(lambda status: status["recoveries"] and status["stage"] == "forward", "a recovery")
    ask("cancel", job.id, cluster="only")
    eventually(lambda: not workers(folder), "the next worker to end")

    # Those that the node has ended itself are not listed.
    lines = map(json.loads, Path("only.log").read_text().splitlines())
    (death,) = (line for line in lines if line["event"] == "worker_died")
    assert (death["pid"], death["signal"]) == (worker.pid, number)
    assert death["last_words"].endswith("chatter the end") and len(death["last_words"]) <= 2048
