"""An output replaces only an empty file, or an earlier one of its kind that is not being read and
has not been added to."""

import json
import os
import zlib
from collections.abc import Collection, Iterable, Iterator, Mapping
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from typing import Any

import numpy as np

from ebbtide.errors import InputError
from ebbtide.files.locking import in_library
from ebbtide.files.netcdf import look_into
from ebbtide.files.openings import watching
from ebbtide.files.reading import format_of, variables_of
from ebbtide.files.restarts import check_unread
from ebbtide.files.sources import overlap
from ebbtide.files.units import seconds_in, split_origin
from ebbtide.files.versions import flush_writers
from ebbtide.files.writing import save_arrays, write_whole

#: The attribute that lists, as JSON, the arrays and attributes that a file was written with.
CONTENTS = "written_with"
#: The attributes that are added as a file is written.
ENCODINGS = CONTENTS, "coordinates", "_FillValue", "_ARRAY_DIMENSIONS", "calendar", "dtype"
#: Those that one result may have and the next may lack.
DESCRIPTIONS = "provenance", "inputs", "units", "long_name"
#: The files that the command will write, if this process is one of its tasks.
OUTPUTS: list[str] = []


def save_result(
    result: Any,
    out: str | os.PathLike[str],
    sources: Iterable[str],
    notes: Mapping[str, str],
    starts: Iterable[Any] = (),
) -> None:
    """`notes` are those of its programs. `starts` are the values from which a search began."""
    for source in (source for source in sources if overlap(source, out)):
        raise InputError(f"cannot write {out}: it would overwrite {source}, which the job reads")
    if not _is_vacant(Path(out)):
        check_place_of_result(Path(out))
        check_unread(Path(out), result, notes, starts)
    save_output(result, Path(out), "a result", _marks_of_result(Path(out)))


def check_place_of_result(path: Path) -> None:
    check_place(path, "a result", _marks_of_result(path))


def _marks_of_result(path: Path) -> set[str]:
    return {"misfit", "provenance" if format_of(path) == "npz" else "program_checksum"}


def save_output(arrays: Any, path: Path, kind: str, marks: set[str]) -> None:
    variables = variables_of(arrays)
    if format_of(path) == "npz":  # That lists its arrays with their axes.
        check_place(path, kind, marks, [*variables])
    else:
        notes = _notes({"": arrays.attrs} | {name: x.attrs for name, x in variables.items()})
        listed = dict.fromkeys(variables, "") | notes
        check_place(path, kind, marks, listed)
        arrays = arrays.assign_attrs({CONTENTS: json.dumps(listed, sort_keys=True)})
    save_arrays(arrays, path)


def check_place(path: Path, kind: str, marks: set[str], new: Collection[str] | None = None) -> None:
    """`marks` are the arrays and attributes that every output of this `kind` has. An earlier one
    that does not list its contents is held against those of the `new` one."""
    if _is_vacant(path):
        return
    held, listed = _contents(path)
    # The result of a product may have no misfit.
    if not marks - ({"misfit"} if "product" in held else set()) <= held.keys():
        raise _refusal(path, f"a file that is not {kind}")
    if listed is None:
        own = marks | {name for name in held if name.rpartition(":")[2] in DESCRIPTIONS}
        listed = held if new is None else {name: held[name] for name in held.keys() & {*new, *own}}
    for name in sorted(name for name in held if name.rpartition(":")[2] not in ENCODINGS):
        if listed.get(name) not in (held[name], ""):
            how = "changed in" if name in listed else "added to"
            raise _refusal(path, f"`{name}`, which may have been {how} it")


def _is_vacant(path: Path) -> bool:
    return not path.exists() or not (any(path.iterdir()) if path.is_dir() else path.stat().st_size)


def _notes(attributes: Mapping[str, Mapping[Any, Any]]) -> dict[str, str]:
    """The attributes of a file, and as `array:name` those of its arrays, with a checksum of those
    that are text. xarray chooses the units of times as it writes them."""
    return {
        f"{array}:{key}" if array else str(key): _checksum(x)
        for array, attrs in attributes.items()
        for key, x in attrs.items()
        if not (key == "units" and seconds_in(split_origin(str(x))[0]))
    }


def _checksum(note: Any) -> str:
    """Numbers may change their type as they are stored, and a list of one text becomes that."""
    parts = note if isinstance(note, list | tuple) else np.ravel(note)
    text = "".join(x for x in parts if isinstance(x, str))
    return f"{zlib.crc32(text.encode(errors='replace')):08x}" if text else ""


def save_picture(figure: Any, path: Path) -> None:
    check_place_of_picture(path)
    write_whole(path, lambda to: figure.savefig(to, metadata={"Software": "Ebbtide"}))


def check_place_of_picture(path: Path) -> None:
    with suppress(FileNotFoundError, IsADirectoryError), open(path, "rb") as file:
        if (header := file.read(256)) and b"tEXtSoftware\0Ebbtide" not in header:
            raise _refusal(path, "a file that is not one of Ebbtide's pictures")


def _refusal(path: Path, lost: str) -> InputError:
    return InputError(
        f"cannot write {path}: it would overwrite {lost}. Choose another name, or remove the file "
        "first"
    )


@contextmanager
def guarding() -> Iterator[None]:
    """Refuses a model that opens, as a file of its own, what the command is about to replace."""
    with ExitStack() as stack:
        watches = {
            out: stack.enter_context(watching(out)) for out in filter(os.path.exists, OUTPUTS)
        }
        yield
        for out, was_opened in watches.items():
            if was_opened():
                raise InputError(
                    f"cannot write {out}: it would overwrite a file which the job reads, or which "
                    "another program opened while the model was traced. Choose another name, or "
                    "remove the file first"
                )


@in_library
def _contents(path: Path) -> tuple[dict[str, str], dict[str, str] | None]:
    """Its arrays and attributes, with any groups and files beside them, and its own list."""
    kind = format_of(path)
    with suppress(Exception):  # What cannot be read is no output.
        if kind == "npz":
            with np.load(path) as archive:
                held, listed = dict.fromkeys(archive, ""), None
                with suppress(Exception):
                    stated = json.loads(archive["provenance"].item())
                    own = dict.fromkeys(stated.keys() & {"product"} | {"provenance"}, "")
                    held, listed = held | own, dict.fromkeys(stated["axes"], "") | own
                return held, listed
        attrs: dict[str, Any]
        if kind == "zarr":
            import zarr

            group = zarr.open_group(path, mode="r", use_consolidated=False)
            parts = {x for x in os.listdir(path) if not x.startswith(".")} - {"zarr.json"}
            attrs = {"": group.attrs} | {name: x.attrs for name, x in group.arrays()}
        else:
            flush_writers(path)
            parts, attrs = look_into(path, _listed)
        listed = dict(json.loads(attrs[""][CONTENTS])) if CONTENTS in attrs[""] else None
        return dict.fromkeys(parts, "") | _notes(attrs), listed
    return {}, None


def _listed(file: Any) -> tuple[set[str], dict[str, Any]]:
    attrs = {name: x.__dict__ for name, x in {"": file, **file.variables}.items()}
    return {*file.variables, *file.groups}, attrs
