"""The NetCDF library crashes if two threads are in it, even with different files."""

import atexit
import ctypes
import gc
import sys
import threading
from contextlib import AbstractContextManager, ContextDecorator, nullcontext
from functools import cache
from typing import Any

NETCDF = "netCDF4._netCDF4"
#: The numbers of files that were dropped while another thread was in the library.
_dropped: list[int] = []


class _Lock(ContextDecorator):
    """xarray's lock, which a user's lazy arrays take, in a form that a thread may enter twice.

    Its holder must never read such an array, which may wait for that lock or for other threads."""

    def __init__(self) -> None:
        self._own = threading.RLock()
        #: For each entry, xarray's lock if it took that. It has none until it opens a file.
        self._entries: list[Any] = []

    def acquire(self, blocking: bool = True) -> bool:
        _guard_collection()
        if not self._own.acquire(blocking):
            return False
        backend = sys.modules.get("xarray.backends.netCDF4_")
        theirs = None if any(self._entries) else getattr(backend, "NETCDF4_PYTHON_LOCK", None)
        is_held = False
        try:
            if is_held := theirs is None or theirs.acquire(blocking):
                self._entries.append(theirs)
        finally:
            if not is_held:
                self._own.release()
        if is_held and len(self._entries) == 1:
            _close_dropped()
        return is_held

    def release(self) -> None:
        if len(self._entries) == 1:
            _close_dropped()
        if theirs := self._entries.pop():
            theirs.release()
        self._own.release()

    def __enter__(self) -> None:
        self.acquire()

    def __exit__(self, *_: object) -> None:
        self.release()

    def __reduce__(self) -> str:
        return "in_library"


in_library = _Lock()


def reading(given: Any) -> AbstractContextManager[None]:
    """For the values of a user's array. Of those, only netCDF4's own take no lock themselves."""
    _guard_collection()
    return in_library if hasattr(given, "set_auto_mask") else nullcontext()


@cache
def library() -> ctypes.CDLL:
    return ctypes.PyDLL(sys.modules[NETCDF].__file__)


def _guard_collection() -> None:
    if kind := getattr(sys.modules.get(NETCDF), "Dataset", None):
        _guard(kind)


@cache
def _guard(kind: Any) -> None:
    """A `netCDF4.Dataset` that nobody closed is closed by the garbage collector, in whichever
    thread that runs, and with no lock. It cannot wait for one either, since that thread may hold
    xarray's. So if the lock is taken, the file is left to its next holder."""
    close = kind._close

    def close_in_turn(file: Any, is_asked_for: bool) -> None:
        if is_asked_for or sys.is_finalizing():
            close(file, is_asked_for)
        elif in_library.acquire(blocking=False):
            try:
                close(file, False)
            finally:
                in_library.release()
        else:
            _dropped.append(file._grpid)

    def close_by(method: Any) -> None:
        # Older releases have an immutable class.
        gc.get_referents(vars(kind))[0]["_close"] = method
        ctypes.pythonapi.PyType_Modified(ctypes.py_object(kind))

    close_by(close_in_turn)
    atexit.register(close_by, close)  # A file may outlive this module's globals.


@atexit.register
def _close_at_last() -> None:
    if _dropped and in_library.acquire(blocking=False):
        in_library.release()


def _close_dropped() -> None:
    while _dropped:
        library().nc_close(_dropped.pop())
