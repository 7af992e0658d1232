"""A user's bounds, scales, priors and smoothing, as the plain vectors that the search takes."""

import hashlib
import json
import re
from collections.abc import Mapping
from typing import Any

import numpy as np
from numpy.typing import NDArray

from ebbtide import _native
from ebbtide.calibration.events import Events, Home
from ebbtide.calibration.objective import Vector
from ebbtide.calibration.settings import Setting, for_each, spread
from ebbtide.errors import InputError
from ebbtide.files import Dataset

CELL = r"`([^`]+)(\[[\d, ]+\])` has"


class Controls:
    """The free cells of all the inputs of `wrt`, end to end."""

    def __init__(
        self,
        dataset: Dataset,
        free: Mapping[str, NDArray[np.bool_]],
        wet: Mapping[str, Any] | None = None,
        homes: Mapping[str, Home] | None = None,
        events: Events | None = None,
        **settings: Setting,
    ) -> None:
        self._homes = homes or {name: Home(dataset, name) for name in free}
        self._free, self._wet, self._events = free, wet, events
        inputs = {name: home.input for name, home in self._homes.items()}
        given = {key: for_each(key, setting, inputs) for key, setting in settings.items()}
        self._given = given
        each = self.each()
        self.digest = b"".join(
            hashlib.sha256(b"" if vector is None else vector).digest()
            for vectors in each
            for key, vector in vectors.items()
            if key not in ("name", "shape", "periodic")
        )
        # A logbook's gradients are bare vectors, so its name must say what lies where in them.
        self.digest += repr([(x["name"], x["shape"], x["periodic"]) for x in each]).encode()
        try:
            self.native = _native.Controls(each)
        except InputError as error:
            raise InputError(re.sub(CELL, self._as_stored, str(error))) from None
        #: The settings as text, for a result to say how it was made.
        self.settings = json.dumps(
            {key: each for key, each in given.items() if any(x is not None for x in each.values())},
            default=_summary,
        )

    def each(self) -> list[dict[str, Any]]:
        """For each input, its settings as the native layer takes them."""
        return [
            self._vectors(name, {key: each[name] for key, each in self._given.items()})
            for name in self._free
        ]

    def bounds(self) -> tuple[Vector, Vector] | None:
        """The lower and the upper, if any are given."""
        if all(x is None for x in self._given.get("bounds", {}).values()):
            return None
        each = self.each()

        def side(key: str, none: float) -> Vector:
            parts = [np.full(x["start"].size, none if x[key] is None else x[key]) for x in each]
            return np.concatenate(parts)

        return side("lower", -np.inf), side("upper", np.inf)

    def _as_stored(self, cell: re.Match[str]) -> str:
        """The search names a cell in the model's layout."""
        label, index = self._homes[cell[1]].label, json.loads(cell[2])
        return f"`{cell[1]}{label.users_cell(index) if label else index}` has"

    def _vectors(self, name: str, given: Mapping[str, Any]) -> dict[str, Any]:
        free, home = self._free[name], self._homes[name]

        def cells(keyword: str, value: Any) -> Vector | None:
            return None if value is None else spread(keyword, value, home.input, home.dataset)[free]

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
        if (label := home.label) and smoothing.size == free.ndim:
            smoothing = smoothing[[label.dims.index(dim) for dim in label.order]]
        events = self._events if smoothing.any() else None
        if events and smoothing[-1] and events.is_on_a_mesh(name):
            raise InputError(
                f"`{name}` lies on a mesh, where `smoothing` would join cells by their numbers and "
                "not by their places: give its last axis a length of 0, and smooth it in the model"
            )
        return {
            "periodic": events.periodic(name) if events else [],
            "free": free.ravel(),
            "start": home.start[free].astype(float),
            "lower": cells("bounds", bounds[0]),
            "upper": cells("bounds", bounds[1]),
            **{key: cells(key, given[key]) for key in ("scale", "prior_mean", "prior_sigma")},
            "smoothing": smoothing,
            "wet": np.full(free.shape, self._wet[name] if self._wet else True, bool).ravel(),
            "name": name,
            "shape": free.shape,
        }


def _summary(setting: Any) -> Any:
    if np.size(setting) > 3:
        return "an array"
    array = np.asarray(setting)
    return (array if array.dtype.kind in "fiub" else array.astype(str)).tolist()
