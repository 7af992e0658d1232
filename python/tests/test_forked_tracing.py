"""A named model's ranks are traced in copies of the process, with the same outcome as in one."""

import subprocess
import sys

import pytest

MODEL = """
import os, sys, threading, atexit
import numpy as np
import ebbtide as eb

noise, table = np.random.default_rng(0), open(__file__, "rb", buffering=0)
log = open(1, "w", closefd=False)
atexit.register(log.flush)

def model(comm, inputs):
    with open("calls", "a") as calls:
        print(comm.rank, comm.size, os.getpid(), file=calls)
    grid = eb.Grid(comm, inputs["start"].shape)
    x, odd = grid.read(inputs["start"]), comm.rank == 50
    {}
    x = eb.time_loop(lambda x, n: np.sin(grid.at(grid.exchange(x), x=1)), x, 3)
    eb.add_misfit(x**2)
"""
#: It has no threads but the one that keeps the second trace from forking.
DRIVER = """
import hashlib, sys, threading
import numpy as np
import ebbtide as eb
from ebbtide.models.coastal_inputs import Case, make_inputs

if sys.argv[2] == "alone":
    threading.Thread(target=threading.Event().wait, daemon=True).start()
inputs = make_inputs(Case(nx=64, ny=48, nz=3, steps=40, gauges=9))
inputs |= {"start": np.ones((20, 24)), "scale": 1.0, "final_fields": True, "gauge_series": True}
try:
    traced = eb.trace(sys.argv[1], inputs, ranks=70)
    traced.save("program")
    print(traced, hashlib.sha256(open("program", "rb").read()).hexdigest())
except Exception as error:
    print(repr(error))
"""


def trace(folder, way, line, name="model.py:model"):
    """What it printed, and by rank the processes that traced it."""
    (folder / "model.py").write_text(MODEL.format(line))
    (folder / "calls").write_text("")
    command = [sys.executable, "-c", DRIVER, name, way]
    done = subprocess.run(command, cwd=folder, capture_output=True, text=True, check=True)
    calls = [x.split() for x in (folder / "calls").read_text().splitlines()]
    return done.stdout + done.stderr, [
        [process for *who, process in calls if who == [str(rank), "70"]] for rank in range(70)
    ]


@pytest.mark.parametrize(
    "line",
    [
        "pass",
        "eb.add_misfit(grid.sum(x) ** 2); eb.add_misfit(inputs['scale'] ** 2)",
        "grid.record('x', x); eb.check(x > 0, 'dry'); eb.record('all', grid.sum(x))",
        "x = eb.time_loop(lambda s, n: {'x': s['x'] * 2}, {'x': x}, 2)['x']",
    ],
)
def test_copies_trace_every_rank_for_the_same_program(tmp_path, line):
    printed, processes = trace(tmp_path, "forked", line)
    assert "blocks      yes" in printed
    assert all(processes) and not {*processes[0]} & {*processes[69]}
    assert printed == trace(tmp_path, "alone", line)[0]


def test_the_coastal_model_is_the_same_program(tmp_path):
    forked, alone = (trace(tmp_path, way, "", "coastal")[0] for way in ("forked", "alone"))
    assert "blocks      yes" in forked and forked == alone


@pytest.mark.parametrize(
    ("line", "outcome"),
    [
        ("x = x * (3 if odd else 2)", "compared"),
        ("x = x * (3 if comm.rank == 69 else 2)", "compared"),
        ("x = x * (3 if comm.size > 1 else 2)", "compared"),
        ("x = x * noise.random()", "compared"),
        ("odd and eb.add_misfit(x**2)", "compared"),
        ("odd or eb.add_misfit(x**3)", "compared"),
        ("[eb.add_misfit(inputs['scale'] ** 2) for _ in range(1 + odd)]", ""),
        ("odd or grid.record('x', x)", "output `x`"),
        ("odd or eb.check(x > 0, 'dry')", "a check"),
        ("odd and comm.barrier()", "mismatched collectives"),
        ("odd and comm.send(x, 0)", "a message that is not the grid's"),
        ("assert not odd, 'no good'", "no good"),
        ("odd and print('hello')", "hello"),
        ("odd and log.write('hello')", "hello"),
        ("odd and float(inputs['scale'])", "shaped by   scale"),
        ("inputs['scale']; odd and float(inputs['scale'])", "shaped by   scale"),
        ("odd and inputs['start'].units", "blocks      yes"),
        ("odd and print(table.read(10))", "import os"),
    ],
)
def test_whatever_one_rank_does_differently_has_its_usual_outcome(tmp_path, line, outcome):
    printed, processes = trace(tmp_path, "forked", line)
    assert outcome in printed
    assert processes[50][-1] == processes[0][-1]
    assert printed == trace(tmp_path, "alone", line)[0]


@pytest.mark.parametrize("fault", ["os._exit(0)", "threading.Event().wait()"])
def test_a_copy_that_dies_or_hangs_costs_only_time(tmp_path, fault):
    line = f"vars(sys).setdefault('first', os.getpid()) != os.getpid() and odd and {fault}"
    printed, processes = trace(tmp_path, "forked", line)
    assert "blocks      yes" in printed
    assert len(processes[50]) == 2 and processes[50][1] == processes[0][0]
