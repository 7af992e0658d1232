"""A compiler that is killed costs a job nothing, and leaves nothing behind."""

import shutil

import pytest
from cases import coastal
from harness import ask, ebbtide, eventually


@pytest.fixture
def first_builds(tmp_path, monkeypatch):
    """Has `rustc` run a command in place of so many builds."""

    def install(count, command):
        script, tally = tmp_path / "rustc", tmp_path / "builds"
        script.write_text(
            f'#!/bin/sh\ncase "$*" in *kernels.rs*) echo >> {tally}\n'
            f"[ $(wc -l < {tally}) -le {count} ] && {command};; esac\n"
            f'exec {shutil.which("rustc")} "$@"\n'
        )
        script.chmod(0o755)
        monkeypatch.setenv("RUSTC", str(script))
        return tally

    return install


@pytest.mark.parametrize(
    ("count", "death"),
    [
        (3, "kill -9 $$"),
        (1, "exit 1"),
        (6, 'set -- "$@" -Clinker="$(dirname "$0")/doomed"'),
        (6, '{ echo "cc: fatal error: Killed signal terminated program collect2" >&2; exit 1; }'),
    ],
)
def test_a_job_outlives_its_compiler_or_linker(empty_desk, first_builds, tmp_path, count, death):
    (tmp_path / "doomed").write_text("#!/bin/sh\nkill -9 $$\n")
    (tmp_path / "doomed").chmod(0o755)
    tally, inputs = first_builds(count, death), empty_desk.save(coastal())
    compiled = empty_desk.forward(inputs, ranks=1)
    assert compiled.bits() == empty_desk.forward(inputs, ranks=1, interpret=True).bits()
    assert len(tally.read_text()) == count + 1


def test_a_cancelled_build_is_cleared_away(empty_desk, first_builds):
    tally, inputs = first_builds(1, "sleep 600"), empty_desk.save(coastal())
    job = ask("submit", "coastal", inputs, ranks=1, dir=empty_desk.store)["job"]
    eventually(tally.exists, "a build")
    ask("cancel", job, dir=empty_desk.store)
    eventually(lambda: ebbtide("down", dir=empty_desk.store).returncode == 0, "the node's end")
    empty_desk.forward(inputs, ranks=1, interpret=True)
    assert not [path for path in (empty_desk.store / "kernels").iterdir() if path.is_dir()]


def test_a_job_outlives_kills_of_the_search_for_a_compiler(empty_desk, tmp_path, monkeypatch):
    script, tally = tmp_path / "rustc", tmp_path / "questions"
    script.write_text(
        f'#!/bin/sh\n[ "$1" = --version ] && echo >> {tally} && [ $(wc -l < {tally}) -le 12 ] '
        f'&& kill -9 $$\nexec {shutil.which("rustc")} "$@"\n'
    )
    script.chmod(0o755)
    monkeypatch.setenv("RUSTC", str(script))
    job = ask("submit", "coastal", empty_desk.save(coastal()), ranks=1, dir=empty_desk.store)["job"]
    done = ebbtide("wait", job, dir=empty_desk.store)
    assert done.returncode == 0, done.stderr
    assert len(tally.read_text()) > 12
