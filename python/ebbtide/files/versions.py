"""A file may be replaced while it is in use. All that is read must be of its present version."""

import ctypes
import fcntl
import hashlib
import os
import sys
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from functools import cached_property
from itertools import islice, product
from pathlib import Path
from typing import Any

import numpy as np

from ebbtide.errors import InputError
from ebbtide.files.locking import NETCDF, library

HDF5, ZIP = b"\x89HDF", b"PK"
ZARR_HEADERS = "zarr.json", ".zarray", ".zattrs"
COARSEST_TICK_NS = 2 * 10**9
#: These write no page back, and so never note a later write through a map.
IN_MEMORY = "tmpfs", "ramfs", "hugetlbfs"
#: They share the disk's flushes, which even a clean file waits for.
SYNCS_AT_ONCE = 64
NC_DISKLESS = 0x8


class Version:
    """That of a file as it was opened, long before its values are read. An `.npz` stays open."""

    def __init__(self, path: Path) -> None:
        self._path: Path | str = path
        self._is_store = path.is_dir()
        is_npz = begins_with(path, ZIP)
        if path.is_file() and not is_npz:
            flush_writers(path)
        files = [x for name in ZARR_HEADERS for x in path.glob(f"*/{name}")] or [path]
        self._headers = {str(x): _stamp(x) for x in files if not is_npz}
        names = {x.parent.name for x in files if x != path}
        self._chunks: dict[str, tuple[Any, ...]] = {
            x: _stamp(x) for name in names for x in self._files_of(name)
        }
        self._arrays: dict[str, Any] = {}
        #: By a chunk's file, the parts of its array that this process has written over.
        self._spent: dict[str, list[tuple[Any, ...]]] = {}

    @cached_property
    def name(self) -> str:
        return _hashed(sorted((self._headers | self._chunks).items()))

    def of_array(self, name: str, reading: object) -> dict[str, str] | None:
        """What tells whether an array has been written since. No program can set the time of an
        inode's change, but two changes within one tick of its clock have the same."""
        import xarray

        files, settled = self._files_of(name), time.time_ns() - COARSEST_TICK_NS
        with suppress(OSError):
            with ThreadPoolExecutor(SYNCS_AT_ONCE) as pool:
                changes = [*pool.map(_change, files)]
            is_on_disk = _devices_in_memory().isdisjoint(x[-1] for x in changes)
            if changes and max(changes)[0] < settled and is_on_disk:
                self.require_unchanged(name)
                stamp = _hashed((files, changes, reading, xarray.__version__))
                return {"origin": f"{self._path}: {name}", "stamp": stamp}
        return None

    def require_unchanged(self, name: str, at: tuple[Any, ...] | None = None) -> None:
        """In all that bears on an array, or on this part of it."""
        if (
            any(_stamp(file) != stamp for file, stamp in self._headers.items())
            or any(map(self._has_changed, self._chunks_of(name, at)))
            or self._was_given_up(name, at)
        ):
            raise self.refusal()

    def _was_given_up(self, name: str, at: tuple[Any, ...] | None) -> bool:
        files = self._chunks_of(name, at) if self._spent else ()
        parts = (part for file in files for part in self._spent.get(file, ()))
        return any(_meet(self._arrays[name].shape, at, part) for part in parts)

    @contextmanager
    def giving_up(self, name: str, part: tuple[Any, ...]) -> Iterator[None]:
        """Around a write to a part of a store's array. The rest of its chunks is still this
        version's."""
        files = [file for file in self._chunks_of(name, part) if not self._has_changed(file)]
        for file in self._chunks_of(name, part):
            self._spent.setdefault(file, []).append(part)
        try:
            yield
        except Exception:
            for file in (file for file in files if not self._has_changed(file)):
                self._spent[file] = [x for x in self._spent[file] if x is not part]
            raise
        self._chunks.update({file: self._stamp(file) for file in files})

    def _has_changed(self, chunk: str) -> bool:
        return self._stamp(chunk) != self._chunks.get(chunk, ())

    def _stamp(self, file: str) -> tuple[Any, ...]:
        return _stamp(file)

    def _open_array(self, name: str) -> Any:
        import zarr

        return zarr.open_array(f"{self._path}/{name}", mode="r")

    def refusal(self) -> InputError:
        return InputError(f"{self._path} has changed while it was being read. Open it again")

    def _files_of(self, name: str) -> list[str]:
        if not self._is_store:
            return [str(self._path)]
        folders = os.walk(f"{self._path}/{name}", followlinks=True)
        return sorted(os.path.join(at, x) for at, _, names in folders for x in names)

    def _chunks_of(self, name: str, at: tuple[Any, ...] | None) -> Iterator[str]:
        """With those that have no file, since they may have had one."""
        if not self._is_store:
            return
        folder = f"{self._path}/{name}"
        if name not in self._arrays:
            self._arrays[name] = self._open_array(name)
        array = self._arrays[name]
        keys = (slice(None),) * array.ndim if at is None else at
        axes = map(_chunks_along, array.shape, array.shards or array.chunks, keys)
        yield from (f"{folder}/{array.metadata.encode_chunk_key(x)}" for x in product(*axes))


def _meet(shape: tuple[int, ...], one: tuple[Any, ...] | None, other: tuple[Any, ...]) -> bool:
    """Whether two parts of an array share a cell. `None` is all of it."""
    axes = zip(map(np.arange, shape), one or (), other, strict=False)
    return all(np.isin(cells[a], cells[b]).any() for cells, a, b in axes)


def _chunks_along(length: int, size: int, key: Any) -> Any:
    if not isinstance(key, slice):
        return np.unique(np.asarray(key) % max(length, 1) // size).tolist()
    cells = range(length)[key]
    return (
        range(min(cells[0], cells[-1]) // size, max(cells[0], cells[-1]) // size + 1)
        if cells
        else ()
    )


def _change(file: str) -> tuple[int, ...]:
    with open(file, "rb") as opened:  # Only that makes NFS ask its server.
        # A write through a map changes the times only if its page has been written back.
        if not os.fstatvfs(opened.fileno()).f_flag & os.ST_RDONLY:
            os.fdatasync(opened)
        found = os.fstat(opened.fileno())
    return found.st_ctime_ns, found.st_mtime_ns, found.st_ino, found.st_size, found.st_dev


def _devices_in_memory() -> set[int]:
    mounts = map(str.split, Path("/proc/self/mountinfo").read_text(errors="replace").splitlines())
    numbers = [x[2].split(":") for x in mounts if x[x.index("-") + 1] in IN_MEMORY]
    return {os.makedev(int(major), int(minor)) for major, minor in numbers}


def _hashed(facts: object) -> str:
    return hashlib.sha256(ascii(facts).encode()).hexdigest()


def _stamp(file: str | Path) -> tuple[int, ...]:
    with suppress(OSError):
        found = os.stat(file)
        return found.st_ino, found.st_size, found.st_mtime_ns
    return ()


def begins_with(path: str | Path, signature: bytes) -> bool:
    with suppress(OSError), open(path, "rb") as file:
        return file.read(len(signature)) == signature
    return False


def descriptors(path: str | Path) -> list[bool]:
    """For each that this process has of a file, whether a library in C writes through it. Python's
    own, such as a temporary file's, are not inherited."""
    file, found = os.stat(path), []
    for handle in map(int, os.listdir("/proc/self/fd")):
        with suppress(OSError):
            if os.path.samestat(os.fstat(handle), file):
                writes = fcntl.fcntl(handle, fcntl.F_GETFL) & os.O_ACCMODE != os.O_RDONLY
                found.append(writes and os.get_inheritable(handle))
    return found


def flush_writers(path: Path) -> None:
    """A handle that writes has the newest contents in its cache."""
    handles = [(number, name) for number, name in open_handles() if _may_name(name, path)]
    writers = [(number, name) for number, name in handles if _writes(number)]
    for number, name in writers:
        library().nc_inq_format_extended(number, None, ctypes.byref(mode := ctypes.c_int()))
        if mode.value & NC_DISKLESS and name.exists() and name.samefile(path):
            raise InputError(f"{path} is being written in memory (`diskless`): close it first")
    flushed = [number for number, _ in writers if library().nc_sync(number) == 0]
    if not flushed and any(descriptors(path)):
        raise InputError(f"{path} is open for writing, and may not be up to date: close it first")


def open_handles() -> Iterator[tuple[int, Path]]:
    """The numbers and paths of NetCDF's open files, whichever Python objects stand for them."""
    if NETCDF not in sys.modules:
        return
    ask, length = library().nc_inq_path, ctypes.c_size_t()
    numbers = (x for x in range(2**16, 2**31, 2**16) if ask(x, ctypes.byref(length), None) == 0)
    for number in islice(numbers, getattr(library(), "count_NCList", lambda: None)()):
        ask(number, None, name := ctypes.create_string_buffer(length.value + 1))
        yield number, Path(os.fsdecode(name.value))


def _writes(number: int) -> bool:
    """Only a writer may set its fill mode. The mode of a new file does not show that it is one."""
    fill = ctypes.c_int()
    if writes := library().nc_set_fill(number, 0, ctypes.byref(fill)) == 0:
        library().nc_set_fill(number, fill, ctypes.byref(ctypes.c_int()))
    return writes


def _may_name(opened: Path, path: Path) -> bool:
    """A relative path may be from before a change of the working folder."""
    with suppress(OSError):
        return (not opened.is_absolute() and opened.name == path.name) or opened.samefile(path)
    return False
