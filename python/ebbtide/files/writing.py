"""Files appear whole or not at all."""

import json
import os
import shutil
import tempfile
from collections.abc import Callable, Mapping
from contextlib import suppress
from pathlib import Path
from typing import Any

import numpy as np

from ebbtide.errors import InputError
from ebbtide.files.reading import format_of, variables_of


def save_arrays(arrays: Mapping[Any, Any], path: Path) -> None:
    """Writes an xarray dataset or a dict whole. An `.npz` gets a dataset's coordinates as arrays,
    and its attributes, units and axes as JSON in the array `provenance`."""
    import xarray

    kind = format_of(path)
    if kind == "npz":
        plain: Any = {name: np.asarray(x) for name, x in variables_of(arrays).items()}
        plain |= {name: x.astype(str) for name, x in plain.items() if x.dtype.kind in "OT"}
        if isinstance(arrays, xarray.Dataset):
            variables = arrays.variables.items()
            units = {name: x.attrs["units"] for name, x in variables if "units" in x.attrs}
            labels = {"units": units, "axes": {name: x.dims for name, x in variables}}
            plain["provenance"] = json.dumps(arrays.attrs | labels, default=str)
        return write_whole(path, lambda to: np.savez(to, **plain))
    # Packing belongs to the file that the arrays came from, whose format may be another.
    dataset = arrays if isinstance(arrays, xarray.Dataset) else xarray.Dataset(arrays)
    dataset = dataset.drop_encoding()
    if kind == "zarr":
        # Version 3 warns either its writer or its readers about consolidated metadata.
        return write_whole(path, lambda to: dataset.to_zarr(to, zarr_format=2))
    write_whole(path, dataset.to_netcdf)


def write_whole(path: Path, write: Callable[[Path], object]) -> None:
    """Has `write` make a file or folder aside, syncs it, and only then gives it its name. A link is
    written through, not replaced."""
    try:
        target = path.resolve()
        stage = Path(tempfile.mkdtemp(prefix=f".{path.name}.", dir=target.parent))
        try:
            staged = stage / path.name
            write(staged)
            if target.exists():
                _keep_access(target.stat(), staged)
            for part in [*staged.rglob("*"), staged]:
                _sync(part)
            _replace(staged, target, aside=stage / "replaced")
            _sync(target.parent)
        finally:
            shutil.rmtree(stage)
    except (OSError, RuntimeError) as error:  # netCDF4 reports a full disk as a RuntimeError
        cause = getattr(error, "strerror", None) or error
        raise InputError(f"{path} cannot be written: {cause}") from error


def spare(source: str | None, out: str | os.PathLike[str]) -> None:
    """Refuses to write `out` in place of a file that it is made from, or inside or around it."""
    if source is not None:
        read, written = Path(source).resolve(), Path(out).resolve()
        if read.exists() and (read.is_relative_to(written) or written.is_relative_to(read)):
            raise InputError(f"cannot write {out}: it would overwrite {source}")


def _keep_access(old: os.stat_result, new: Path) -> None:
    """The new file is open to those who could use the old one, and to no other group."""
    with suppress(OSError):
        os.chown(new, -1, old.st_gid)
    has_group = new.stat().st_gid == old.st_gid
    new.chmod(old.st_mode & (0o777 if has_group else 0o707))


def _replace(staged: Path, path: Path, aside: Path) -> None:
    """A folder cannot be renamed over another, so an older Zarr store steps aside first."""
    if staged.is_dir() and any((path / name).exists() for name in ("zarr.json", ".zgroup")):
        path.rename(aside)
        try:
            staged.rename(path)
        except BaseException:
            aside.rename(path)
            raise
    else:
        staged.replace(path)


def _sync(path: Path) -> None:
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)
