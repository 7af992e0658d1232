"""A valid range belongs to the numbers of a file, and xarray keeps it when they are changed."""

from collections.abc import Generator, Iterator
from contextlib import closing, nullcontext, suppress
from typing import Any

import numpy as np

from ebbtide.files.values import AS_NUMBERS, FILLS, LIMITS, PACKING, check_not_computed, decoded
from ebbtide.files.versions import is_hdf5, netcdf_store

CELLS_AT_ONCE = 2**24


def decoded_in_memory(given: Any, sources: set[str]) -> Any:
    """Flags are the values that a file's range leaves out. Once an array has been changed, no range
    finds them. So if one of its `sources` has any, the array must be that file's own."""
    limits = {key: given.attrs[key] for key in LIMITS if key in given.attrs}
    if not limits:
        return decoded(given)
    with closing(_with_limits(sources, limits, is_raw=False)) as stored:
        flag = next((flag for x in stored for flag in _flags(x)), None)
    if flag is None:
        return decoded(given, is_as_stored=False)
    is_raw = any(key in given.attrs for key in (*PACKING, *FILLS))
    with closing(_with_limits(sources, limits, is_raw)) as stored:
        # xarray drops the encoding in arithmetic, unless that is done in place.
        if "dtype" in given.encoding and any(_holds_all(x, given.values) for x in stored):
            return decoded(given)
    raise ValueError(
        f"its file has flags outside its valid range, such as {flag:g}, and it has been changed or "
        "joined since, so they may have become values. Open its files with `eb.open`, which makes "
        "them NaN first"
    )


def _with_limits(
    sources: set[str], limits: dict[str, Any], is_raw: bool
) -> Generator[Any, None, None]:
    """The variables of some files that have this range."""
    import xarray

    for source in sorted(sources):
        with (
            suppress(OSError, ValueError),
            closing(netcdf_store(source)) if is_hdf5(source) else nullcontext(source) as store,
            xarray.open_dataset(store, mask_and_scale=not is_raw, **AS_NUMBERS) as file,
        ):
            for x in file.variables.values():
                if all(np.array_equal(x.attrs.get(key, ()), end) for key, end in limits.items()):
                    yield x


def _flags(stored: Any) -> Iterator[float]:
    check_not_computed(stored)
    for part in _parts(stored):
        values = part.values
        yield from values[np.isnan(decoded(part, "apply").values) & (values == values)][:1]


def _holds_all(stored: Any, values: Any) -> bool:
    left = np.unique(values[values == values])
    for part in _parts(stored):
        if not (left := left[~np.isin(left, part.values)]).size:
            break
    return not left.size


def _parts(stored: Any) -> Iterator[Any]:
    """A long record is read a little at a time."""
    rows = max(1, CELLS_AT_ONCE * len(stored) // stored.size) if stored.ndim and stored.size else 0
    parts = (stored[at : at + rows] for at in range(0, len(stored), rows)) if rows else [stored]
    return (part.compute() for part in parts)
