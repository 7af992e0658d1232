"""How the arrays and the attributes of fields and members share one file."""

from collections.abc import Mapping, Sequence
from typing import TYPE_CHECKING, Any

from ebbtide.files.clocks import same_labels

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
            if not (same_labels(known, c) or (known.ndim == 1 and same_labels(known, c[::-1]))):
                others |= {*c.dims}
        moved = others | {key for key, c in x.coords.items() if others & {*c.dims}}
        # The same times may be counted from another date.
        same = {k: first[k] for k, c in x.coords.items() if k not in moved and c.ndim == 1}
        x = x.assign_coords({k: _lying_as(c, x[k].variable) for k, c in same.items()})
        found[name] = x.rename({key: f"{name}_{key}" for key in moved}) if moved else x
    return found


def _lying_as(known: "xarray.Variable", own: "xarray.Variable") -> "xarray.Variable":
    return known if same_labels(known, own) else known[::-1]


def of_all(each: Sequence[Mapping[str, Any]]) -> dict[str, Any]:
    """The provenance of several members, with a line for each wherever they differ."""

    def lines(key: str) -> str:
        texts = ((n, str(x.get(key))) for n, x in enumerate(each))
        return "\n".join(f"{n}: {line}" for n, text in texts for line in text.split("\n"))

    first = {key: x for own in each for key, x in own.items()}
    return {k: x if all(own.get(k) == x for own in each) else lines(k) for k, x in first.items()}
