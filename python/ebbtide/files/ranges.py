"""A valid range belongs to the numbers of a file, and xarray keeps it when they are changed."""

import os
from collections.abc import Generator, Iterator
from contextlib import closing, nullcontext, suppress
from typing import Any

import numpy as np

from ebbtide.files.locking import in_library
from ebbtide.files.netcdf import netcdf_store
from ebbtide.files.values import AS_NUMBERS, FILLS, LIMITS, PACKING, decoded

CELLS_AT_ONCE = 2**22


def decoded_in_memory(given: Any, sources: set[str]) -> Any:
    """Flags are the values that a file's range leaves out. Once an array has been changed, no range
    finds them, and xarray forgets all but one of the files that went into it. So an array that
    bears a range must be shown to be the own of one of its `sources`. An axis has no flags."""
    limits = {key: given.attrs[key] for key in LIMITS if key in given.attrs}
    if not limits or given.dtype.kind not in "fiu":
        return decoded(given)
    if hasattr(given, "level_names"):
        return decoded(given, is_coordinate=True)
    # xarray drops the encoding in arithmetic, unless that is done in place.
    if "dtype" in given.encoding:
        values, is_raw = given.values, any(key in given.attrs for key in (*PACKING, *FILLS))
        with in_library, closing(_with_limits(sources, limits, is_raw)) as stored:
            is_own = any(_holds_all(x, values) for x in stored)
        if is_own:
            return decoded(given.copy(deep=False, data=values))
    raise ValueError(
        "it bears a valid range, but has been changed or joined since it was read, or is from no "
        "known file. If its file has flags outside that range, they may have become values. Open "
        "its files with `eb.open`, which makes them NaN first. If it has none, delete "
        "`valid_range`, `valid_min` and `valid_max` from its attributes"
    )


def _with_limits(
    sources: set[str], limits: dict[str, Any], is_raw: bool
) -> Generator[Any, None, None]:
    """The variables of some files that have this range."""
    import xarray

    for source in sorted(sources):
        with (
            suppress(OSError, ValueError),
            nullcontext(source) if os.path.isdir(source) else closing(netcdf_store(source)) as at,
            xarray.open_dataset(at, mask_and_scale=not is_raw, **AS_NUMBERS) as file,
        ):
            for x in file.variables.values():
                if all(np.array_equal(x.attrs.get(key, ()), end) for key, end in limits.items()):
                    yield x


def _holds_all(stored: Any, values: Any) -> bool:
    left = np.unique(values[values == values])
    for part in parts_of(stored):
        if not (left := left[~np.isin(left, part.values)]).size:
            break
    return not left.size


def parts_of(stored: Any) -> Iterator[Any]:
    """A long record is read a little at a time."""
    rows = max(1, CELLS_AT_ONCE * len(stored) // stored.size) if stored.ndim and stored.size else 0
    parts = (stored[at : at + rows] for at in range(0, len(stored), rows)) if rows else [stored]
    return (part.compute() for part in parts)
