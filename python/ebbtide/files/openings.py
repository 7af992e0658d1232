"""Which files are opened while a model is traced. The kernel can watch a file that is named
beforehand, for every library and process. Any other is seen only if Python or netCDF4 opens it."""

import ctypes
import functools
import importlib
import os
import struct
import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any

from ebbtide import _native
from ebbtide.files.reading import FORMATS

_LIBC = ctypes.CDLL(None, use_errno=True)
_IN_OPEN, _IN_Q_OVERFLOW, _IN_ISDIR = 0x20, 0x4000, 0x4000_0000
#: A watch, a mask, a cookie, and the length of the name that follows.
_EVENT = struct.Struct("iIII")


class Openings(set[str]):
    """The files that any thread has opened."""

    def __init__(self) -> None:
        self.thread = threading.get_ident()
        #: Those of the recording thread, and the parts of stores, which Zarr's threads read.
        self.own: set[str] = set()


#: By their ids, the sets that `recording` is filling.
_RECORDS: dict[int, Openings] = {}


@contextmanager
def recording() -> Iterator[Openings]:
    """Gives a set of the files that are opened meanwhile, and that a result could replace."""
    _listen()
    opened = Openings()
    _RECORDS[id(opened)] = opened
    try:
        yield opened
    finally:
        del _RECORDS[id(opened)]


def opened_so_far() -> set[str]:
    return set().union(*_RECORDS.values())


@functools.cache
def _listen() -> None:
    """netCDF4 opens its files in C, and any stand-in for its class would change what a model sees.
    But it has each path made into text first."""
    module: Any = importlib.import_module("netCDF4._netCDF4")
    as_text = module._tostr

    def noting(path: Any) -> Any:
        _note(text := as_text(path))
        return text

    module._tostr = noting
    _native.listen_to_openings(_note)


def _note(path: Any, *_: object) -> None:
    if _RECORDS and not isinstance(path, int):
        with suppress(OSError, RuntimeError, TypeError, ValueError):  # The opening fails by itself.
            file = Path(os.fsdecode(path)).absolute()
            names = *file.parts, *file.resolve().parts
            if any(name.lower().endswith((*FORMATS,)) for name in names) and file.is_file():
                for opened in [*_RECORDS.values()]:
                    opened.add(found := str(file.resolve()))
                    if opened.thread == threading.get_ident() or ".zarr/" in found.lower():
                        opened.own.add(found)


@contextmanager
def watching(path: str) -> Iterator[Callable[[], bool]]:
    """Gives a test of whether the file, or any in the folder, has been opened since."""
    with open(_checked(_LIBC.inotify_init1(os.O_NONBLOCK | os.O_CLOEXEC), path), "rb") as events:
        for watched in [folder for folder, _, _ in os.walk(path)] or [path]:
            _checked(_LIBC.inotify_add_watch(events.fileno(), os.fsencode(watched), _IN_OPEN), path)
        yield lambda: any(
            mask & (_IN_OPEN | _IN_Q_OVERFLOW) and not mask & _IN_ISDIR
            for mask in _masks(events.read() or b"")
        )


def _masks(events: bytes) -> Iterator[int]:
    start = 0
    while start < len(events):
        _, mask, _, length = _EVENT.unpack_from(events, start)
        start += _EVENT.size + length
        yield mask


def _checked(answer: int, path: str) -> int:
    if answer < 0:
        number = ctypes.get_errno()
        raise OSError(number, f"cannot watch the output with inotify: {os.strerror(number)}", path)
    return answer
