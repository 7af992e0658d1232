"""Each script in `known` shows one of the known issues on the real system.

It prints a line for each case, and exits with 1 while any has a fault. Ids such as D1 are rows of
`journal/promises-of-0.3.0.md`. A fix replaces its script by a quick test.
"""

import os
import re
import signal
import subprocess
import sys
from contextlib import suppress
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[1]
FOLDER = ROOT / "tests/known"
#: The others are slow, mount disks or depend on the load, so only `make test-known` runs them.
QUICK = set()
RUNS_ALL = "EBBTIDE_ALL_KNOWN" in os.environ


class Stands(Exception):
    """The script came to its end, its controls passed, and a case did not."""


def case(script):
    runs = RUNS_ALL or script.stem in QUICK
    mark = pytest.mark.xfail(strict=True, raises=Stands, run=runs, reason="a known issue")
    return pytest.param(script, id=script.stem, marks=mark)


@pytest.mark.parametrize("script", [case(script) for script in sorted(FOLDER.glob("*.py"))])
def test_a_known_issue(script, tmp_path):
    settings = os.environ | {"PYTHONPATH": f"{FOLDER / 'lib'}:{FOLDER.parent}"}
    with open(tmp_path / "log", "w") as log:
        child = subprocess.Popen(
            [sys.executable, script],
            cwd=ROOT,
            env=settings,
            stdout=log,
            stderr=log,
            process_group=0,
        )
    try:
        child.wait(900)
    finally:
        with suppress(ProcessLookupError):
            os.killpg(child.pid, signal.SIGKILL)
    said = (tmp_path / "log").read_text()
    assert re.search(r"^\d+ of \d+ stand$", said, re.MULTILINE), said
    assert not re.search(r"^FAULT +control", said, re.MULTILINE), said
    if child.returncode:
        raise Stands(said)


def test_the_manual_names_each():
    listed = (ROOT / "README.md").read_text() + (ROOT / "docs/known-issues.md").read_text()
    assert [script.stem for script in FOLDER.glob("*.py") if f"`{script.stem}`" not in listed] == []
