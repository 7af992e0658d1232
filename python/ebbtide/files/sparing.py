"""No output takes the place of a file of inputs."""

import os
import threading
from contextlib import suppress
from pathlib import Path
from typing import Any

from ebbtide.errors import InputError
from ebbtide.files.dataset import Outline
from ebbtide.files.reading import format_of, one_at_a_time, open_arrays
from ebbtide.files.versions import open_netcdf
from ebbtide.files.writing import save_arrays

#: Set while a file is opened only to see what replacing it would lose. Zarr reads in other threads.
LOOKING = threading.Event()


def spare(source: str | None, out: str | os.PathLike[str]) -> None:
    """Refuses to write `out` in place of a file that it is made from, or inside or around it."""
    if source is not None and _overlap(source, out):
        raise InputError(f"cannot write {out}: it would overwrite {source}")


@one_at_a_time()
def save_result(result: Any, out: str | os.PathLike[str], inputs: Outline) -> None:
    """Arrays in memory may not say which file they came from, so a file that is in the way is also
    judged by what it holds. Every result has a `misfit`."""
    spare(inputs.path, out)
    LOOKING.set()
    try:
        has_groups, held = _has_groups(Path(out)), _names_in(Path(out))
    finally:
        LOOKING.clear()
    if has_groups:
        raise InputError(
            f"cannot write {out}: it would overwrite a file with groups, which no result has. "
            "Choose another name"
        )
    is_source = any(_overlap(source, out) for source in inputs.sources)
    lost = held & {*inputs.names}
    if "misfit" in held:
        lost = lost - result.keys() if is_source else set()
    if lost or (is_source and "misfit" not in held):
        what = f"the input `{min(lost)}`" if lost else "the inputs"
        raise InputError(
            f"cannot write {out}: it would overwrite a file that holds {what}. Choose another name"
        )
    save_arrays(result, Path(out))


def _overlap(source: str, out: str | os.PathLike[str]) -> bool:
    read, written = Path(source).resolve(), Path(out).resolve()
    return read.exists() and (read.is_relative_to(written) or written.is_relative_to(read))


def _has_groups(path: Path) -> bool:
    kind = format_of(path)
    if kind == "npz" or not path.exists():
        return False
    with suppress(OSError, ValueError):
        if kind == "zarr":
            import zarr

            return any(zarr.open_group(path, mode="r", use_consolidated=False).group_keys())
        with open_netcdf(path) as file:
            return bool(file.groups)
    return False


def _names_in(path: Path) -> set[str]:
    with suppress(InputError):
        arrays: Any = open_arrays(path)[0]
        if hasattr(arrays, "keys"):
            with arrays:
                return {*arrays.keys()}
    return set()
