"""A file may be replaced while it is in use. All that is read must be of its present version."""

import fcntl
import os
from contextlib import suppress
from pathlib import Path
from typing import Any

import numpy as np

from ebbtide.errors import InputError

HDF5 = b"\x89HDF"
ZARR_HEADERS = "zarr.json", ".zarray", ".zattrs"


class Version:
    """That of a file's header, which is read long before its values. An `.npz` stays open."""

    def __init__(self, path: Path) -> None:
        self._path = path
        files = [x for name in ZARR_HEADERS for x in path.glob(f"*/{name}")] or [path]
        self._stamps = {x: _stamp(x) for x in files if x.suffix.lower() != ".npz"}

    def require_unchanged(self) -> None:
        if any(_stamp(file) != stamp for file, stamp in self._stamps.items()):
            raise InputError(f"{self._path} has changed while it was being read. Try again")


def _stamp(file: Path) -> tuple[int, ...]:
    with suppress(OSError):
        found = file.stat()
        return found.st_ino, found.st_size, found.st_mtime_ns
    return ()


def open_netcdf(path: str, mode: Any) -> Any:
    """HDF5 has one cache for all handles of a file, and a user's may be older than its contents. An
    image in memory shares nothing."""
    import netCDF4

    if _is_held_for_reading(path):
        image: Any = np.memmap(path, mode="r")
        if image[: len(HDF5)].tobytes() == HDF5:
            return netCDF4.Dataset(path, mode, memory=image)
    return netCDF4.Dataset(path, mode)


def _is_held_for_reading(path: str) -> bool:
    """A handle that writes has the newest contents in its cache."""
    file, modes = os.stat(path), set()
    for handle in map(int, os.listdir("/proc/self/fd")):
        with suppress(OSError):
            if os.path.samestat(os.fstat(handle), file):
                modes.add(fcntl.fcntl(handle, fcntl.F_GETFL) & os.O_ACCMODE)
    return modes == {os.O_RDONLY}
