"""Running the manual's examples, and the other programs that they need."""

import os
import re
import shutil
import subprocess
from pathlib import Path

import pytest
from harness import EXECUTABLE, PATIENCE_S

DOCS = Path(__file__).parents[1] / "docs"


def blocks(text, language):
    found = re.findall(rf"```{language}\n(.*?)```", text, re.DOTALL)
    assert found
    return found


def skip(reason):
    """CI has all that the tests need, so there a skip would hide a test."""
    # The variable gains a run in which no test hides behind a missing tool; that was not measured.
    # It is off so that a machine without a browser can test the rest. CI turns it on. It has no
    # journal entry.
    assert "EBBTIDE_SKIP_NOTHING" not in os.environ, reason
    pytest.skip(reason)


def program(name):
    return shutil.which(name) or skip(f"{name} is not on the PATH")


def shell(script, folder):
    """The output of a script that must succeed."""
    program("curl"), program("jq")
    done = subprocess.run(
        ["bash", "-euo", "pipefail", "-c", script],
        cwd=folder,
        env=os.environ | {"PATH": f"{EXECUTABLE.parent}:{os.environ['PATH']}"},
        capture_output=True,
        text=True,
        timeout=PATIENCE_S,
    )
    assert done.returncode == 0, done.stdout + done.stderr
    return done.stdout
