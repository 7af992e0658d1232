"""The files that arrays are known to be from, whichever library has opened them."""

import os
from contextlib import suppress
from pathlib import Path
from typing import Any

import numpy as np

#: In an encoding: all the files that were joined.
JOINED = "joined_from"


def sources_of(*holders: Any) -> set[str]:
    found = [path for holder in holders for path in _paths(holder)]
    return {str(Path(x).absolute()) for x in found if isinstance(x, str | os.PathLike)}


def overlap(source: str, out: str | os.PathLike[str]) -> bool:
    """Whether writing `out` changes `source`. A Zarr store is a folder, so either may lie inside
    the other."""
    read, written = Path(source).resolve(), Path(out).resolve()
    is_inside = read.is_relative_to(written) or written.is_relative_to(read)
    return read.exists() and (is_inside or (written.exists() and read.samefile(written)))


def _paths(holder: Any) -> list[Any]:
    with suppress(AttributeError, OSError, RuntimeError, ValueError):  # It is closed, or no file.
        if isinstance(holder, np.lib.npyio.NpzFile):
            archive: Any = holder.zip
            return [os.readlink(f"/proc/self/fd/{archive.fp.fileno()}")]
        if hasattr(holder, "set_auto_mask"):
            return [(holder if hasattr(holder, "filepath") else holder.group()).filepath()]
        if hasattr(holder, "encoding"):
            return [holder.encoding.get("source"), *holder.encoding.get(JOINED, ())]
        return [holder.store_path.store.root / holder.store_path.path]
    return []
