"""An output replaces only an empty file, or an earlier one of its kind that is not being read."""

import os
import sys
import threading
from collections.abc import Iterable, Iterator
from contextlib import contextmanager, suppress
from itertools import product
from pathlib import Path
from typing import Any
from zipfile import ZipFile

from ebbtide.errors import InputError
from ebbtide.files.reading import format_of, one_at_a_time
from ebbtide.files.versions import open_netcdf
from ebbtide.files.writing import save_arrays

#: Set while a file is opened only to see what it is. Zarr reads in other threads.
_LOOKING = threading.Event()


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
    _LOOKING.set()
    try:
        is_earlier = marks <= _names_in(path)
    finally:
        _LOOKING.clear()
    if not is_earlier:
        raise InputError(
            f"cannot write {path}: it would overwrite a file that is not {kind}. Choose another "
            "name, or remove the file first"
        )


@contextmanager
def guarding(outputs: list[str]) -> Iterator[None]:
    """Refuses a model that opens, as a file of its own, what the command is about to replace."""
    refusals: list[InputError] = []

    def watch(event: str, arguments: tuple[Any, ...]) -> None:
        if event == "open" and isinstance(arguments[0], str | bytes | os.PathLike):
            path = os.fsdecode(arguments[0])
            if os.path.isfile(path) and not _LOOKING.is_set():
                for refusal in _clashes([path], existing):
                    refusals.append(refusal)
                    raise refusal

    if existing := [os.path.abspath(out) for out in outputs if os.path.exists(out)]:
        sys.addaudithook(watch)
    try:
        yield
    finally:
        existing.clear()
        if refusals:  # xarray turns it into a warning, and then blames its engines.
            raise refusals[0]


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
