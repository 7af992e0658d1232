"""`check` tells right from wrong and a kink from a bug, and `inspect` shows what happens."""

import json
import re

import numpy as np
import pytest
import small_models
from cases import coastal
from harness import MODELS, ask, ebbtide

import ebbtide as eb


@pytest.mark.parametrize(
    ("model", "x", "verdict", "slope"),
    [
        ("faint", 1.0, "right", 1e-11),
        ("sharp", 0.0, "right", 1000),
        ("one_percent_off", 0.0, "wrong", 0.99),
        ("hinge", 0.0, "kink", 0.5),
    ],
)
def test_verdicts(desk, model, x, verdict, slope):
    job = f"{MODELS}:{model}", desk.save({"x": [x]})
    done = ebbtide("check", *job, ranks=1, wrt="x", dir=desk.store, fresh=True, json=True)
    check = json.loads(done.stdout)
    assert (check["verdict"], done.returncode) == (verdict, int(verdict == "wrong"))
    # The direction has a length between a half and one.
    assert 0.5 <= abs(check["inputs"]["x"]["slope"] / slope) <= 1


def test_the_coastal_model_passes(desk):
    done = ebbtide("check", "coastal", desk.save(coastal()), ranks=6, dir=desk.store, fresh=True)
    assert done.returncode == 0, done.stdout + done.stderr
    assert done.stdout.splitlines()[-1].startswith("verdict: right")
    assert re.findall(r"(\w+): right", done.stdout) == ["depth", "log_drag", "log_mix", "verdict"]
    assert float(re.search(r"one rank differs by (\S+)", done.stdout)[1]) < 1e-11


def test_a_forgotten_halo_is_found_by_one_rank(store):
    inputs, options = {"x": np.arange(8.0) ** 2}, {"wrt": "x", "dir": store, "fresh": True}
    check = eb.check_gradient(small_models.forgotten_halo, inputs, ranks=2, **options)
    assert (check.verdict, check.passed) == ("depends_on_ranks", False)
    assert check.inputs["x"]["verdict"] == "right"
    assert eb.check_gradient(small_models.squares, inputs, ranks=2, **options).passed


def test_a_model_that_needs_several_ranks_is_still_checked(store):
    def pair(comm, inputs):
        if comm.size != 2:
            raise ValueError("this model needs two ranks")
        x = inputs["x"][comm.rank]
        eb.add_misfit(comm.sendrecv(x * x, 1 - comm.rank, 1 - comm.rank) ** 4, own=True)

    check = eb.check_gradient(pair, {"x": [0.9, 1.1]}, ranks=2, wrt="x", dir=store, fresh=True)
    assert check.verdict == "right"
    assert "needs two ranks" in check.one_rank["skipped"]


def test_inspect(desk):
    inputs = {"x": np.linspace(0.5, 1.5, 6)}
    job = f"{MODELS}:ring", desk.save(inputs)
    shown = ask("inspect", *job, ranks=3, rank=1, wrt="x")
    assert re.search(r"send #0 to rank 2, tag 7, count 2 +\| receive .* rank 2", shown["record"])
    assert re.search(r"receive #0 from rank 0, .*\| send adjoint .* rank 0", shown["record"])
    forward, adjoint = zip(*re.findall(r"(.*) \|(.*)", shown["program"]), strict=True)
    assert "= send(" in "".join(forward)
    assert "= receive_adjoint(" in "".join(adjoint)
    assert "reverse 2 to 0" in shown["schedule"]
    assert eb.inspect(small_models.ring, inputs, ranks=3, rank=1, wrt="x").record == shown["record"]
    assert "rank 3" in ebbtide("inspect", *job, ranks=3, rank=3, wrt="x").stderr


def test_inspect_after_a_pass(desk):
    job = f"{MODELS}:ring", desk.save({"x": np.linspace(0.5, 1.5, 6)})
    for name, has_adjoint in ("hoist", False), ("differentiate", True):
        program = ask("inspect", *job, ranks=3, wrt="x", after=name)["program"]
        assert "= send(" in program
        assert ("= receive_adjoint(" in program) == has_adjoint
    assert "hoist, prune" in ebbtide("inspect", *job, ranks=3, wrt="x", after="inline").stderr
