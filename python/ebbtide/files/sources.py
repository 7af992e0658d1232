"""The files that arrays are known to be from, whichever library has opened them."""

import os
import re
from contextlib import suppress
from pathlib import Path
from typing import Any

import numpy as np

#: In an encoding: all the files that were joined.
JOINED = "joined_from"


def is_url(place: str | os.PathLike[str]) -> bool:
    return re.match(r"([\w+.-]+::)*[a-zA-Z][a-zA-Z\d+.-]*://", os.fspath(place)) is not None


def place_of(file: str | os.PathLike[str]) -> tuple[str, Path]:
    """A file is known by its protocol and its path, however they are spelt. A local one has no
    protocol."""
    if not is_url(file):
        return "", Path(os.path.expanduser(file)).resolve()
    import fsspec

    protocol, _, path = os.fspath(file).rpartition("::")[2].partition("://")
    with suppress(ImportError, ValueError):
        protocol = str(np.ravel(fsspec.get_filesystem_class(protocol).protocol)[0])
    return place_of(path) if protocol == "file" else (protocol, Path("/", path))


def sources_of(*holders: Any) -> set[str]:
    found = [path for holder in holders for path in _paths(holder)]
    return {*filter(None, map(path_of, found))}


def path_of(given: Any) -> str | None:
    """A URL or an absolute path, if it is a file's name."""
    if not isinstance(given, str | os.PathLike):
        return None
    return os.fspath(given) if is_url(given) else str(Path(given).absolute())


def overlap(source: str, out: str | os.PathLike[str]) -> bool:
    """Whether writing `out` changes `source`. A Zarr store is a folder, so either may lie inside
    the other."""
    (protocol, read), (other, written) = place_of(source), place_of(out)
    is_inside = read.is_relative_to(written) or written.is_relative_to(read)
    if protocol or other:
        return protocol == other and is_inside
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
