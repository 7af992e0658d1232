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
