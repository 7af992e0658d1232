"""Every file of the store is synced before it gets its name, and that name is synced too.

The simulation has a disk of its own, and so cannot notice if the real one stops syncing.
"""

import re
import shutil
import subprocess
from pathlib import Path

import numpy as np
import pytest
from harness import EXECUTABLE, PATIENCE_S

MODEL = "import ebbtide as eb\ndef square(comm, inputs): eb.add_misfit(inputs['x'] ** 2)\n"


@pytest.mark.skipif(not shutil.which("strace"), reason="only strace can see a sync")
def test_the_store_syncs_what_it_writes(tmp_path):
    (tmp_path / "model.py").write_text(MODEL)
    np.savez(tmp_path / "inputs.npz", x=np.ones(3))
    watch = "strace -ff -y -o calls -e signal=none -e trace=fsync,fdatasync,/^rename"
    job = "gradient model.py:square inputs.npz --ranks 1 --wrt x --interpret --dir jobs --out g.npz"
    line = [*watch.split(), EXECUTABLE, *job.split()]
    subprocess.run(line, cwd=tmp_path, check=True, timeout=PATIENCE_S)

    chunks = []
    for thread in tmp_path.glob("calls.*"):
        calls = ["", *thread.read_text().splitlines(), ""]
        for before, call, after in zip(calls, calls[1:], calls[2:], strict=False):
            if moved := re.match(r'rename.*?"(.*/store/.*?)".*"(.*)"', call):
                staged, chunk = map(Path, moved.groups())
                assert re.match(rf"f(data)?sync\(\d+<{re.escape(str(staged))}>", before)
                assert re.match(rf"fsync\(\d+<{re.escape(str(chunk.parent))}>", after)
                chunks.append(chunk)
    assert any(chunk.parent.name.endswith("-" + "f" * 16) for chunk in chunks), "no result was seen"
