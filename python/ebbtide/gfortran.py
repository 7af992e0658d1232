"""Builds a model's Fortran program, and compares its values with the traced ones.

A copy of the source gets a READ wherever a hook sets a variable, and a WRITE wherever one looks.
It is otherwise the user's own text, so nothing of the tracer's reading goes into it.
"""

import ctypes
import json
import os
import re
import shutil
import struct
import subprocess
import tempfile
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import numpy as np

from ebbtide.errors import Error
from ebbtide.files import Source
from ebbtide.program import Model, trace
from ebbtide.run import forward
from ebbtide.tracing.fortran_probe import PROBE, Probe, Sighting

FIRST_UNIT = 9000
FIXED = ".f", ".for", ".f77", ".ftn"
MODULE = re.compile(rb"^\s*module\s+(\w+)\s*(?:$|[!;])", re.IGNORECASE | re.MULTILINE)
TEXT_OR_COMMENT = re.compile(rb"'[^']*'|\"[^\"]*\"|!.*")
NAME = re.compile(rb"\w+")
INCLUDED = re.compile(rb"^[#\s]*include\s*['\"<](.+?)['\">]", re.IGNORECASE | re.MULTILINE)
MPI_REAL = re.compile(rb"\bmpi_real4?\b", re.IGNORECASE)
#: Larger files are linked into the program's folder, and not copied.
MOST_COPIED = 1 << 26
#: For compiling one file, and for the run.
PATIENCE_S = 600


class NotCompared(Exception):
    pass


def compare(model: Model, inputs: Source, **options: Any) -> str:
    """As JSON, the worst relative difference on one rank with the expressions that were passed
    over, or why there was no comparison."""
    try:
        # MPI's wrapper only adds its library.
        if not (compiler := shutil.which("mpif90") or shutil.which("gfortran")):
            raise NotCompared("it is not on the PATH")
        token = PROBE.set(probe := Probe())
        try:
            program = trace(model, inputs, ranks=1, compare=False)
        finally:
            PROBE.reset(token)
        looked = [x for x in probe.sightings if not x.is_set]
        if not probe.source:
            raise NotCompared("a saved program has no source")
        if probe.obstacle or not looked:
            raise NotCompared(probe.obstacle or "no hook reads a number before the time loop ends")
        outputs = forward(program, inputs, **options).outputs
        with tempfile.TemporaryDirectory() as name:
            work = Path(name)
            _build(probe, compiler, work)
            _run(probe, outputs, work)
            worst = max(_difference(x, outputs, _file(probe, x, work)) for x in looked)
            return json.dumps([worst, [*probe.passed_over]])
    except (NotCompared, Error, OSError, subprocess.TimeoutExpired) as why:
        return json.dumps(str(why))


def _unit(probe: Probe, sighting: Sighting) -> int:
    return FIRST_UNIT + [*map(id, probe.sightings)].index(id(sighting))


def _file(probe: Probe, sighting: Sighting, work: Path) -> Path:
    return work / "run" / f"fort.{_unit(probe, sighting)}"


def _insertions(probe: Probe) -> dict[tuple[str, int], list[str]]:
    """Statements, by the file and the number of lines that come before them."""

    def line(site: str, after: bool = False) -> tuple[str, int]:
        name, _, number = site.rpartition(":")
        return name, int(number) - (not after)

    first, last = probe.loop
    places = {"before": probe.settings["time_loop"], "turn": first, "after": last}
    added = defaultdict[tuple[str, int], list[str]](list)
    for x in probe.sightings:
        statement = f"{'read' if x.is_set else 'write'} ({_unit(probe, x)}, *) {x.expression}"
        if x.place not in places:  # Such a hook runs only the first time.
            mark = f"fort.{_unit(probe, x) + len(probe.sightings)}"
            seen = f"write ({_unit(probe, x) + len(probe.sightings)}, *)"
            added[line(x.place)] += [
                f"if (access('{mark}', ' ') /= 0) then",
                statement,
                seen,
                "endif",
            ]
        else:
            added[line(places[x.place], x.place == "after")].append(statement)
    if last and not probe.settings["runs_to_its_end"]:
        added[line(last, True)].append("stop")
    return added


def _continued(statement: str, is_fixed: bool, room: int) -> bytes:
    pieces = [statement[at : at + room] for at in range(0, len(statement), room)]
    return ("      " + ("\n     +" if is_fixed else "&\n&").join(pieces) + "\n").encode()


def _require_own_lines(probe: Probe, file: str, lines: list[bytes]) -> None:
    """Statements can be added only between lines."""
    for site in probe.settings["time_loop"], probe.loop[1]:
        name, _, number = (site or "").rpartition(":")
        if name == file:
            code = TEXT_OR_COMMENT.sub(b"", b"".join(lines[int(number) - 1 : int(number)]))
            if b";" in code.strip(b"; \t\r"):
                raise NotCompared(f"the time loop shares {site} with another statement")


def _with_promoted_datatypes(lines: list[bytes], is_fixed: bool, folders: list[Any]) -> list[bytes]:
    """The compiler's flag widens the program's reals, but not those of MPI's library."""
    names = {os.fsdecode(name) for name in INCLUDED.findall(b"\n".join(lines))} - {"mpif.h"}
    for path in (Path(folder, name) for name in names for folder in folders):
        if path.is_file() and MPI_REAL.search(path.read_bytes()):
            raise NotCompared(f"{path.name} has MPI_REAL, which cannot be promoted there")

    def promoted(line: bytes) -> bytes:
        new = MPI_REAL.sub(b"mpi_real8", line)
        # In fixed form a line may not grow, and its blanks mean nothing.
        grown = len(new) - len(line) if is_fixed else 0
        return new[:6] + new[6:].replace(b" ", b"", grown)

    return [*map(promoted, lines)]


def _build(probe: Probe, compiler: str, work: Path) -> None:
    source, added = probe.source, _insertions(probe)
    macros, includes, fixed, line_length, promotes = source.flags
    flags = ["-O1", "-w", "-std=legacy", "-ffp-contract=off", "-ffree-line-length-none"]
    flags += [f"-ffixed-line-length-{line_length or 72}", *(f"-D{x}" for x in macros)]
    flags += ["-freal-4-real-8"] if promotes else []
    flags += ["-finit-local-zero"] if probe.settings["unset"] == 0 else []
    if strange := {name for name, _ in added} - {path.name for path in source.paths}:
        raise NotCompared(f"a hook is in {min(strange)}, which is only included")
    waiting = []
    for nth, path in enumerate(source.paths):
        is_fixed = path.suffix.lower() in FIXED if fixed is None else fixed
        lines = path.read_bytes().removesuffix(b"\n").split(b"\n")
        _require_own_lines(probe, path.name, lines)
        if promotes:
            lines = _with_promoted_datatypes(lines, is_fixed, [path.parent, *includes])
        with (copy := work / f"{nth}_{path.name}").open("wb") as file:
            for before, text in enumerate([*lines, b""]):
                for statement in added.get((path.name, before), ()):
                    file.write(_continued(statement, is_fixed, (line_length or 72) - 6))
                file.write(text + b"\n")
        # Until a module is built, this hides any that an earlier build left beside the sources.
        for module in MODULE.findall(b"\n".join(lines)):
            (work / f"{module.decode().lower()}.mod").touch()
        code = (x for x in lines if not (is_fixed and x.startswith((b"c", b"C", b"*"))))
        names = {name.decode() for x in code for name in NAME.findall(TEXT_OR_COMMENT.sub(b"", x))}
        has_macros = any(re.split("[=(]", x)[0] in names for x in macros)
        has_macros |= any(text.lstrip().startswith(b"#") for text in lines)
        words = ["-x", "f95-cpp-input" if has_macros else "f95"]
        words += ["-ffixed-form" if is_fixed else "-ffree-form"]
        words += [f"-I{Path(folder).resolve()}" for folder in (path.parent, *includes)]
        waiting.append([compiler, *flags, *words, "-c", copy.name, "-o", f"{nth}.o"])
    # A file cannot be compiled before the modules that it uses.
    while waiting:
        ends = [_call(words, work) for words in waiting]
        if all(ends):
            raise NotCompared(f"the source could not be built: {ends[0]}")
        waiting = [words for words, error in zip(waiting, ends, strict=True) if error]
    objects = [f"{nth}.o" for nth in range(len(source.paths))]
    if error := _call([compiler, *objects, "-o", "program"], work):
        raise NotCompared(f"the source could not be linked: {error}")


def _call(words: list[Any], folder: Path, stdin: Any = subprocess.DEVNULL) -> str:
    """The end of what it complained of, if it failed."""
    ended = subprocess.run(
        words,
        cwd=folder,
        env=os.environ | {"TMPDIR": str(folder)},
        stdin=stdin,
        stdout=subprocess.DEVNULL,
        stderr=subprocess.PIPE,
        timeout=PATIENCE_S,
    )
    said = " ".join(ended.stderr.decode(errors="replace").split())[:400]
    return (said or f"status {ended.returncode}") if ended.returncode else ""


def _run(probe: Probe, outputs: Any, work: Path) -> None:
    folder, stdin = Path(probe.settings["folder"]).resolve(), probe.settings["stdin"]
    (place := work / "run").mkdir()
    for path in folder.iterdir():
        if path.is_file() and path.stat().st_size <= MOST_COPIED:
            shutil.copyfile(path, place / path.name)
        else:
            (place / path.name).symlink_to(path)
    for sighting in probe.sightings:
        _file(probe, sighting, work).unlink(missing_ok=True)
        if sighting.is_set:
            _file(probe, sighting, work).write_text(_text(sighting, outputs))

    def confined() -> str:
        _confine(work)
        with open(folder / stdin if stdin else os.devnull, "rb") as file:
            return _call([work / "program", *probe.settings["arguments"]], place, file)

    with ThreadPoolExecutor(1) as thread:
        if error := thread.submit(confined).result():
            raise NotCompared(f"the program that it built failed: {error}")


def _confine(folder: Path) -> None:
    """Lets this thread and its children write only there, by Linux's Landlock. The program must not
    replace the outputs of its real runs. Nor may it empty them, which needs no right to write."""
    libc = ctypes.CDLL(None)
    create, add_rule, restrict, no_new_privileges, writing = 444, 445, 446, 38, 0x5FF2
    rules = libc.syscall(create, struct.pack("Q", writing), ctypes.c_size_t(8), 0)
    places = {os.open(folder, os.O_PATH): writing, os.open(os.devnull, os.O_PATH): 0x4002}
    allowed = [struct.pack("=Qi", rights, place) for place, rights in places.items()]
    errors = [libc.syscall(add_rule, rules, 1, rule, 0) for rule in allowed]
    errors += [libc.prctl(no_new_privileges, 1, 0, 0, 0), libc.syscall(restrict, rules, 0)]
    for number in filter(lambda number: number >= 0, (rules, *places)):
        os.close(number)
    if any(errors):
        raise NotCompared("this system cannot keep the program from writing to your files")


def _text(sighting: Sighting, outputs: Any) -> str:
    """A line for each READ."""
    rows: list[tuple[Any, Any]] = []
    for name, of_turns in sighting.outputs:
        turns = np.ravel(outputs[of_turns]) if sighting.place == "turn" else [0]
        rows += zip(turns, np.reshape(np.asarray(outputs[name]), (len(turns), -1)), strict=True)

    def word(x: float) -> str:
        return "FT"[x != 0] if sighting.is_logical else str(int(x) if sighting.is_whole else x)

    rows = sorted((row for row in rows if np.isfinite(row[0])), key=lambda row: row[0])
    return "".join(" ".join(map(word, row.tolist())) + "\n" for _, row in rows)


def _difference(sighting: Sighting, outputs: Any, file: Path) -> float:
    ours = np.ravel(outputs[sighting.outputs[0][0]])
    if not file.exists():
        raise NotCompared(f"the program that it built never came to `{sighting.expression}`")
    theirs = np.array([float({"T": 1, "F": 0}.get(x, x)) for x in file.read_text().split()])
    if ours.shape != theirs.shape or not np.array_equal(np.isfinite(ours), np.isfinite(theirs)):
        return 1.0
    ours, theirs = (x[np.isfinite(x)] for x in (ours, theirs))
    size = np.abs([*ours, *theirs]).max(initial=0)
    return float(np.abs(ours - theirs).max() / size) if size else 0.0
