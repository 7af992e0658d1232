"""Whether a job has started from an earlier result, though nothing names that result's file."""

import json
from collections.abc import Iterable, Iterator, Mapping
from contextlib import suppress
from operator import attrgetter
from pathlib import Path
from typing import Any

import numpy as np

from ebbtide import _native
from ebbtide.errors import InputError
from ebbtide.files.dataset import Dataset
from ebbtide.files.netcdf import look_into
from ebbtide.files.ranges import parts_of
from ebbtide.files.versions import ZIP, begins_with

#: Before a result's name, the note of a program whose model has read that result. It holds wherever
#: the program and the file are moved. `earlier.rs` reads it too.
READ = "read the result "


def notes_of_reading(files: Iterable[str]) -> set[str]:
    """Those for a model that has opened these files, or parts of these stores."""
    stores = {x for file in files for x in Path(file).parents if x.suffix.lower() == ".zarr"}
    alone = {Path(x) for x in files if stores.isdisjoint(Path(x).parents)}
    return {_note(_provenance(path)) for path in stores | alone} - {READ}


def check_unread(path: Path, new: Any, notes: Mapping[str, str], starts: Iterable[Any]) -> None:
    """`new` is to replace the result at `path`. `notes` are those of its programs, and `starts` are
    inputs that its provenance lacks."""
    earlier, made_by = Dataset(path), _provenance(path)
    if _note(made_by) in notes:
        raise InputError(f"cannot write {path}: it would overwrite a file which the job reads")
    given = _checksums(new.attrs) | {checksum([x]) for x in starts}
    given |= {x for note, x in notes.items() if note.startswith("start of ")}
    # What the earlier job was given came from elsewhere. A fit's own fields are among its inputs.
    fitted = [
        earlier.variables[x].size > 1 for x in earlier.names if x.startswith("history_misfit")
    ]
    if not (given := given if any(fitted) else given - _checksums(made_by)):
        return
    # A model is no more started from its own gradient than from its misfit, but may equal either.
    is_same_model = made_by.get("model") == new.attrs.get("model")
    figures = ("history_", "gradient_") if is_same_model else ("history_",)
    for name in (x for x in earlier.names if x not in getattr(earlier.source, "coords", ())):
        old = earlier.variables[name]
        if (
            name == "misfit"
            or name.startswith(figures)
            or old.dtype.kind not in "fiub"
            or given.isdisjoint(_forms(earlier, name))
        ):
            continue
        if name not in new.variables or _whole(new.variables[name]) != _whole(old):
            raise InputError(
                f"cannot write {path}: it would overwrite `{name}`, which the job reads as one of "
                "its inputs. Choose another name, or remove the file first"
            )


def checksum(parts: Iterable[Any]) -> str:
    found = _native.Checksum()
    for part in parts:
        found.add(np.asarray(part, "<f8").tobytes())
    return str(found)


def _forms(earlier: Dataset, name: str) -> Iterator[str]:
    """The checksums of an array and of each record, as stored and as a model would see it."""
    layouts = [array := _as_variable(earlier.variables[name])]
    with suppress(InputError):
        if (label := earlier.label(name)) and label.is_rearranged:
            flips = {dim: slice(None, None, -1) for dim in label.flipped}
            layouts.append(array.isel(flips).transpose(*label.order))
    if not hasattr(earlier.variables[name], "dims"):  # An .npz does not say how a model saw it.
        for dim in array.dims[-2:]:
            layouts += [x.isel({dim: slice(None, None, -1)}) for x in layouts]
        layouts += [x.transpose(..., *x.dims[:-3:-1]) for x in layouts if x.ndim > 1]
    if array.ndim == 1:  # Any other number of a series could match by chance.
        yield checksum([array[-1:]])
    for x in layouts:
        yield _whole(x)
        for part in parts_of(x) if x.ndim > 1 else ():
            yield from (checksum([record]) for record in np.asarray(part))


def _whole(array: Any) -> str:
    return checksum(parts_of(_as_variable(array)))


def _as_variable(array: Any) -> Any:
    import xarray

    return array if hasattr(array, "dims") else xarray.DataArray(array).variable


def _provenance(path: Path) -> Mapping[str, Any]:
    """It opens no more of the file than that, and syncs no writer."""
    with suppress(Exception):  # What cannot be read is no result.
        if path.is_dir():
            import zarr

            return dict(zarr.open_group(path, mode="r", use_consolidated=False).attrs)
        if not begins_with(path, ZIP):
            return dict(look_into(path, attrgetter("__dict__")))
        with np.load(path) as archive:
            return dict(json.loads(archive["provenance"].item()))
    return {}


def _note(provenance: Mapping[str, Any]) -> str:
    return f"{READ}{provenance.get('job', provenance.get('checksum', ''))}"


def _checksums(provenance: Mapping[str, Any]) -> set[str]:
    lines = str(provenance.get("input_checksums", "")).splitlines()
    return {line.rpartition(" ")[2] for line in lines}
