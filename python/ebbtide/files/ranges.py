"""A valid range belongs to the numbers of a file, and xarray keeps it when they are changed."""

from collections.abc import Iterable
from contextlib import suppress
from typing import Any

import numpy as np

from ebbtide.files.values import AS_NUMBERS, FILLS, LIMITS, PACKING, is_a_mark


def check_range(given: Any, decoded: Any, sources: Iterable[str]) -> None:
    """For a variable in memory: the values that its range has made NaN must be marks, or a file's
    own."""
    limits = {key: given.attrs[key] for key in LIMITS if key in given.attrs}
    if not limits or decoded.dtype.kind != "f":
        return
    values = given.values
    dropped = np.unique(values[np.isnan(decoded.values) & (values == values)])
    dropped = dropped[[not is_a_mark(x, dropped.dtype) for x in dropped]]
    if "dtype" not in given.encoding and _is_one_mark(dropped, decoded.values):
        return
    is_raw = any(key in given.attrs for key in (*PACKING, *FILLS))
    if dropped.size and not any(_holds(source, limits, dropped, is_raw) for source in sources):
        raise ValueError(
            f"it has values outside its valid range, such as {dropped[0]}, that its file does not "
            "have. If it was changed, delete `valid_range`, `valid_min` and `valid_max` from its "
            "attributes. If they are missing values, make them NaN"
        )


def _is_one_mark(dropped: Any, values: Any) -> bool:
    """An array that was made by hand has no file, and may have a mark of its own, far from all
    its values."""
    kept = values[~np.isnan(values)]
    if dropped.size != 1 or not kept.size:
        return False
    return bool(0 < np.ptp(kept) < abs(kept - dropped[0]).min())


def _holds(source: str, limits: dict[str, Any], values: Any, is_raw: bool) -> bool:
    import xarray

    with (
        suppress(OSError, ValueError),
        xarray.open_dataset(source, mask_and_scale=not is_raw, **AS_NUMBERS) as file,
    ):
        return any(
            all(np.array_equal(x.attrs.get(key, ()), limit) for key, limit in limits.items())
            and np.isin(values, x.values).all()
            for x in file.variables.values()
        )
    return False
