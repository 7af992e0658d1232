"""The tasks that the native `ebbtide` command starts Python for."""

import json
import os
import sys
import traceback
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import Any, BinaryIO, cast

import numpy as np

from ebbtide import _native
from ebbtide.calibration.command import calibrate, members, save_and_report
from ebbtide.calibration.saved import SavedCalibration, is_calibration
from ebbtide.errors import Error, InputError, Refused
from ebbtide.files import Dataset, write_whole
from ebbtide.files.opening import open as open_file
from ebbtide.files.reading import File
from ebbtide.files.sparing import (
    OUTPUTS,
    check_place_of_picture,
    check_place_of_result,
    save_picture,
)
from ebbtide.files.streams import Stream
from ebbtide.gfortran import compare
from ebbtide.linearization import arranged_input, arranged_weights, flat
from ebbtide.program import load, traced
from ebbtide.results import fetched
from ebbtide.run import needed


def as_inputs(path: str) -> File:
    """With `--valid-range`, which the native command hands on as a list of `[NAME=]WORD`."""
    words = [x.rpartition("=") for x in json.loads(os.environ.get("EBBTIDE_VALID_RANGE", "[]"))]
    return File(path, {name: word for name, _, word in words})


def trace(model: str, inputs: str, ranks: str, plain_ranks: str, *wrt: str) -> bytes:
    """A line of JSON that lists the streams, and then the problem without them."""
    dataset = Dataset(as_inputs(inputs))
    program = traced(model, dataset, int(ranks), wrt, plain_ranks == "true")
    arrays, streams = needed(program, dataset, wrt)
    facts = {
        k: {"shape": x.shape, "precision": x.precision, "version": x.version}
        for k, x in streams.items()
    }
    listing = json.dumps({"header": dataset.header(), "streams": facts})
    return f"{listing}\n".encode() + _native.Problem(program._program, arrays).to_bytes()


def read(answer: BinaryIO, inputs: str, header: str) -> None:
    """Hands over the parts of streams that the command asks for."""
    try:
        dataset = Dataset(as_inputs(inputs))
        dataset.require_header(header)
        for name, start, count in map(json.loads, sys.stdin):
            elements = cast(Stream, dataset.kind(name)).read(start, count)
            answer.writelines([bytes([elements.itemsize]), elements.data])
            answer.flush()
    except BrokenPipeError:
        os._exit(1)  # The command has been killed, so nobody is left to tell.
    except Exception:
        answer.write(b"\0")
        raise


def arrange(kind: str, vector: str, inputs: str) -> bytes:
    """A file's direction or weights in the model's layout, for the program on standard input."""
    program, dataset = load("/dev/stdin"), Dataset(as_inputs(inputs))
    given = np.load(vector) if vector.endswith(".npz") else open_file(vector)
    arrange = arranged_weights if kind == "weights" else arranged_input
    known = program._program.outputs if kind == "weights" else program.inputs
    names = [k for k in map(str, given) if k in known or not _is_label(k, given[k], dataset)]
    arrays = {k: arrange(k, given[k], program, dataset) for k in names}
    return _native.Problem(program._program, flat(arrays)).to_bytes()


def _is_label(name: str, array: Any, inputs: Dataset) -> bool:
    """A result's `.npz` also holds its provenance, and the coordinates of its inputs."""
    coords = [x.coords[name] for x in inputs.labels().values() if name in x.coords]
    return name == "provenance" or any(c.shape == array.shape and _equals(c, array) for c in coords)


def _equals(coordinate: Any, saved: Any) -> bool:
    """Objects, such as the dates of other calendars, are saved as text."""
    if coordinate.dtype.kind == "O":
        return np.array_equal(coordinate.values.astype(str), saved)
    return bool(coordinate.equals(coordinate.copy(data=np.asarray(saved))))


def save(result: str, out: str, inputs: str = "") -> bytes:
    unloaded, _, held = Path(result).read_bytes().partition(b"\n")
    dataset = Dataset(as_inputs(inputs) if inputs else {})
    saved = fetched(_native.Outcome.from_bytes(held), dataset, unloaded, model_layout=not inputs)
    if is_calibration(saved):
        return save_and_report(SavedCalibration(saved), out)
    saved.save(out)
    return b""


def gauges(arguments: str) -> bytes:
    from ebbtide.gauges.command import run

    options = json.loads(arguments)
    return run(as_inputs(options.pop("inputs")), **options).encode()


def gfortran(model: str, inputs: str, cluster: str, dir: str) -> bytes:
    places = {"cluster": cluster or None, "dir": dir or None}
    return compare(model, as_inputs(inputs), progress=False, **places).encode()


def demo_inputs(out: str, size: str = "") -> None:
    from ebbtide.models.coastal_inputs import Case, make_inputs

    check_place_of_picture(Path(out).with_name("maps.png"))
    small = Case(nx=128, ny=96, nz=8, steps=2000, gauges=40)
    if os.path.exists(out) and not any(_holds(out, make_inputs(x)) for x in (small, Case())):
        raise InputError(f"the demo would overwrite {out}: give `--out` another folder")
    case = Case() if size == "--full" else small
    write_whole(Path(out), lambda to: np.savez(to, **make_inputs(case)))


def _holds(path: str, arrays: dict[str, Any]) -> bool:
    """Another processor may have rounded them differently."""
    with suppress(Exception), np.load(path) as file:
        return {*file} == {*arrays} and all(
            np.allclose(file[name], x, rtol=1e-9, atol=1e-12) for name, x in arrays.items()
        )
    return False


def demo_maps(inputs: str, result: str, picture: str) -> None:
    from ebbtide.models.coastal_maps import draw

    save_picture(draw(Dataset(inputs), Dataset(result)), Path(picture))


def explain(error: BaseException) -> str:
    """A slip in the user's Python is shown with their own lines, and none of ours."""
    if isinstance(error, Error):
        return str(error)
    report = traceback.TracebackException.from_exception(error)
    ours = str(Path(__file__).parent) + os.sep
    theirs = [frame for frame in report.stack if not frame.filename.startswith((ours, "<frozen"))]
    if theirs or isinstance(error, SyntaxError):
        report.stack = traceback.StackSummary.from_list(theirs)
    return "".join(report.format()).rstrip()


def main() -> int:
    """Standard output carries the task's answer, or why it failed."""
    tasks: dict[str, Callable[..., bytes | None]]
    tasks = {"trace": trace, "save": save, "demo-inputs": demo_inputs, "demo-maps": demo_maps}
    tasks |= {"gauges": gauges, "arrange": arrange, "gfortran": gfortran}
    tasks["calibrate"] = lambda keywords: calibrate(keywords, as_inputs)
    tasks["members"] = lambda keywords: members(keywords, as_inputs)
    tasks["check-place"] = lambda out: check_place_of_result(Path(out))
    task, *arguments = sys.argv[1:]
    OUTPUTS.extend(map(os.path.abspath, json.loads(os.environ.pop("EBBTIDE_OUTPUTS", "[]"))))
    with os.fdopen(os.dup(sys.stdout.fileno()), "wb") as answer:
        os.dup2(sys.stderr.fileno(), sys.stdout.fileno())  # for whatever a model prints
        tasks["read"] = partial(read, answer)
        try:
            answer.write(tasks[task](*arguments) or b"")
        except (Exception, SystemExit) as error:
            answer.write(explain(error).encode(errors="replace"))
            return 2 if isinstance(error, Refused) else 1
        except KeyboardInterrupt:
            return 130
    return 0
