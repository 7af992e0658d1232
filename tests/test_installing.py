"""The wheel works outside the checkout, and says what it lacks."""

import os
import shutil
import subprocess
import sys
import sysconfig
import venv
import zipfile
from pathlib import Path

import numpy as np
import pytest
from faults import Node
from harness import EXECUTABLE, PATIENCE_S, ask, ebbtide, eventually, words

CHECKOUT = Path(__file__).parents[1]
PIP = [sys.executable, "-m", "pip", "--quiet", "--disable-pip-version-check"]
ALREADY_COMPILED = ["-Cprofile=release", "-Cmaturin.build-args=--compression-method stored"]
SYSROOT = subprocess.check_output(["rustc", "--print=sysroot"], text=True).strip()
RUSTC = Path(SYSROOT, "bin", "rustc")

MODEL = """
import ebbtide as eb

def growth(comm, inputs):
    rate = inputs["rate"][comm.rank]
    eb.add_misfit(eb.time_loop(lambda x, n: (x + x) * rate, rate, steps=3), own=True)

if __name__ == "__main__":
    eb.gradient(growth, "inputs.npz", wrt="rate", ranks=2, fresh=True).save("result.npz")
    print(eb.__file__)
"""
RATE = np.arange(1.0, 513).reshape(2, 256)
TRACE = ["trace", "model.py:growth", "inputs.npz"]


class User:
    """Has a model, its inputs, an empty home folder, and a `PATH` with nothing on it."""

    def __init__(self, home):
        self.home, self.bin = home, home / "bin"
        self.bin.mkdir()
        (home / "model.py").write_text(MODEL)
        np.savez(home / "inputs.npz", rate=RATE)
        self.environment = {"HOME": home, "PATH": str(self.bin)}

    def run(self, *arguments, **options):
        line = words(*arguments, **options)
        place = {"cwd": self.home, "env": self.environment}
        return subprocess.run(line, **place, capture_output=True, text=True, timeout=PATIENCE_S)

    def gradient(self, command, model="model.py:growth", **options):
        options |= {"wrt": "rate", "ranks": 2, "fresh": True, "out": "result.npz"}
        return self.run(command, "gradient", model, "inputs.npz", **options)

    def check(self, done):
        assert done.returncode == 0, done.stderr
        with np.load(self.home / "result.npz") as result:
            assert result["misfit"] == np.sum(8 * RATE**4)
            assert np.array_equal(result["gradient_rate"], 32 * RATE**3)
        (self.home / "result.npz").unlink()

    def script(self, name, text):
        (self.bin / name).write_text(f"#!/bin/sh\n{text}\n")
        (self.bin / name).chmod(0o755)


@pytest.fixture
def user(tmp_path):
    return User(tmp_path)


# Under another name for rustc, cargo would build everything again.
@pytest.mark.usefixtures("own_kernels")
def test_the_wheel(user, tmp_path):
    build = ["wheel", "--no-deps", "--no-build-isolation", *ALREADY_COMPILED]
    path = os.pathsep.join([str(EXECUTABLE.parent), os.environ["PATH"]])
    subprocess.run(
        [*PIP, *build, CHECKOUT], cwd=tmp_path, env=os.environ | {"PATH": path}, check=True
    )
    (wheel,) = tmp_path.glob("ebbtide-*-cp311-abi3-*.whl")

    env = tmp_path / "env"
    python, command = env / "bin" / "python", env / "bin" / "ebbtide"
    venv.create(env, symlinks=True)
    subprocess.run([*PIP, "--python", python, "install", "--no-deps", wheel], check=True)
    # NumPy and the rest are borrowed. This does not reach the checkout, which is behind a .pth too.
    (packages,) = env.glob("lib/*/site-packages")
    (packages / "borrowed.pth").write_text(sysconfig.get_path("purelib"))

    # The environment is not activated, and the PATH leads to another installation.
    (user.bin / "rustc").symlink_to(RUSTC)
    for name in ("ebbtide", "ebbtide-python", "python3"):
        user.script(name, "exit 9")
    user.check(user.gradient(command))
    user.check(done := user.run(python, "model.py"))
    assert Path(done.stdout.strip()).is_relative_to(env)

    # The command alone, as a node has it.
    assert user.run(command, *TRACE, ranks=2, out="growth.program").returncode == 0
    shutil.rmtree(env)
    (user.bin / "ebbtide-python").unlink()
    with zipfile.ZipFile(wheel) as archive:
        (name,) = (name for name in archive.namelist() if name.endswith("/scripts/ebbtide"))
        (user.bin / "ebbtide").write_bytes(archive.read(name))
    user.check(user.gradient("ebbtide", "growth.program"))
    assert "needs Ebbtide's Python package" in user.gradient("ebbtide").stderr
    wheel.unlink()
    (user.bin / "ebbtide").unlink()


@pytest.mark.parametrize(
    ("script", "fault"),
    [
        (None, "rustc: No such file"),
        ("echo 'rustc 1.88.0 (6b00bc388 2025-06-23)'", "rustc: version 1.88.0 is too old"),
        ("echo 'error: no default toolchain' >&2; exit 1", "rustc: error: no default toolchain"),
    ],
)
def test_a_compiler_that_will_not_do_is_named_and_can_be_replaced(user, script, fault):
    if script:
        user.script("rustc", script)
    done = user.gradient(EXECUTABLE)
    assert done.returncode == 1
    for part in ("rustc 1.89.0 or newer", fault, "rustup.rs", "conda-forge"):
        assert part in done.stderr
    user.check(user.gradient(EXECUTABLE, interpret=True))

    # As rustup leaves it, before a new shell has it on the PATH.
    (user.home / ".cargo" / "bin").mkdir(parents=True)
    (user.home / ".cargo" / "bin" / "rustc").symlink_to(RUSTC)
    user.check(user.gradient(EXECUTABLE))


def test_the_compiler_that_is_asked_for_is_the_only_one_tried(user):
    (user.bin / "rustc").symlink_to(RUSTC)
    user.environment["RUSTC"] = "/nowhere/rustc"
    assert "/nowhere/rustc: No such file" in user.gradient(EXECUTABLE).stderr
    (user.bin / "rustc").unlink()
    user.environment["RUSTC"] = RUSTC
    user.check(user.gradient(EXECUTABLE))


def test_one_node_compiles_for_the_rest(user, monkeypatch):
    monkeypatch.chdir(user.home)
    on, begun = {"cluster": user.home / "cluster"}, user.home / "begun"

    def up(rustc):
        """Starts the nodes that are down. The last has one core, too few to be given the job."""
        monkeypatch.setenv("RUSTC", str(rustc))
        return Node(**ask("up", nodes=3, threads=5, dir=on["cluster"])["nodes"][-1])

    def die_while_compiling():
        node = up(user.bin / "rustc")
        eventually(begun.exists, "the compiler")
        # A machine dies all at once, so the node must not live to report its worker's death.
        node.process.suspend()
        node.kill()
        begun.unlink()

    def logs():
        return "".join(log.read_text() for log in on["cluster"].glob("*/node.log"))

    try:
        last = up("/nowhere/rustc")
        assert "/nowhere/rustc: No such file" in user.gradient(EXECUTABLE, **on).stderr

        # A node that is down may have a compiler, so the job waits for it.
        last.kill()
        job = ask("submit", *TRACE[1:], wrt="rate", ranks=2, machines=1, **on)["job"]
        eventually(lambda: "waiting, since" in ebbtide("status", job, **on).stdout, "the reason")

        # It comes back with one, and dies while compiling.
        hang = f"touch {begun}; while [ -e {begun} ]; do sleep 0.1; done; exit 1"
        user.script("rustc", f'case "$*" in *kernels.rs*) {hang};; esac; exec {RUSTC} "$@"')
        die_while_compiling()
        # Were it back at once, the same call would reach it again, and the loss would go unseen.
        eventually(lambda: "cannot compile: " in logs(), "the loss to end the epoch")

        # It dies again, and is back at once.
        die_while_compiling()
        last = up(RUSTC)
        assert ebbtide("wait", job, **on).returncode == 0
        user.check(ebbtide("result", job, out="result.npz", **on))
        assert logs().count(f'"compiler_borrowed","machine":"{last.address}"') >= 2
        user.check(user.gradient(EXECUTABLE, machines=2, **on))
    finally:
        ebbtide("down", dir=on["cluster"])
