"""Inputs that are too large to load. The native client asks for a few records at a time."""

import json
import math
from collections.abc import Callable, Iterator
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from ebbtide import _native

#: A smaller input is loaded whole.
LEAST_ELEMENTS = 2**23
Box = tuple[slice, ...]


class Stream(NamedTuple):
    """Its shape and its boxes are in the model's layout."""

    shape: tuple[int, ...]
    #: A `Precision` and a `Version` of the Rust library's, as JSON has them.
    precision: Any
    version: dict[str, str] | None
    read_box: Callable[[Box], NDArray[Any]]
    #: Once it has a hash, which guards its values. Its file may have been saved again.
    read_box_again: Callable[[Box], NDArray[Any]]

    @property
    def dtype(self) -> np.dtype[Any]:
        """As a model sees it."""
        return np.dtype(float)

    def read(self, start: int, count: int) -> NDArray[Any]:
        """Row-major elements, as singles if that is its precision, and otherwise as doubles."""
        kind = np.float32 if self.precision == "Single" else np.float64
        parts = [
            self.read_box(box).astype(kind, "C", "safe", copy=False).ravel()
            for box in _boxes(self.shape, start, start + count)
        ]
        return parts[0] if len(parts) == 1 else np.concatenate(parts)

    def native(self) -> Any:
        """It keeps the hash of its first reading, for all the jobs that it serves."""
        facts, later = json.dumps([self.precision, self.version]), self.read_box_again
        return _native.Stream(self.shape, facts, self.read, self._replace(read_box=later).read)


def _boxes(shape: tuple[int, ...], start: int, stop: int) -> Iterator[Box]:
    """The fewest that hold just these row-major elements, in order."""
    record = math.prod(shape[1:])
    while start < stop:
        first, within = divmod(start, record)
        if not within and (count := (stop - start) // record):
            yield slice(first, first + count), *(slice(0, n) for n in shape[1:])
            start += count * record
        else:
            rest = _boxes(shape[1:], within, min(record, stop - first * record))
            yield from ((slice(first, first + 1), *box) for box in rest)
            start = (first + 1) * record


def precision_of(stored: Any, decoded: np.dtype[Any]) -> Any:
    """The narrowest that holds every value which an array can be decoded to."""
    if decoded.itemsize <= 4:
        return "Single"
    coding = getattr(stored, "attrs", {})
    fills = np.ravel(coding.get("_FillValue", coding.get("missing_value", [])))
    is_short = (stored.dtype.kind, stored.dtype.itemsize) == ("i", 2) and "_Unsigned" not in coding
    if is_short and fills.size and fills.dtype.kind == "i" and -(2**15) <= fills[0] < 2**15:
        scale, offset = (
            np.float64(np.ravel(coding.get(key, absent))[0])
            for key, absent in (("scale_factor", 1.0), ("add_offset", -0.0))
        )
        if abs(offset) < 2**30 * abs(scale) < np.inf:  # Or rounding would blur the integers.
            bits = {"scale_bits": int(scale.view("u8")), "offset_bits": int(offset.view("u8"))}
            return {"Packed": bits | {"missing": int(fills[0])}}
    return "Double"
