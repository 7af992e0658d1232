"""`ebbtide calibrate`, and its promise to resume."""

import os
import random
import re
import signal
import subprocess
import sys
import time
from contextlib import suppress

import cases
import numpy as np
import psutil
import pytest
import xarray as xr
from harness import (
    MODELS,
    alive,
    ask,
    descendants,
    ebbtide,
    eventually,
    finish,
    nodes,
    parsed,
    start,
)

import ebbtide as eb

SETTINGS = [
    *("--wrt", "depth,log_drag", "--smoothing", "2", "--smoothing", "depth=1,3"),
    *("--bounds", "depth=4,", "--bounds", "log_drag=-9,-3", "--prior-sigma", "log_drag=0.5"),
]
KEYWORDS = {
    "wrt": ["depth", "log_drag"],
    "smoothing": {"depth": (1, 3), "log_drag": 2},
    "bounds": {"depth": (4, None), "log_drag": (-9, -3)},
    "prior_sigma": {"log_drag": 0.5},
}


def calibrate(desk, inputs, *settings, **options):
    defaults = {"ranks": 2, "threads": 2, "dir": desk.store, "out": desk.out, "json": True}
    return start("calibrate", "coastal", inputs, *settings, **defaults | options)


def test_the_command_gives_what_python_gives(desk):
    inputs, out = cases.with_land(), desk.folder / "best.nc"
    report = parsed(
        finish(calibrate(desk, desk.save(inputs), *SETTINGS, iterations=3, out=out, fresh=True))
    )
    best = eb.calibrate(
        "coastal", inputs, ranks=2, dir=desk.store, iterations=3, fresh=True, **KEYWORDS
    )
    assert report["checksum"] == best.checksum and report["computed"] == report["gradients"] > 3
    assert report["misfit"] < report["history"][0]["misfit"]
    saved, land = xr.load_dataset(out), inputs["mask"] == 0
    for name in KEYWORDS["wrt"]:
        assert (saved[name].values == best.fields[name].values).all()
        assert (saved[name].values[land] == inputs[name][land]).all()
        assert (saved[name].values[~land] != inputs[name][~land]).mean() > 0.9


def test_the_command_takes_several_members(desk):
    files = [desk.save({"x": np.full(3, x)}, f"member{x}.npz") for x in (1.0, 2.0)]
    given = f"{MODELS}:squares", *files, "--interpret"
    options = {"ranks": 1, "wrt": "x", "own": "x", "dir": desk.store, "out": desk.out}
    assert ask("gradient", *given, **options)["misfit"] == 15
    with np.load(desk.out) as saved:
        assert [saved[x].tolist() for x in ("misfits", "gradient_x_1")] == [[3, 12], [4, 4, 4]]
    desk.out.unlink()
    assert ask("calibrate", *given, prior_sigma=1, **options)["converged"]
    with np.load(desk.out) as saved:
        np.testing.assert_allclose([saved["x_0"], saved["x_1"]], [[1 / 3] * 3, [2 / 3] * 3], 1e-4)
    refused = ebbtide("gradient", *given, **options | {"out": files[1]})
    assert "would overwrite" in refused.stderr


def test_a_logbook_may_have_a_name_that_is_not_text(desk):
    logbook = desk.folder / os.fsdecode(b"caf\xe9")
    done = finish(calibrate(desk, desk.save(cases.coastal()), iterations=1, logbook=logbook))
    assert "caf\N{REPLACEMENT CHARACTER}" in parsed(done)["logbook"]
    assert list(logbook.rglob("*.npz"))


def kill(processes):
    for process in processes:
        with suppress(psutil.NoSuchProcess):
            process.kill()


def test_kills_cost_no_gradient_and_change_no_bit(desk, empty_desk, monkeypatch):
    """There are enough variables for BLAS to use threads, and each start has another BLAS."""
    inputs, store = desk.save(cases.coastal(nx=96, ny=96, steps=120)), empty_desk.store
    whole = desk.folder / "whole.npz"
    unbroken = parsed(
        finish(calibrate(desk, inputs, *SETTINGS, iterations=12, out=whole, fresh=True))
    )

    def kept():
        return len(list(store.glob("calibrations/*/*.npz")))

    rng = random.Random(0)
    for victims in ("command", "all", "command", "interrupt", "all"):
        monkeypatch.setenv("OPENBLAS_NUM_THREADS", str(rng.randint(1, 4)))
        monkeypatch.setenv("OPENBLAS_CORETYPE", rng.choice(["Prescott", "Nehalem", "Sandybridge"]))
        before, command = kept(), calibrate(empty_desk, inputs, *SETTINGS, iterations=1000)
        eventually(lambda: kept() > before, "another gradient")  # noqa: B023 (it is called now)
        time.sleep(rng.uniform(0, 0.05))
        family = descendants([psutil.Process(command.pid)])
        if victims == "interrupt":
            os.killpg(command.pid, signal.SIGINT)
        else:
            command.kill()
            kill(family if victims == "all" else [])
        done = finish(command)
        assert done.returncode != 0 and "Traceback" not in done.stderr, done.stderr
        assert not desk.out.exists()
        eventually(lambda: not any(map(alive, family + nodes(store))), "all to end")  # noqa: B023

    finished = kept()
    assert 5 <= finished < unbroken["gradients"]
    # On another cluster, so that only the logbook can know of the finished gradients.
    elsewhere = {"dir": desk.folder / "elsewhere", "logbook": store / "calibrations"}
    resumed = parsed(finish(calibrate(desk, inputs, *SETTINGS, iterations=12, **elsewhere)))
    assert resumed["computed"] == unbroken["gradients"] - finished
    assert (resumed["checksum"], resumed["history"]) == (unbroken["checksum"], unbroken["history"])
    with np.load(whole) as expected, np.load(desk.out) as found:
        assert all(found[name].tobytes() == expected[name].tobytes() for name in expected)


@pytest.mark.parametrize(
    ("options", "status", "cause"),
    [
        ({"memory": "1KiB"}, 2, "refused: "),
        ({"bounds": "depth=5"}, 1, "LOWER,UPPER"),
        ({"scale": "speed=1"}, 1, "given for `speed`"),
        ({"ranks": None}, 1, "--ranks is needed"),
        ({"out": "nowhere/best.nc"}, 1, "nowhere"),
    ],
)
def test_a_mistake_is_named_before_any_gradient(desk, options, status, cause):
    done = finish(calibrate(desk, desk.save(cases.coastal()), fresh=True, **options))
    assert (done.returncode, done.stdout) == (status, "") and cause in done.stderr
    assert "Traceback" not in done.stderr and not desk.out.exists()


def test_the_tutorial_recovers_the_drag(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path))
    line = [sys.executable, "-m", "ebbtide.tutorial", "--cells=1000", "--iterations=25"]
    done = subprocess.run(line, cwd=tmp_path, capture_output=True, text=True)
    assert done.returncode == 0, done.stderr
    after, before = map(float, re.search(r"drag error +(\S+), from (\S+):", done.stdout).groups())
    assert before > 0.25 and after < before / 2
    assert (tmp_path / "out/maps.png").stat().st_size > 20_000
    saved = xr.load_dataset(tmp_path / "out/calibrated.nc")
    assert saved.log_drag.isnull().any() and "lat" in saved.log_drag.coords
    bars = xr.load_dataset(tmp_path / "out/error_bars.nc").std_log_drag
    assert after < np.sqrt((bars**2).mean()) < 0.4
    assert (tmp_path / "out/error_bars.png").stat().st_size > 10_000


def test_a_model_that_changes_its_folder_does_not_move_the_output(desk, monkeypatch):
    (case := desk.folder / "case").mkdir()
    (case / "fit.py").write_text(
        "import os\nimport ebbtide as eb\nos.chdir(os.path.dirname(os.path.abspath(__file__)))\n"
        "def f(comm, inputs):\n    eb.add_misfit((inputs['a'] - 2) ** 2)\n"
    )
    np.savez(desk.folder / "in.npz", a=np.ones(3))
    monkeypatch.chdir(desk.folder)
    where = {"out": "best.npz", "logbook": "book", "dir": desk.store, "json": True}
    parsed(finish(start("calibrate", "case/fit.py:f", "in.npz", ranks=1, wrt="a", **where)))
    assert {"best.npz", "book"} <= set(os.listdir(desk.folder)) - set(os.listdir(case))
