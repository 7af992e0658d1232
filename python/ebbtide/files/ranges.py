"""A valid range belongs to the numbers of a file, and xarray keeps it when they are changed."""

from collections.abc import Generator
from contextlib import closing, suppress
from typing import Any

import numpy as np

from ebbtide.files.values import AS_NUMBERS, FILLS, LIMITS, PACKING, decoded, is_a_mark, valid_ends

CELLS_AT_ONCE = 2**24


def check_range(given: Any, numbers: Any, sources: set[str]) -> None:
    """For a variable in memory: the values that its range has made NaN must be marks, or those that
    a file calls invalid."""
    limits = {key: given.attrs[key] for key in LIMITS if key in given.attrs}
    if not limits or numbers.dtype.kind != "f":
        return
    was_packed = False
    if not (given.attrs.keys() | given.encoding.keys()) & {*PACKING}:
        with closing(_with_limits(sources, limits, is_raw=False)) as stored:
            for x in (x for x in stored if x.encoding.keys() & {"scale_factor", "add_offset"}):
                _check_unpacked(numbers.values, limits, x)
                was_packed = True
    values = given.values
    dropped = np.unique(values[np.isnan(numbers.values) & (values == values)])
    dropped = dropped[[not is_a_mark(x, dropped.dtype) for x in dropped]]
    if "dtype" not in given.encoding and not was_packed and _is_one_mark(dropped, numbers.values):
        return
    is_raw = any(key in given.attrs for key in (*PACKING, *FILLS))
    with closing(_with_limits(sources, limits, is_raw)) as stored:
        is_changed = dropped.size and not any(np.isin(dropped, _invalid(x)).all() for x in stored)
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


def _with_limits(
    sources: set[str], limits: dict[str, Any], is_raw: bool
) -> Generator[Any, None, None]:
    """The variables of some files that have this range."""
    import xarray

    for source in sources:
        with (
            suppress(OSError, ValueError),
            xarray.open_dataset(source, mask_and_scale=not is_raw, **AS_NUMBERS) as file,
        ):
            for x in file.variables.values():
                if all(np.array_equal(x.attrs.get(key, ()), end) for key, end in limits.items()):
                    yield x


def _invalid(stored: Any) -> Any:
    """The numbers in a file's variable that stand for none. A long record is read in parts."""
    rows = max(1, CELLS_AT_ONCE * len(stored) // stored.size) if stored.ndim and stored.size else 0
    parts = (stored[at : at + rows] for at in range(0, len(stored), rows)) if rows else [stored]
    found = [np.empty(0, stored.dtype)]
    with suppress(OSError, ValueError):
        for part in (part.compute() for part in parts):
            found.append(np.unique(part.values[np.isnan(decoded(part).values)]))
    return np.unique(np.concatenate(found))
