"""No call holds Python's lock while it waits. Each case runs apart, since it could freeze."""

import subprocess
import sys

import pytest

START = """
import faulthandler, os, sys, threading
import numpy as np
import ebbtide as eb

faulthandler.dump_traceback_later(120, exit=True)
inputs = {"k": np.ones(2)}

def decay(comm, inputs):
    k = inputs["k"][...]
    eb.time_loop(lambda u, n: (eb.record("u", u), u * k)[1], eb.ones(2), 3)
"""
CASES = {
    "a new point during the job that finds rows": """
points = []

def move(report):
    other = threading.Thread(target=lambda: points.append(lin.at({"k": 2.0})))
    other.start()
    other.join()

with eb.linearize(decay, inputs, wrt="k", interpret=True, progress=move, dir="node") as lin:
    assert lin.vjp({"u": np.ones((3, 2))})["k"][0] == 3
    assert points[0].vjp({"u": np.ones((3, 2))})["k"][0] == 5
""",
    "a program that another thread pipes in": """
from pathlib import Path

eb.trace(decay, inputs, ranks=1).save("decay.ebb")
os.mkfifo("pipe")
is_loading = threading.Event()

def feed():
    is_loading.wait()
    Path("pipe").write_bytes(Path("decay.ebb").read_bytes())

threading.Thread(target=feed).start()
sys.setswitchinterval(100)
is_loading.set()
assert eb.load("pipe").ranks == 1
""",
}


@pytest.mark.parametrize("case", CASES)
def test_other_threads_run_while_a_call_waits(tmp_path, case):
    subprocess.run([sys.executable, "-c", START + CASES[case]], cwd=tmp_path, check=True)
