"""The one reader of an array that a user hands over, whichever call takes it."""

from typing import Any

import numpy as np

from ebbtide.files.clocks import Clock
from ebbtide.files.ranges import decoded_in_memory
from ebbtide.files.values import as_array, check_needs_no_decoding, counted, holds_times, is_masked


def as_numbers(given: Any, clock: Clock, sources: set[str]) -> Any:
    """Unpacked, with NaN for all that is missing, and with times as numbers. It is an xarray
    variable if it has named axes or times. `sources` are the files that it may be from."""
    array = as_variable(given)
    if holds_times(array):
        return counted(array, clock)
    if hasattr(array, "dims"):
        return decoded_in_memory(array, sources)
    if is_masked(array) and array.dtype.kind in "fiub":
        return np.where(array.mask, np.nan, np.asarray(array))
    return np.asarray(array)


def as_variable(given: Any) -> Any:
    """An xarray variable if it has named axes or times, and otherwise a NumPy array."""
    if hasattr(given, "dims") and hasattr(given, "encoding"):
        return getattr(given, "variable", given)
    check_needs_no_decoding(given)
    array = as_array(given)
    if not holds_times(array):
        return array
    import xarray

    return xarray.Variable([f"dim_{i}" for i in range(array.ndim)], array)
