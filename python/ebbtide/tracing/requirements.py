"""What a model may require of inputs that need not shape its program. These are questions with no
answer to compare: each refuses the inputs that fail it, in a trace and in every later job."""

import numpy as np

from ebbtide.errors import InputError
from ebbtide.files import Dataset
from ebbtide.files.roles import may_be_degrees
from ebbtide.gauges.coordinates import latitudes_and_longitudes, own_coordinates

HIGHEST_LEVEL = 30.0  # metres, which is more than any tide or surge


def require_sea_levels(dataset: Dataset, name: str) -> None:
    highest = np.fmax.reduce(np.abs(dataset[name]), axis=None, initial=0)
    if highest > HIGHEST_LEVEL:
        raise InputError(
            f"a gauge's level is {highest:g} m from zero, which no sea reaches: give the table's "
            "`units`, its `datum`, or the `missing` value that marks its gaps"
        )


def require_north_up(dataset: Dataset, mask: str, *maps: str) -> None:
    """That x runs east and y north. Named axes with their own coordinates arrive that way. Any
    other layout is refused, if the inputs show it."""
    for name in mask, *maps:
        dims = getattr(dataset.label(name), "order", ())
        # These are what results call the axes of a plain array.
        is_plain = all(dim.endswith(f"dim_{i}") for i, dim in enumerate(dims))
        if not (is_plain or dataset.axes.of_map(dims)):
            raise InputError(
                f"`{name}` has the axes {dims}, and nothing says which runs north: name them y "
                "and x"
            )
    for axis, name, are_degrees in unsorted_coordinates(dataset, mask):
        places = np.asarray(dataset[name], float)
        change = np.diff(places, axis=max(axis - 2, -places.ndim))
        # Coordinates that are filled in over land do not change there.
        is_known = np.abs(change) > 0
        change = change[is_known] if is_known.any() else change
        if are_degrees and may_be_degrees(places):
            change = (change + 180) % 360 - 180
        if change.size and not np.nanmedian(change) > 0:
            raise InputError(
                f"`{name}` does not rise along the {'yx'[axis]} axis of `{mask}`, but the model "
                f"takes that axis to run {('north', 'east')[axis]}: flip or transpose the maps and "
                "their coordinates"
            )


def unsorted_coordinates(dataset: Dataset, mask: str) -> list[tuple[int, str, bool]]:
    """Those of a map that it is not sorted by: each one's axis, its name, and whether it is one of
    latitude and longitude."""
    shape = dataset.kind(mask).shape
    if len(shape) != 2:
        return []
    names = [found[0] for found in latitudes_and_longitudes(dataset, mask) if found]
    if not (are_degrees := len(names) == 2):
        names = own_coordinates(dataset, mask)
    return [
        (axis, name, are_degrees)
        for axis, name in enumerate(names)
        if name in dataset.names
        if (own := dataset.kind(name).shape)[-2:] == shape
        or (own == (shape[axis],) and not dataset.label(name))
    ]
