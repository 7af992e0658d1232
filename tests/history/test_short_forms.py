"""The beginning of the storm, and the quickest scenes of `keeping.py`."""

import subprocess
import sys
from pathlib import Path

import pytest


@pytest.mark.parametrize("line", ["storm.py --faults 3", "keeping.py --only refusals lone_disk"])
def test_no_promise_is_broken(tmp_path, monkeypatch, line):
    # The unbroken runs would otherwise use whatever store this machine's user has.
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
    script, *options = line.split()
    command = [sys.executable, Path(__file__).with_name(script), tmp_path / "run", *options]
    done = subprocess.run(command, capture_output=True, text=True, timeout=900)
    assert done.returncode == 0, done.stdout + done.stderr
    assert "0 violations in" in done.stdout
