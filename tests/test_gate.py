"""The runner of the tests."""

import os
from pathlib import Path

from harness import eventually


def test_a_task_that_hangs_fails_by_name(tmp_path, monkeypatch):
    monkeypatch.syspath_prepend(Path(__file__).with_name("gate"))
    from running import Run
    from work import Task

    (tmp_path / "test_it.py").write_text("import signal\ndef test_hangs(): signal.pause()")
    share = {"prefix": "", "slow": [], "parts": 1, "which": 0}
    task = Task("a file", ["test_it.py"], folder=tmp_path, share=share)
    run = Run(task, os.sched_getaffinity(0), tmp_path / "run", {})
    try:
        begun = run.folder / "begun"
        eventually(lambda: begun.exists() and begun.read_text(), "the test")
        run.end_if_hung(run.began + 1000, is_crowded=True)
        assert not run.has_hung
        run.end_if_hung(run.began + 2000, is_crowded=True)
        assert run.has_hung
    finally:
        run.end_processes()
    _, run.process.returncode, usage = os.wait4(run.process.pid, 0)
    _, [result] = run.finish(run.process.returncode, usage)
    assert (result["name"], result["failed"]) == ("test_it.py::test_hangs", True)
