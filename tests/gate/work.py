"""What the gate runs, divided into tasks."""

import json
import math
import re
import subprocess
from dataclasses import dataclass, field
from pathlib import Path

import durations

HERE = Path(__file__).parent
ROOT = HERE.parents[1]
#: The quick tests of a file are run in parts of about this length.
PART_S = 90
#: What a file that is not in the table is taken to need.
USUAL_S = 10

ON_ALL_CORES = [
    # Fewer cores would lengthen the patience of its workers.
    "tests/test_determinism.py::test_512_processes_give_the_bits_of_one",
    # On two, the node has twice as many threads at once, and its heap keeps what they have used.
    "tests/test_memory_growth.py::test_ten_times_the_jobs_take_no_more_of_a_node",
]
#: Each of these writes gigabytes. Many at once would fill the disk, and stall other nodes' logs.
ON_DISK, MOST_ON_DISK = re.compile(r"tests/test_large_"), 2
#: These Rust programs only compute, and so have no limits in real time.
TIMELESS = re.compile(r"crates/(adjoint|cluster|compiler|ir|kernels|model|schedule)/")
#: Each of its tests is long, and so is a task of its own.
RANDOM_PROGRAMS = "crates/fuzz/tests/random_programs.rs"

#: The tests of users' files, for the least versions of libraries that pyproject.toml allows.
OF_FILES = """axes_rise changing_files dates gauge_* grids_of_files layouts opening other_writers
    real_files saving staggered stored_values ugrid valid_ranges"""
#: The tests of inputs, results, products and calibration, for a run in which all arrays are large.
OF_SIZES = """awkward_arrays calibration changing_files dates events failed_outputs jax layouts
    objective_inputs one_version opening posterior products saving stored_values torch
    valid_ranges"""
QUICK_ONES = [
    "-m",
    "not slow",
    "-k",
    "not (many_readings or same_least or cut_anywhere or command_takes)",
]


@dataclass
class Task:
    name: str
    command: list
    seconds: float = 0
    #: In pairs of cores. Two tasks of a half share a pair, and one of none runs at idle priority.
    width: float = 0
    environment: dict = field(default_factory=dict)
    folder: Path = ROOT
    #: For pytest, which of the file's tests to run.
    share: dict | None = None
    #: Makes more tasks from its output, if it passes.
    then: object = None


def files(*patterns):
    found = [sorted(ROOT.glob(pattern)) for pattern in patterns]
    assert all(found), f"one of {patterns} names no file"
    return [str(file.relative_to(ROOT)) for group in found for file in group]


def named(names):
    return files(*(f"python/tests/test_{name}.py" for name in names.split()))


def shares(paths, width, prefix="", options=(), **environment):
    table = dict.fromkeys(ON_ALL_CORES, USUAL_S) | durations.read()
    for path in paths:
        file = prefix + path
        slow = [name for name in table if name.startswith(file + "::")]
        rest_s = table.get(file, USUAL_S)
        parts = math.ceil(rest_s / PART_S)
        for which in [*slow, *range(parts)]:
            yield Task(
                which if which in slow else f"{file} ({which + 1} of {parts})",
                [path, *options],
                table.get(which, rest_s / parts),
                math.inf if which in ON_ALL_CORES else width,
                environment,
                share={"prefix": prefix, "slow": slow, "parts": parts, "which": which},
            )


def command():
    """Their nodes give up on one another after seconds, so they share their cores with no test."""
    return shares(files("tests/**/test_*.py"), 1)


def python():
    return shares(files("python/tests/**/test_*.py"), 0.5)


def oldest():
    return shares(named(OF_FILES), 0.5, "oldest:", PYTHONPATH=str(ROOT / ".venv/oldest"))


def large():
    """Every input is streamed, every result is left on disk, and thresholds of size are tiny."""
    random = [*named("block_programs"), "python/tests/decompositions/test_planted_mistakes.py"]
    for paths, options in [(named(OF_SIZES), QUICK_ONES), (random, [])]:
        yield from shares(paths, 0.5, "large:", options, EBBTIDE_ALL_ARE_LARGE="1")


def rust_tasks(built, table):
    file, program = str(Path(built["target"]["src_path"]).relative_to(ROOT)), built["executable"]
    commands = {file: [program]}
    if file == RANDOM_PROGRAMS:
        tests = re.findall(r"(.*): test", subprocess.check_output([program, "--list"], text=True))
        commands = {f"{file}::{test}": [program, "--exact", test] for test in tests}
    width, folder = 0 if TIMELESS.match(file) else 1, Path(built["manifest_path"]).parent
    for name, command in commands.items():
        yield Task(name, command, table.get(name, USUAL_S), width, folder=folder)


def rust():
    cargo = ["cargo", "test", "--release", "--workspace"]

    def programs(output):
        for built in map(json.loads, re.findall(r"^\{.*", output, re.MULTILINE)):
            if built.get("executable") and built["profile"]["test"]:
                yield from rust_tasks(built, durations.read())
        yield Task("Rust's documentation", [*cargo, "--doc", "--no-fail-fast"])

    build = [*cargo, "--no-run", "--message-format=json-render-diagnostics"]
    yield Task("building Rust's tests", build, then=programs)


def lint():
    for target in ("lint-rust", "lint-python"):
        yield Task(target, ["make", "--keep-going", target])


def shared_kernels(folder):
    """The environment in which nodes take the kernels that another test has built."""
    sysroot = subprocess.check_output(["rustc", "--print=sysroot"], text=True).strip()
    folder.mkdir()
    return {"RUSTC": HERE / "rustc", "GATE_RUSTC": f"{sysroot}/bin/rustc", "GATE_KERNELS": folder}


SUITES = {suite.__name__: suite for suite in (lint, rust, command, python, oldest, large)}
