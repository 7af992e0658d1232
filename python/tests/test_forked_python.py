"""The engine's threads, in a Python that forks."""

import subprocess
import sys

import ebbtide as eb

FORKS = """
import multiprocessing
import ebbtide as eb

def member():
    return eb.trace(lambda comm, inputs: eb.add_misfit(comm.sum(1.0)), {}, ranks=2).ranks

member()
with multiprocessing.get_context("fork").Pool(1) as pool:
    pool.apply_async(member).get(60)
"""


def test_a_forked_process_is_told_why_it_cannot_trace():
    done = subprocess.run([sys.executable, "-c", FORKS], capture_output=True, text=True)
    assert "was forked from one that had already used Ebbtide" in done.stderr


def test_a_process_may_be_forked_after_a_load(tmp_path):
    eb.trace(lambda comm, inputs: eb.add_misfit(1.0), {}).save(file := tmp_path / "program")
    script = FORKS.replace("\nmember()\n", f"\neb.load({str(file)!r})\n")
    assert subprocess.run([sys.executable, "-c", script], capture_output=True).returncode == 0
