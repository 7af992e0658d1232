"""What a result adds to the fitted fields never takes a name that they have."""

from collections.abc import Mapping
from typing import TYPE_CHECKING

if TYPE_CHECKING:
    import xarray


def unused(name: str, arrays: "Mapping[str, xarray.DataArray]") -> str:
    """The name, with underscores after it if an array, an axis or a coordinate has it."""
    taken = {key for own, x in arrays.items() for key in (own, *x.dims, *x.coords)}
    while name in taken:
        name += "_"
    return name


def beside(
    fields: "Mapping[str, xarray.DataArray]", added: "Mapping[str, xarray.DataArray]"
) -> "dict[str, xarray.DataArray]":
    arrays = dict(fields)
    for name, array in added.items():
        is_free = unused(name, fields) == name
        arrays[name if is_free else unused(name, {**added, **arrays})] = array
    return arrays


def apart(arrays: "Mapping[str, xarray.DataArray]") -> "dict[str, xarray.DataArray]":
    """Events' own fields may be at other times or places. Such an axis becomes the field's own."""
    first: dict[object, xarray.Variable] = {}
    found = {}
    for name, x in arrays.items():
        others = set()
        for key, c in x.coords.variables.items():
            known = first.setdefault(key, c) if c.ndim else c
            if not (known.equals(c) or (known.ndim == 1 and known.equals(c[::-1]))):
                others |= {*c.dims}
        moved = others | {key for key, c in x.coords.items() if others & {*c.dims}}
        found[name] = x.rename({key: f"{name}_{key}" for key in moved}) if moved else x
    return found
