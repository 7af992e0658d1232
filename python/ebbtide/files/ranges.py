"""A valid range belongs to the numbers of a file, and xarray keeps it when they are changed."""

from collections.abc import Generator, Mapping
from contextlib import closing, nullcontext, suppress
from typing import Any

import numpy as np

from ebbtide.files.flags import find_flag
from ebbtide.files.values import AS_NUMBERS, FILLS, LIMITS, PACKING, decoded, is_a_mark, valid_ends
from ebbtide.files.versions import is_hdf5, netcdf_store

CELLS_AT_ONCE = 2**24


def check_range(given: Any, numbers: Any, coords: Mapping[Any, Any], sources: set[str]) -> None:
    """For a variable in memory: the values that its range has made NaN must be marks, or those that
    a file calls invalid, and none of those may be left."""
    limits = {key: given.attrs[key] for key in LIMITS if key in given.attrs}
    if not limits or numbers.dtype.kind != "f":
        return
    was_packed, is_packed = False, (given.attrs.keys() | given.encoding.keys()) & {*PACKING}
    with closing(_with_limits(sources, limits, is_raw=False)) as stored:
        for x in stored:
            if not is_packed and x.encoding.keys() & {"scale_factor", "add_offset"}:
                _check_unpacked(numbers.values, limits, x.variable)
                was_packed = True
            _check_changed(numbers, coords, x)
    values = given.values
    dropped = np.unique(values[np.isnan(numbers.values) & (values == values)])
    dropped = dropped[[not is_a_mark(x, dropped.dtype) for x in dropped]]
    if "dtype" not in given.encoding and not was_packed and _is_one_mark(dropped, numbers.values):
        return
    is_raw = any(key in given.attrs for key in (*PACKING, *FILLS))
    with closing(_with_limits(sources, limits, is_raw)) as stored:
        invalid = (_invalid(x.variable) for x in stored)
        is_changed = dropped.size and not any(np.isin(dropped, x).all() for x in invalid)
    if is_changed:
        raise ValueError(
            f"it has values outside its valid range, such as {dropped[0]}, that its file does not "
            "have as a gap. If it was changed, delete `valid_range`, `valid_min` and `valid_max` "
            "from its attributes. If they are missing values, make them NaN"
        )


def _is_one_mark(dropped: Any, values: Any) -> bool:
    """An array that was made by hand has no file, and may have a mark of its own, far from all
    its values."""
    kept = values[~np.isnan(values)]
    if dropped.size != 1 or not kept.size:
        return False
    return bool(0 < np.ptp(kept) < abs(kept - dropped[0]).min())


def _check_unpacked(values: Any, limits: dict[str, Any], stored: Any) -> None:
    """`fillna` and `where` drop an array's packing. Its range then lets all its flags through."""
    kind = np.dtype(stored.encoding["dtype"]).newbyteorder("=")
    low, high, _ = valid_ends(limits, kind, stored.encoding)
    is_outside = (values < low) | (values > high)
    # If none is inside, arithmetic has moved them, and the file need not be read.
    if not is_outside.any() or not ((values >= low) & (values <= high)).any():
        return
    outside, invalid = np.unique(values[is_outside]), _invalid(stored)
    # The mean of a flag that is always there is off by its rounding.
    margin = abs(np.asarray(stored.encoding.get("scale_factor", 1)).item()) / 100
    is_flag = np.searchsorted(outside, invalid - margin) < np.searchsorted(
        outside, invalid + margin, side="right"
    )
    if (flags := invalid[is_flag]).size:
        raise ValueError(
            f"it has values that its file calls invalid, such as {flags[0]}, and has lost the "
            "packing that its valid range needs. Make them NaN, or delete `valid_range`, "
            "`valid_min` and `valid_max` from its attributes"
        )


def _check_changed(numbers: Any, coords: Mapping[Any, Any], stored: Any) -> None:
    flag = None
    with suppress(OSError, ValueError), np.errstate(all="ignore"):
        flag = find_flag(numbers, coords, stored)
    if flag is not None:
        raise ValueError(
            f"it has values such as {flag:g} that may come from flags outside its file's valid "
            "range, and it has been changed so that the range no longer removes them. Make them "
            "NaN before you change it. If they are values, delete `valid_range`, `valid_min` and "
            "`valid_max` from its attributes"
        )


def _with_limits(
    sources: set[str], limits: dict[str, Any], is_raw: bool
) -> Generator[Any, None, None]:
    """The arrays of some files that have this range."""
    import xarray

    for source in sources:
        with (
            suppress(OSError, ValueError),
            closing(netcdf_store(source)) if is_hdf5(source) else nullcontext(source) as store,
            xarray.open_dataset(store, mask_and_scale=not is_raw, **AS_NUMBERS) as file,
        ):
            for name, x in file.variables.items():
                if all(np.array_equal(x.attrs.get(key, ()), end) for key, end in limits.items()):
                    yield file[name]


def _invalid(stored: Any) -> Any:
    """The numbers in a file's variable that stand for none. A long record is read in parts."""
    rows = max(1, CELLS_AT_ONCE * len(stored) // stored.size) if stored.ndim and stored.size else 0
    parts = (stored[at : at + rows] for at in range(0, len(stored), rows)) if rows else [stored]
    found = [np.empty(0, stored.dtype)]
    with suppress(OSError, ValueError):
        for part in (part.compute() for part in parts):
            found.append(np.unique(part.values[np.isnan(decoded(part).values)]))
    return np.unique(np.concatenate(found))
