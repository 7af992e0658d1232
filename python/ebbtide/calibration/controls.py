"""A user's bounds, scales, priors and smoothing, as the plain vectors that the search takes."""

import hashlib
import json
import math
from collections.abc import Iterator, Mapping
from typing import Any

import numpy as np
from numpy.typing import NDArray

from ebbtide import _native
from ebbtide.calibration.objective import Vector
from ebbtide.calibration.settings import Setting, for_each, spread
from ebbtide.errors import InputError
from ebbtide.files import Dataset


class Controls:
    """The free cells of all the inputs of `wrt`, end to end."""

    def __init__(
        self,
        dataset: Dataset,
        free: Mapping[str, NDArray[np.bool_]],
        wet: Mapping[str, Any] | None = None,
        **settings: Setting,
    ) -> None:
        self._dataset, self._free = dataset, free
        given = {key: for_each(key, setting, list(free)) for key, setting in settings.items()}
        each, self.digest = [], b""
        for name, cells in free.items():
            vectors = self._vectors(name, {key: given[key][name] for key in given})
            vectors["wet"] = np.full(cells.shape, wet[name] if wet else True, bool).ravel()
            for vector in vectors.values():
                self.digest += hashlib.sha256(b"" if vector is None else vector).digest()
            each.append(vectors | {"name": name, "shape": cells.shape})
        self.native = _native.Controls(each)
        #: The settings as text, for a result to say how it was made.
        self.settings = json.dumps(
            {key: each for key, each in given.items() if any(x is not None for x in each.values())},
            default=lambda x: np.asarray(x).tolist() if np.size(x) <= 3 else "an array",
        )

    def describe(self, vector: Vector) -> Iterator[str]:
        """A line for each input."""
        for index, (name, free) in enumerate(self._free.items()):
            start = self._dataset[name][free]
            values, vector = np.split(vector, [start.size])
            if not free.ndim:
                text = f"{name} {values[0]:.8g}, from {start[0]:.8g}"
            else:
                change = math.sqrt(np.mean((values - start) ** 2))
                text = (
                    f"{name} {list(free.shape)}, {values.size} free, "
                    f"{values.min():.4g} to {values.max():.4g}, changed by {change:.3g} rms"
                )
            bound = self.native.count_on_bounds(index, values)
            yield f"{text}, {bound} on a bound" if bound else text

    def _vectors(self, name: str, given: Mapping[str, Any]) -> dict[str, Any]:
        free = self._free[name]

        def cells(keyword: str, value: Any) -> Vector | None:
            return None if value is None else spread(keyword, value, name, self._dataset)[free]

        bounds = (None, None) if given["bounds"] is None else given["bounds"]
        if not isinstance(bounds, tuple | list) or len(bounds) != 2:
            raise InputError(f"the `bounds` of `{name}` must be a pair, (lower, upper)")
        lengths = given["smoothing"]
        try:
            smoothing = np.array(0 if lengths is None else lengths, float).ravel()
        except (TypeError, ValueError) as error:
            raise InputError(
                f"the `smoothing` of `{name}` is {lengths!r}, but must be a length in cells"
            ) from error
        return {
            "free": free.ravel(),
            "start": self._dataset[name][free].astype(float),
            "lower": cells("bounds", bounds[0]),
            "upper": cells("bounds", bounds[1]),
            **{key: cells(key, given[key]) for key in ("scale", "prior_mean", "prior_sigma")},
            "smoothing": smoothing,
        }
