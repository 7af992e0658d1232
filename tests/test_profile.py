"""A profile accounts for all of a job's time, finds what is slow, and changes no bit."""

import inspect
import json
from collections import defaultdict
from itertools import pairwise

import numpy as np
import pytest
from cases import coastal
from harness import ask, ebbtide

import ebbtide as eb


def lopsided(comm, inputs):
    """Rank 2 has a thousand times the work of the others, which wait for it at every step."""

    def step(state, n):
        x = np.tanh(np.sin(state[0]) + state[1])
        return x, comm.sum(x[0]) / comm.size

    start = inputs["x"][0] * np.linspace(0, 1, 64_000 if comm.rank == 2 else 64)
    eb.add_misfit(eb.time_loop(step, (start, eb.asarray(0.0)), steps=60)[0], compare=False)


def slices(trace):
    """The spans of each row of a trace, in nanoseconds. No two of a row may overlap."""
    events, rows = json.loads(trace.read_text())["traceEvents"], defaultdict(list)
    names = {e["tid"]: e["args"]["name"] for e in events if e["name"] == "thread_name"}
    for event in (event for event in events if event["ph"] == "X"):
        span = 1000 * event["ts"], 1000 * (event["ts"] + event["dur"]), event["name"]
        rows[event["pid"], names[event["tid"]]].append(span)
    for row in rows.values():
        assert all(0 <= a[0] <= a[1] <= b[0] for a, b in pairwise(row))
    return rows


def test_the_command_accounts_for_a_gradient(desk):
    inputs, trace = desk.save(coastal(steps=600)), desk.folder / "trace.json"
    options = {"ranks": 6, "threads": 2, "memory": "4MiB", "disk": 0}
    plain = desk.gradient(inputs, **options)
    run = desk.collect(desk.start("profile", "coastal", inputs, **options, fresh=None, trace=trace))
    assert run.bits() == plain.bits()
    report = run.report
    assert report["recomputed_steps"] > 0
    assert report["peak_rank_bytes"] <= 4 * 2**20

    sweeps = report["forward_s"] + report["reverse_s"]
    assert report["before_s"] + sweeps + report["after_s"] == pytest.approx(report["total_s"], 1e-2)
    threads = report["threads"]
    assert np.sum(list(threads.values())) == pytest.approx(2 * sweeps, 1e-3)
    assert min(threads["kernels_s"] + threads["other_s"]) > 0
    by_kernel = np.sum([kernel["seconds"] for kernel in report["kernels"]], axis=0)
    assert by_kernel == pytest.approx(threads["kernels_s"])
    assert any("coastal_model.py:" in line for line, _ in report["kernels"][0]["lines"])

    rows = slices(trace)
    # On a slow machine the job lasts long enough for some.
    assert len(rows.pop((2, "checkpoints"), [])) == report["checkpoints"]["count"]
    assert {name for _, name in rows} == {"stages", "sweeps", "thread 0", "thread 1"}
    assert rows[1, "stages"][-1][1] == pytest.approx(1e9 * report["total_s"], 1e-2)
    assert any(name.startswith("kernel") for *_, name in rows[2, "thread 0"])


def test_the_slow_rank_its_machine_and_its_line_are_named(cluster, tmp_path):
    profile = eb.profile(lopsided, {"x": [1.0]}, ranks=3, wrt="x", cluster=cluster, machines=3)
    plain = eb.gradient(lopsided, {"x": [1.0]}, ranks=3, wrt="x", cluster=cluster, fresh=True)
    assert profile.result.checksum == plain.checksum
    slowest = profile.nodes[profile.slowest_machine]
    assert (profile.slowest_rank, slowest["ranks"]) == (2, [2])
    addresses = {machine["address"] for machine in ask("machines", cluster=cluster)["machines"]}
    assert {node["address"] for node in profile.nodes} == addresses
    assert slowest["address"] in str(profile)
    source, first = inspect.getsourcelines(lopsided)
    line = first + next(at for at, text in enumerate(source) if "tanh" in text)
    assert profile.kernels[0]["lines"][0][0].endswith(f"test_profile.py:{line}")
    profile.save_trace(tmp_path / "trace.json")
    assert sum(name == "sweeps" for _, name in slices(tmp_path / "trace.json")) == 3


def test_work_in_no_kernel_is_named_with_its_reason(store):
    def model(comm, inputs):
        def step(x, n):
            x = np.sin(x)
            return x + np.cumsum(x, axis=1)

        eb.add_misfit(eb.time_loop(step, inputs["x"][:], steps=3))

    profile = eb.profile(model, {"x": np.ones((20, 30))}, ranks=1, wrt="x", dir=store)
    work = profile.unfused[0]
    line = inspect.getsourcelines(model)[1] + 3
    assert work["line"].endswith(f"test_profile.py:{line}")
    assert "along rows or columns" in work["reason"]
    assert work["elements"] >= 2 * 600
    assert f"test_profile.py:{line}" in str(profile).split("not fused")[1]


def test_a_plain_interpreted_run(store):
    profile = eb.profile(lopsided, {"x": [1.0]}, ranks=2, forward=True, interpret=True, dir=store)
    assert (profile.kernels, profile.result.gradient) == ([], {})
    assert [seconds > 0 for seconds in profile.threads["other_s"]] == [True, False, False]


@pytest.mark.parametrize("name", ["inputs.npz", "missing/trace.json"])
def test_a_trace_that_cannot_be_saved_is_refused_at_once(empty_desk, name):
    inputs, trace = empty_desk.save(coastal()), empty_desk.folder / name
    done = ebbtide("profile", "coastal", inputs, ranks=1, dir=empty_desk.store, trace=trace)
    assert (done.returncode, done.stdout) == (1, "")
    assert f"cannot write {trace}" in done.stderr
    assert not list(empty_desk.store.iterdir())
