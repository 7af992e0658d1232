"""A program of an earlier release is converted as it is read, and that leaves no thread behind."""

import subprocess
import sys
import tarfile
from pathlib import Path

import pytest

FORKS = """
import multiprocessing
import ebbtide as eb

def member():
    return eb.trace(lambda comm, inputs: eb.add_misfit(comm.sum(1.0)), {}, ranks=2).ranks

program = eb.load("ring.ebb")
repr(program), program.text(), program.save("again.ebb")
with multiprocessing.get_context("fork").Pool(1) as pool:
    assert pool.apply_async(member).get(60) == 2
"""
RELEASES = sorted(Path(__file__).parent.glob("released/*/stored.tar.gz"))


@pytest.mark.parametrize("stored", RELEASES, ids=lambda stored: stored.parent.name)
def test_a_process_may_be_forked_after_it_has_loaded_an_old_program(stored, tmp_path):
    with tarfile.open(stored) as archive:
        archive.extract("./ring.ebb", tmp_path, filter="data")
    subprocess.run([sys.executable, "-c", FORKS], cwd=tmp_path, check=True)
