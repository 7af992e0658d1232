"""The manual's code runs, and its lists are complete."""

import re
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest

import ebbtide as eb
from ebbtide.installation import find_command
from ebbtide.run import Options
from ebbtide.tracing.array import FUNCTIONS

pytestmark = pytest.mark.slow

DOCS = Path(__file__).parents[2] / "docs"


@pytest.mark.parametrize(
    "page",
    [
        "models.md",
        "grids.md",
        "solvers.md",
        "mpi.md",
        "python.md",
        "gauges.md",
        "calibration.md",
        "first-steps.md",
        "products.md",
        "observations.md",
        "ensembles.md",
        "jax.md",
        "fortran.md",
    ],
)
def test_the_code_runs(page, tmp_path, monkeypatch):
    blocks = re.findall(r"```python\n(.*?)```", (DOCS / page).read_text(), re.DOTALL)
    assert blocks
    (tmp_path / "page.py").write_text("\n".join(blocks))
    for name, text in re.findall(
        r"Save this as `(\S+90)`.*?```fortran\n(.*?)```", (DOCS / page).read_text(), re.DOTALL
    ):
        (tmp_path / name).write_text(text)
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path))
    subprocess.run([sys.executable, "page.py"], cwd=tmp_path, check=True)
    if page in ("calibration.md", "first-steps.md"):  # Their commands use the files that they save.
        (commands,) = re.findall(r"```sh\n(ebbtide .*?)```", (DOCS / page).read_text(), re.DOTALL)
        monkeypatch.setenv("PATH", str(find_command().parent), prepend=":")
        subprocess.run(["sh", "-ec", commands], cwd=tmp_path, check=True)


def test_the_listed_numpy_functions_are_those_that_trace():
    table = (DOCS / "numpy.md").read_text().split("Functions of `np`")[1].split("\n\n")[0]
    listed = {eval(name, vars(np).copy()) for name in re.findall(r"`(.+?)`", table)}
    assert listed == set(FUNCTIONS)


def test_every_function_method_and_option_is_mentioned():
    pages = ["models", "grids", "numpy", "solvers", "mpi", "python", "products"]
    text = "".join((DOCS / f"{page}.md").read_text() for page in pages)
    names = {name for name in eb.__all__ if name.islower()} | set(Options.__annotations__)
    for kind in (eb.Comm, eb.Grid, eb.Gauges, eb.Mesh):
        names |= {name for name in vars(kind) if not name.startswith("_")}
    names -= {"i" + name for name in vars(eb.Comm)}
    assert {name for name in names if not re.search(rf"[`.]{name}\b", text)} == set()
