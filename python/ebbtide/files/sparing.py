"""An output replaces only an empty file, or an earlier one of its kind that is not being read and
has not been added to."""

import json
import os
from collections.abc import Collection, Iterable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from typing import Any

import numpy as np

from ebbtide.errors import InputError
from ebbtide.files.openings import watching
from ebbtide.files.reading import format_of, in_library, one_at_a_time, variables_of
from ebbtide.files.sources import overlap
from ebbtide.files.versions import flush_writers, open_netcdf
from ebbtide.files.writing import save_arrays, write_whole

#: The attribute that lists, as JSON, the arrays and attributes that a file was written with.
CONTENTS = "written_with"
#: The files that the command will write, if this process is one of its tasks.
OUTPUTS: list[str] = []


def save_result(result: Any, out: str | os.PathLike[str], sources: Iterable[str]) -> None:
    for source in (source for source in sources if overlap(source, out)):
        raise InputError(f"cannot write {out}: it would overwrite {source}, which the job reads")
    save_output(result, Path(out), "a result", _marks_of_result(Path(out)))


def check_place_of_result(path: Path) -> None:
    check_place(path, "a result", _marks_of_result(path))


def _marks_of_result(path: Path) -> set[str]:
    return {"misfit", "provenance" if format_of(path) == "npz" else "program_checksum"}


@one_at_a_time()
def save_output(arrays: Any, path: Path, kind: str, marks: set[str]) -> None:
    names = [*variables_of(arrays)]
    check_place(path, kind, marks, names)
    if format_of(path) != "npz":  # That lists its arrays with their axes.
        arrays = arrays.assign_attrs({CONTENTS: json.dumps(sorted({*names, *arrays.attrs}))})
    save_arrays(arrays, path)


@one_at_a_time()
def check_place(path: Path, kind: str, marks: set[str], new: Collection[str] | None = None) -> None:
    """`marks` are the arrays and attributes that every output of this `kind` has. An earlier one
    that does not list its contents is held against the arrays of the `new` one."""
    if not path.exists() or not (any(path.iterdir()) if path.is_dir() else path.stat().st_size):
        return
    parts, attrs, listed = _contents(path)
    if listed is not None:
        added = (parts | attrs) - {*listed, CONTENTS, "coordinates", "provenance"}
    else:
        added = set() if new is None else parts - {*new, "provenance"}
    if not marks <= parts | attrs:
        raise _refusal(path, f"a file that is not {kind}")
    if added:
        raise _refusal(path, f"`{min(added)}`, which may have been added to it")


def save_picture(figure: Any, path: Path) -> None:
    check_place_of_picture(path)
    write_whole(path, lambda to: figure.savefig(to, metadata={"Software": "Ebbtide"}))


def check_place_of_picture(path: Path) -> None:
    with suppress(FileNotFoundError, IsADirectoryError), open(path, "rb") as file:
        if (header := file.read(256)) and b"tEXtSoftware\0Ebbtide" not in header:
            raise _refusal(path, "a file that is not one of Ebbtide's pictures")


def _refusal(path: Path, lost: str) -> InputError:
    return InputError(
        f"cannot write {path}: it would overwrite {lost}. Choose another name, or remove the file "
        "first"
    )


@contextmanager
def guarding() -> Iterator[None]:
    """Refuses a model that opens, as a file of its own, what the command is about to replace."""
    with ExitStack() as stack:
        watches = {
            out: stack.enter_context(watching(out)) for out in filter(os.path.exists, OUTPUTS)
        }
        yield
        for out, was_opened in watches.items():
            if was_opened():
                raise InputError(
                    f"cannot write {out}: it would overwrite a file which the job reads, or which "
                    "another program opened while the model was traced"
                )


@in_library()
def _contents(path: Path) -> tuple[set[str], set[str], Collection[str] | None]:
    """Its arrays with any groups and files beside them, its attributes, and its own list."""
    kind = format_of(path)
    with suppress(Exception):  # What cannot be read is no output.
        if kind == "npz":
            with np.load(path) as archive:
                listed = None
                with suppress(Exception):
                    listed = [*json.loads(archive["provenance"].item())["axes"]]
                return {*archive}, set(), listed
        if kind == "zarr":
            import zarr

            attrs: Any = zarr.open_group(path, mode="r", use_consolidated=False).attrs
            parts = {x for x in os.listdir(path) if not x.startswith(".")} - {"zarr.json"}
        else:
            flush_writers(path)
            with open_netcdf(path) as file:
                parts, attrs = {*file.variables, *file.groups}, file.__dict__
        return parts, {*attrs}, json.loads(attrs.get(CONTENTS, "null"))
    return set(), set(), None
