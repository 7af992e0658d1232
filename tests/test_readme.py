"""What the README shows does run."""

import re
import shlex
import subprocess
import sys
from pathlib import Path

import numpy as np
from harness import PATIENCE_S, ebbtide, finish, most_workers, start

ROOT = Path(__file__).parents[1]
README = (ROOT / "README.md").read_text()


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


def test_every_page_is_listed_and_every_link_leads_somewhere():
    pages = sorted((ROOT / "docs").glob("*.md"))
    assert [page.name for page in pages if f"(docs/{page.name})" not in README] == []
    broken = []
    for page in [ROOT / "README.md", *pages]:
        prose = re.sub(r"```.*?```|`.*?`", "", page.read_text(), flags=re.DOTALL)
        for file, anchor in re.findall(r"\]\((?!https?:)([^)#]*)#?([^)]*)\)", prose):
            target = page.parent / file if file else page
            if not target.exists() or (anchor and anchor not in anchors(target)):
                broken.append(f"{page.name}: {file}#{anchor}")
    assert broken == []


def anchors(page):
    headings = re.findall(r"^#+ (.*)", page.read_text(), re.MULTILINE)
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}
