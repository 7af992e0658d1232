"""An output replaces only an empty file, or an earlier one of its kind that is not being read."""

import os
from collections.abc import Iterable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from itertools import product
from pathlib import Path
from typing import Any
from zipfile import ZipFile

from ebbtide.errors import InputError
from ebbtide.files.openings import watching
from ebbtide.files.reading import format_of, one_at_a_time
from ebbtide.files.versions import open_netcdf
from ebbtide.files.writing import save_arrays

#: The files that the command will write, if this process is one of its tasks.
OUTPUTS: list[str] = []


@one_at_a_time()
def save_result(result: Any, out: str | os.PathLike[str], sources: Iterable[str]) -> None:
    for refusal in _clashes(sources, [out]):
        raise refusal
    check_place_of_result(Path(out))
    save_arrays(result, Path(out))


def check_place_of_result(path: Path) -> None:
    origin = "provenance" if format_of(path) == "npz" else "program_checksum"
    check_place(path, "a result", {"misfit", origin})


@one_at_a_time()
def check_place(path: Path, kind: str, marks: set[str]) -> None:
    """`marks` are the arrays and attributes that every output of this `kind` has."""
    if not path.exists() or not (any(path.iterdir()) if path.is_dir() else path.stat().st_size):
        return
    if not marks <= _names_in(path):
        raise InputError(
            f"cannot write {path}: it would overwrite a file that is not {kind}. Choose another "
            "name, or remove the file first"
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


def _clashes(sources: Iterable[str], outputs: Iterable[Any]) -> Iterator[InputError]:
    """A Zarr store is a folder, so either may lie inside the other."""
    for source, out in product(sources, outputs):
        read, written = Path(source).resolve(), Path(out).resolve()
        if read.exists() and (read.is_relative_to(written) or written.is_relative_to(read)):
            yield InputError(
                f"cannot write {out}: it would overwrite {source}, which the job reads"
            )


def _names_in(path: Path) -> set[str]:
    kind = format_of(path)
    with suppress(Exception):  # What cannot be read is no output.
        if kind == "npz":
            with ZipFile(path) as archive:
                return {name.removesuffix(".npy") for name in archive.namelist()}
        if kind == "zarr":
            import zarr

            group = zarr.open_group(path, mode="r", use_consolidated=False)
            return {*group.array_keys(), *group.attrs}
        with open_netcdf(path) as file:
            return {*file.variables, *file.ncattrs()}
    return set()
