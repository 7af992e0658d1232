"""Closes the NetCDF files that a named model's dropped modules hold. A cache or a traceback may
keep those alive, and HDF5 would answer from their handles though the files had been replaced."""

import gc
import sys
from collections.abc import Iterator
from contextlib import suppress
from typing import Any

from ebbtide.files.locking import in_library
from ebbtide.files.versions import open_handles


@in_library
def handles_now() -> set[int]:
    return {number for number, _ in open_handles()}


def close_files(roots: list[Any], earlier: set[int]) -> None:
    """The `earlier` handles are the caller's. xarray opens a file again if it is still needed."""
    if handles_now() <= earlier:
        return
    import netCDF4
    from xarray.backends import CachingFileManager

    for held in _reached(roots, (CachingFileManager, netCDF4.Dataset)):
        if isinstance(held, CachingFileManager):  # It takes the library's lock itself.
            with suppress(OSError):  # It was closed, and its file is gone.
                if getattr(held.acquire(), "_grpid", None) not in earlier:
                    held.close()
        elif held.isopen() and held._grpid not in earlier:
            with in_library:
                held.close()


def _reached(roots: list[Any], kinds: tuple[type, ...]) -> Iterator[Any]:
    """Those that they lead to, but not through each other, nor through modules that stay loaded."""
    modules = [*sys.modules.values()]
    seen = {id(x): x for x in (*modules, *gc.get_referents(*modules))}
    while roots:
        new = {id(x): x for x in roots if id(x) not in seen}
        seen |= new
        yield from (x for x in new.values() if issubclass(type(x), kinds))
        roots = gc.get_referents(*(x for x in new.values() if not issubclass(type(x), kinds)))
