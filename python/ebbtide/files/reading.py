"""Opening users' files, and finding the arrays in them."""

import os
from collections.abc import Container, Iterable, Mapping
from contextlib import suppress
from pathlib import Path
from typing import Any, Literal, cast

import numpy as np

from ebbtide.errors import InputError
from ebbtide.files.clocks import clock_of, timed_as
from ebbtide.files.grids import same_cells, within_a_cell
from ebbtide.files.netcdf import netcdf_store
from ebbtide.files.roles import is_geographic, may_be_degrees, wraps
from ebbtide.files.units import differ_in_scale
from ebbtide.files.values import AS_NUMBERS, UNCLEAR_FILL, is_a_mark
from ebbtide.files.versions import ZIP, begins_with

FORMATS = {".npz": "npz", ".nc": "netcdf4", ".nc4": "netcdf4", ".zarr": "zarr"}
# Values are decoded when they are read, in the same way as those of a dataset in memory.
AS_STORED: Any = {"mask_and_scale": False, **AS_NUMBERS}
#: In a dataset's encoding: it is from a Zarr store, which keeps no order of its arrays.
UNORDERED = "unordered"
#: In a store's attributes: the order that its arrays had in the inputs that it was made from.
ORDER = "order_of_inputs"
Turns = dict[str, tuple[str, ...]]
#: What to do with values outside a valid range: in all arrays, or in some by name.
ValidRange = Literal["apply", "ignore"] | Mapping[str, str] | None


class File(os.PathLike[str]):
    """A path, with the user's word on its valid ranges. The name "" stands for all other arrays."""

    def __init__(self, path: str | os.PathLike[str], valid_range: ValidRange) -> None:
        self._path = os.fspath(path)
        self.valid_range = valid_range if isinstance(valid_range, Mapping) else {"": valid_range}
        for word in self.valid_range.values():
            if word not in ("apply", "ignore", None):
                raise InputError(f'`valid_range` is {word!r}, but must be "apply" or "ignore"')

    def __fspath__(self) -> str:
        return self._path

    __str__ = __fspath__


def format_of(path: Path) -> str:
    """For a file that is to be written. One that is read is known by its contents."""
    if path.suffix.lower() not in FORMATS:
        raise InputError(f"{path}: the name must end in one of {', '.join(FORMATS)}")
    return FORMATS[path.suffix.lower()]


def open_arrays(path: Path) -> Mapping[Any, Any]:
    """A file's arrays, unread."""
    if not path.exists():
        raise InputError(f"{path} does not exist")
    try:
        if begins_with(path, ZIP):
            return cast(Mapping[Any, Any], np.load(path))
        import xarray

        if path.is_dir():
            # xarray would take out a `..` by its letters, which is wrong after a link.
            return cast(Mapping[Any, Any], open_zarr(path.resolve()))
        store = netcdf_store(path)
        _check_groups(store.get_variables(), store.groups)
        return xarray.open_dataset(store, **AS_STORED)
    except Exception as error:
        raise InputError(f"{path} cannot be read: {error}") from error


def _check_groups(arrays: Mapping[str, Any], groups: Iterable[str]) -> None:
    if not arrays and (names := sorted(groups)):
        raise ValueError(
            f"all its arrays are in the groups `{'`, `'.join(names)}`, which are not read: give "
            f"`xarray.open_dataset(path, group={names[0]!r})`, or save that as a file"
        )


def open_zarr(place: Any) -> Any:
    """Zarr gives every array a fill value, which need not mark anything as missing. In Zarr 2,
    xarray keeps a `_FillValue` nowhere else, so there even Zarr's default of 0 may be a mark. Only
    an axis's own coordinate can have no gaps."""
    import xarray
    import zarr

    from ebbtide.files.zarr_headers import Amended, changes

    group = zarr.open_group(place, mode="r", use_consolidated=False)
    arrays = dict(group.arrays())
    needed = {name: changes(arrays[name], number) for number, name in enumerate(sorted(arrays))}
    store: Any = Amended(group.store, needed) if any(needed.values()) else place
    dataset = xarray.open_dataset(store, engine="zarr", consolidated=False, **AS_STORED)
    _check_groups(arrays, group.group_keys())
    for name, array in arrays.items():
        variable, fill = dataset.variables[name], array.metadata.fill_value
        if array.metadata.zarr_format == 2:
            variable.attrs.pop("_FillValue", None)
            variable.attrs |= {k: x for k, x in array.attrs.items() if k == "_FillValue"}
        if variable.dtype.kind not in "fiu" or "_FillValue" in variable.attrs or fill is None:
            continue
        is_older = array.metadata.zarr_format == 2
        if fill != 0 and (is_older or is_a_mark(fill, variable.dtype)):
            variable.attrs["_FillValue"] = fill
        elif "missing_value" in variable.attrs or name in dataset.dims:
            continue
        elif is_older or fill not in (0, 1):
            variable.encoding[UNCLEAR_FILL] = fill
    return _in_order(dataset, arrays)


def _in_order(dataset: Any, stored: Container[str]) -> Any:
    """Zarr lists a store's arrays as its threads find them."""
    noted = {name: at for at, name in enumerate(np.ravel(dataset.attrs.get(ORDER, [])).tolist())}
    names = sorted(filter(stored.__contains__, dataset.variables))
    names.sort(key=lambda name: (noted.get(name, len(noted)), name in dataset.coords))
    dataset = dataset[names + [name for name in dataset.variables if name not in stored]]
    dataset.encoding = dataset.encoding | {UNORDERED: True}
    return dataset


def steadied(source: Mapping[Any, Any]) -> Mapping[Any, Any]:
    """A whole store that xarray has opened has no order of the user's either. If it is
    consolidated, xarray lists it by name, and any other order was chosen."""
    path = getattr(source, "encoding", {}).get("source")
    if isinstance(path, str) and Path(path).is_dir() and hasattr(source, "coords"):
        import zarr

        with suppress(OSError, ValueError):
            group = zarr.open_group(path, mode="r")
            stored = {*group.array_keys()}
            listed = [name for name in source if name in stored]
            is_chosen = group.metadata.consolidated_metadata and listed != sorted(listed)
            if stored <= {*source, *source.coords} and not is_chosen:
                return _in_order(source, stored)
    return source


def is_npz(source: Any) -> bool:
    return isinstance(source, np.lib.npyio.NpzFile)


def variables_of(source: Mapping[Any, Any], turns: Turns | None = None) -> Mapping[str, Any]:
    """All the inputs by name. Coordinates are inputs too."""
    if is_npz(source):
        return source
    # A dataset's `data_vars` have `variables` too, but without their coordinates.
    if not hasattr(source, "coords") and any(hasattr(x, "coords") for x in source.values()):
        return gathered(source, turns)
    return {str(name): x for name, x in getattr(source, "variables", source).items()}


def gathered(arrays: Mapping[Any, Any], turns: Turns | None = None) -> dict[str, Any]:
    """The arrays of a dict each have their own coordinates, which must be the same cells. All are
    given the direction of the first, and `turns` gets the axes that this has turned round."""
    found = {str(name): x for name, x in arrays.items()}
    first: dict[str, tuple[str, Any]] = {}
    clocks: dict[Any, Any] = {}
    places: dict[Any, tuple[str, Any]] = {}
    for name, given in found.items():
        if not hasattr(given, "coords"):
            continue
        x, turned = _on_known_places(name, _on_known_clocks(given, clocks), places)
        for dim in x.indexes:
            other, expected = first.setdefault(dim, (name, x[dim].values))
            units = {clock_of(c)[0] for c in (x[dim], clocks[dim]) if "units" in c.attrs}
            if sum(" since " in each for each in units) > 1:
                raise InputError(
                    f"the inputs `{name}` and `{other}` count `{dim}` in different units: open "
                    "them with their times decoded"
                )
            _check_meanings(name, other, dim, x[dim].attrs, clocks[dim].attrs)
            is_round = wraps(str(dim), x[dim])
            if not same_cells(x[dim].values, expected, wraps=is_round):
                x, turned = x.isel({dim: slice(None, None, -1)}), turned ^ {dim}
            if not same_cells(x[dim].values, expected, wraps=is_round):
                raise InputError(
                    f"the inputs `{name}` and `{other}` differ in their coordinate `{dim}`: put "
                    f"them on one grid, as `{name}.interp_like({other})` does, or rename the axis"
                )
        _check_unplaced(arrays, name, {dim: x.sizes[dim] for dim in turned})
        found[name] = x
        if turns is not None:
            turns[name] = tuple(turned)
    every = [each for x in found.values() for each in getattr(x, "coords", {}).items()]
    # The first counts, but a slice's lone value must not hide the axis that it was cut from.
    coords = {key: c.variable for key, c in sorted(every[::-1], key=lambda each: each[1].ndim > 0)}
    variables = {name: x.variable if hasattr(x, "coords") else x for name, x in found.items()}
    for key, (other, values) in first.items():
        if key in variables and same_cells(np.asarray(variables[key]), values):
            variables[key] = coords[key]
        elif key in variables and values.dtype.kind in "fiuM" and (values[:1] > values[-1:]).any():
            raise InputError(f"the input `{key}` is not the coordinate `{key}` of `{other}`")
    return variables | {key: c for key, c in coords.items() if key not in variables}


def _check_meanings(name: str, other: str, dim: Any, ours: Any, theirs: Any) -> None:
    """The same numbers are other places in another unit, or in the other direction."""
    units, ways = ([str(x.get(key, "")) for x in (ours, theirs)] for key in ("units", "positive"))
    if differ_in_scale(*units) or {x.lower() for x in ways} == {"up", "down"}:
        raise InputError(
            f"the inputs `{name}` and `{other}` measure `{dim}` in different units or directions: "
            "convert one, or rename the axis"
        )


def _on_known_clocks(x: Any, known: dict[Any, Any]) -> Any:
    """With its times in the form that their coordinate had when it was first seen."""
    own = {key: c for key, c in x.coords.variables.items() if c.ndim}
    timed = {key: timed_as(c, known.setdefault(key, c)) for key, c in own.items()}
    changed = {key: c for key, c in timed.items() if c is not own[key]}
    return x.assign_coords(changed) if changed else x


def _check_unplaced(arrays: Mapping[Any, Any], turned: str, sizes: dict[Any, int]) -> None:
    """One with no coordinates could go with the array that was turned round, or with the others."""
    for name, x in arrays.items() if sizes else ():
        placed = {dim for c in getattr(x, "coords", {}).values() for dim in c.dims}
        if hasattr(x, "dims") and sizes.keys() & {*x.dims} - placed:
            lack, remedy = "no coordinates", "give it some"
        elif not hasattr(x, "dims") and {*sizes.values()} & {*np.shape(x)}:
            lack, remedy = "no named axes", "make it a DataArray"
        else:
            continue
        raise InputError(
            f"the input `{name}` has {lack}, so it cannot be matched with `{turned}`, which is "
            f"stored flipped: {remedy}"
        )


def _on_known_places(name: str, x: Any, known: dict[Any, tuple[str, Any]]) -> tuple[Any, set[Any]]:
    """What places an axis's cells need not be its own coordinate. Those that are first seen here
    become `known`. Also gives the axes that had to be turned round."""
    turned: set[Any] = set()
    for key in [key for key in x.coords if key not in x.indexes and x[key].ndim]:
        role = next((role for role in "yx" if is_geographic(role, key, x[key])), None)
        role = role if x[key].dtype.kind in "fiu" else None
        other, theirs = known.setdefault((key, *sorted(x[key].sizes.items())), (name, x[key]))
        if role is None and {*theirs.dims} <= x.indexes.keys() & theirs.indexes.keys():
            continue
        turns = [{}, {theirs.dims[0]: slice(None, None, -1)}][: 2 if theirs.ndim == 1 else 1]
        for turn in turns[: 1 if theirs.dims[0] in turned else 2]:
            ours = x[key].isel(turn).transpose(*theirs.dims)
            if _are_alike(ours, theirs, role):
                x, turned = x.isel(turn), turned | turn.keys()
                break
        else:
            raise InputError(
                f"the inputs `{name}` and `{other}` differ in their coordinate `{key}`: put them "
                "on one grid, or rename the axes"
            )
    return x, turned


def _are_alike(ours: Any, theirs: Any, role: str | None) -> bool:
    """Only the points of a map may be staggered. A list of places has no spacing to go by."""
    if ours.variable.equals(theirs.variable):
        return True
    steps = np.diff(theirs.values) if role and theirs.ndim == 1 else np.zeros(0)
    is_round = role == "x" and may_be_degrees(theirs)
    steps = (steps + 180) % 360 - 180 if is_round else steps
    if role and ((steps > 0).all() or (steps < 0).all()):
        return within_a_cell(ours.values, theirs.values, wraps=is_round)
    return same_cells(ours.values.ravel(), theirs.values.ravel(), wraps=is_round)
