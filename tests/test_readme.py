"""What the README shows does run."""

import re
import shlex
import subprocess
import sys
from pathlib import Path

import numpy as np
from harness import PATIENCE_S, ebbtide, finish, most_workers, start

README = (Path(__file__).parents[1] / "README.md").read_text()


def test_the_small_model(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path))
    Path("heat.py").write_text(re.search(r"```python\n(.*?)```", README, re.DOTALL)[1])
    printed = subprocess.check_output([sys.executable, "heat.py"], text=True, timeout=PATIENCE_S)

    gradient, check = re.findall(r"^ebbtide (.* heat.py.*)", README, re.MULTILINE)
    done = ebbtide(*shlex.split(gradient))
    assert done.returncode == 0, done.stderr
    assert np.load("gradient.npz")["misfit"] == float(printed.split()[0])
    assert "verdict: right" in ebbtide(*shlex.split(check)).stdout


def test_the_demo(desk):
    demo = start("demo", out=desk.folder, dir=desk.store)
    assert most_workers(demo, desk.store) == 4
    done = finish(demo)
    assert done.returncode == 0, done.stderr
    assert np.load(desk.folder / "gradient.npz")["gradient_depth"].any()
    assert (desk.folder / "maps.png").read_bytes().startswith(b"\x89PNG")
