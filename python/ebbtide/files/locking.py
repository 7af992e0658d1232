"""The NetCDF library crashes if two threads are in it, even with different files."""

import sys
import threading
from contextlib import AbstractContextManager, ContextDecorator, nullcontext
from typing import Any


class _Lock(ContextDecorator):
    """xarray's lock, which a user's lazy arrays take, in a form that a thread may enter twice.

    Its holder must never read such an array, which may wait for that lock or for other threads."""

    def __init__(self) -> None:
        self._own = threading.RLock()
        #: For each entry, xarray's lock if it took that. It has none until it opens a file.
        self._entries: list[Any] = []

    def acquire(self, blocking: bool = True) -> bool:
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
        return is_held

    def release(self) -> None:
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
    return in_library if hasattr(given, "set_auto_mask") else nullcontext()
