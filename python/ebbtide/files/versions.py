"""A file may be replaced while it is in use. All that is read must be of its present version."""

import fcntl
import gc
import hashlib
import os
import time
from contextlib import suppress
from pathlib import Path
from typing import Any
from weakref import WeakSet

import numpy as np

from ebbtide.errors import InputError

HDF5 = b"\x89HDF"
ZARR_HEADERS = "zarr.json", ".zarray", ".zattrs"
COARSEST_TICK_NS = 2 * 10**9
_IMAGES: WeakSet[Any] = WeakSet()


class Version:
    """That of a file's header, which is read long before its values. An `.npz` stays open."""

    def __init__(self, path: Path) -> None:
        self._path = path
        if is_hdf5(path) and _modes_held(path) - {os.O_RDONLY}:
            _flush_handles(path)
        files = [x for name in ZARR_HEADERS for x in path.glob(f"*/{name}")] or [path]
        self._stamps = {x: _stamp(x) for x in files if x.suffix.lower() != ".npz"}

    def __str__(self) -> str:
        return _hashed(sorted(self._stamps.items()))

    def of_array(self, name: str, reading: object) -> dict[str, str] | None:
        """What tells whether an array has been written since. No program can set the time of an
        inode's change, but two changes within one tick of its clock have the same."""
        import xarray

        is_store = self._path.is_dir()
        folders = os.walk(self._path / name, followlinks=True) if is_store else ()
        files = (
            sorted(Path(at, x) for at, _, names in folders for x in names)
            if is_store
            else [self._path]
        )
        settled = time.time_ns() - COARSEST_TICK_NS
        with suppress(OSError):
            changes = [_change(file) for file in files]
            if changes and max(changes)[0] < settled:
                self.require_unchanged()
                stamp = _hashed((files, changes, reading, xarray.__version__))
                return {"origin": f"{self._path}: {name}", "stamp": stamp}
        return None

    def require_unchanged(self) -> None:
        if any(_stamp(file) != stamp for file, stamp in self._stamps.items()):
            raise InputError(f"{self._path} has changed while it was being read. Try again")


def _change(file: Path) -> tuple[int, ...]:
    with open(file, "rb") as opened:  # Only that makes NFS ask its server.
        found = os.fstat(opened.fileno())
    return found.st_ctime_ns, found.st_mtime_ns, found.st_ino, found.st_size


def _hashed(facts: object) -> str:
    return hashlib.sha256(ascii(facts).encode()).hexdigest()


def _stamp(file: Path) -> tuple[int, ...]:
    with suppress(OSError):
        found = file.stat()
        return found.st_ino, found.st_size, found.st_mtime_ns
    return ()


def netcdf_store(path: str | Path) -> Any:
    """For `xarray.open_dataset`. Once closed, it opens its file again when that is needed."""
    import xarray

    backends: Any = xarray.backends
    manager = backends.CachingFileManager(open_netcdf, str(Path(path).absolute()), mode="r")
    return backends.NetCDF4DataStore(manager, mode="r")


def open_netcdf(path: str | Path, mode: Any = "r") -> Any:
    """HDF5 has one cache for all handles of a file. A user's may be older than its contents, and
    closing ours leaves their strings dangling. An image in memory shares nothing."""
    import netCDF4

    modes = _modes_held(path)
    if modes and is_hdf5(path) and (modes == {os.O_RDONLY} or _flush_handles(path)):
        image: Any = np.memmap(path, mode="r")
        _IMAGES.add(handle := netCDF4.Dataset(path, mode, memory=image))
        return handle
    return netCDF4.Dataset(path, mode)


def is_hdf5(path: str | Path) -> bool:
    with suppress(OSError), open(path, "rb") as file:
        return file.read(len(HDF5)) == HDF5
    return False


def _modes_held(path: str | Path) -> set[int]:
    file, modes = os.stat(path), set()
    for handle in map(int, os.listdir("/proc/self/fd")):
        with suppress(OSError):
            if os.path.samestat(os.fstat(handle), file):
                modes.add(fcntl.fcntl(handle, fcntl.F_GETFL) & os.O_ACCMODE)
    return modes


def _flush_handles(path: str | Path) -> bool:
    """One that writes has the newest contents in its cache. Says whether any was found."""
    import netCDF4

    is_found = False
    for handle in [x for x in gc.get_objects() if type(x) is netCDF4.Dataset]:
        with suppress(OSError, RuntimeError, ValueError):
            is_on_disk = handle.isopen() and handle not in _IMAGES
            if is_on_disk and _may_name(Path(handle.filepath()), Path(path)):
                handle.sync()
                is_found = True
    return is_found


def _may_name(opened: Path, path: Path) -> bool:
    """A relative path may be from before a change of the working folder."""
    return (not opened.is_absolute() and opened.name == path.name) or opened.samefile(path)
