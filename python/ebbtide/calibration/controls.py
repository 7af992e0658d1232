"""From the optimiser's variables to an input's values: scaling, smoothing, bounds and the prior.

Nothing here uses BLAS or an elementary function, whose last bits depend on the processor.
"""

import hashlib
import json
import math
from collections.abc import Mapping
from typing import Any

import numpy as np
from numpy.typing import NDArray

from ebbtide.calibration.settings import Setting, for_each, spread
from ebbtide.calibration.smoothing import Smoother, Vector
from ebbtide.errors import InputError
from ebbtide.files import Dataset

# As a part of the scale: a value that is no further past a bound is on it, but for rounding.
ROUNDING = 1e-9


class Control:
    """The free cells of one input. Variables `z` stand for a raw field, `first + scale * gain * z`,
    on which the optimiser's own bounds and the prior act. Within the bounds, the model sees

        mean + sigma * smooth((raw - mean) / sigma).

    With no prior, the start and the scale stand for its mean and its sigma.
    """

    def __init__(
        self,
        name: str,
        dataset: Dataset,
        free: NDArray[np.bool_],
        wet: Any,
        given: Mapping[str, Any],
    ) -> None:
        self.name, self._dataset, self._free = name, dataset, free
        self.start = dataset[name][free].astype(float)
        if not self.start.size:
            raise InputError(f"`{name}` has no cell that is both finite and inside the mask")
        self.lower, self.upper = self._bounds(given["bounds"])
        self.sigma = self._positive("prior_sigma", given["prior_sigma"])
        if given["prior_mean"] is not None and self.sigma is None:
            raise InputError(f"`{name}` has a `prior_mean`, so it needs a `prior_sigma`")
        self.mean = self._cells("prior_mean", given["prior_mean"], self.start)
        self._require(np.isfinite(self.mean), "`prior_mean` must be finite", self.mean)
        scale = self._positive("scale", given["scale"])
        self.scale = self._default_scale() if scale is None else scale
        self.lengths = self._lengths(given["smoothing"])
        self.smooth = Smoother(free, self.lengths, wet)
        # Smoothing averages variables away. With this gain, those of size 1 still make a change of
        # size `scale`, and a cell's prior still has the standard deviation `sigma`.
        self.gain = np.sqrt(self.smooth.footprint)
        self.unit = self.scale * self.gain
        #: The raw field, and what the model sees, where `z` is zero.
        self.first = self._origin = self.start
        self._in_sigmas: Vector | float = 1.0
        if self.sigma is not None and not self.smooth.is_identity:
            if np.ptp(ratio := self.scale / self.sigma):
                self._in_sigmas = ratio
            if np.ptp(self.sigma) and (self.start != self.mean).any():
                # A departure of many small sigmas would be smoothed into one of many large ones.
                self.first = np.clip(self.mean, self.lower, self.upper)
            departure = (self.first - self.mean) / self.sigma
            self._origin = self.mean + self.sigma * self.smooth(departure)

    def change(self, z: Vector) -> Vector:
        """In units of the scale."""
        return self.smooth(self.gain * z * self._in_sigmas) / self._in_sigmas

    def values(self, z: Vector) -> tuple[Vector, NDArray[np.bool_]]:
        """What the model sees, and where that follows `z`."""
        unbounded = self._origin + self.scale * self.change(z)
        values = np.clip(unbounded, self.lower, self.upper)
        return values, self.smooth.is_identity | (abs(unbounded - values) <= ROUNDING * self.scale)

    def cost(self, z: Vector, gradient: Vector) -> tuple[float, Vector]:
        """The prior's term, and the gradient for `z` of that and the misfit together."""
        gradient = self.smooth.transposed(self.scale * gradient / self._in_sigmas)
        gradient = self.gain * gradient * self._in_sigmas
        if self.sigma is None:
            return 0.0, gradient
        spread = self.sigma * self.gain
        departure = (self.first - self.mean + self.unit * z) / spread
        return 0.5 * float(np.sum(departure * departure)), gradient + departure * self.unit / spread

    def describe(self, values: Vector) -> str:
        if not self._free.ndim:
            text = f"{self.name} {values[0]:.8g}, from {self.start[0]:.8g}"
        else:
            change = math.sqrt(np.mean((values - self.start) ** 2))
            text = (
                f"{self.name} {list(self._free.shape)}, {values.size} free, "
                f"{values.min():.4g} to {values.max():.4g}, changed by {change:.3g} rms"
            )
        gap = np.minimum(values - self.lower, self.upper - values)
        bound = np.count_nonzero(gap <= ROUNDING * self.scale)
        return f"{text}, {bound} on a bound" if bound else text

    def digest(self) -> bytes:
        sigma = () if self.sigma is None else self.sigma
        parts = self._free, self.lower, self.upper, self.scale, self.mean, sigma, self.lengths
        return b"".join(hashlib.sha256(np.asarray(part).tobytes()).digest() for part in parts)

    def _bounds(self, bounds: Any) -> tuple[Vector, Vector]:
        if bounds is None:
            bounds = None, None
        if not isinstance(bounds, tuple | list) or len(bounds) != 2:
            raise InputError(f"the `bounds` of `{self.name}` must be a pair, (lower, upper)")
        lower = self._cells("bounds", bounds[0], -np.inf)
        upper = self._cells("bounds", bounds[1], np.inf)
        self._require(lower <= upper, "the `bounds` must be (lower, upper)", lower, upper)
        # In a file of single precision, a start on a bound may have been rounded past it.
        nearest = np.clip(self.start, lower, upper)
        with np.errstate(over="ignore"):
            is_on = (nearest.astype("f4") == self.start) | (self.start.astype("f4") == nearest)
        self.start = np.where(is_on, nearest, self.start)
        inside = (lower <= self.start) & (self.start <= upper)
        self._require(inside, "the start must lie within the `bounds`", self.start)
        return lower, upper

    def _default_scale(self) -> Vector:
        if self.sigma is not None:
            return self.sigma
        size, span = math.sqrt(np.mean(self.start * self.start)), self.upper - self.lower
        typical = np.minimum(size or np.inf, span)
        return np.where((typical > 0) & (typical < np.inf), typical / 10, 1.0)

    def _lengths(self, smoothing: Any) -> list[float]:
        axes = self._free.ndim
        try:
            lengths = np.atleast_1d(np.asarray(0 if smoothing is None else smoothing, float))
        except (TypeError, ValueError):
            lengths = np.array([np.nan])
        if lengths.shape not in ((1,), (axes,)) or not np.all((lengths >= 0) & (lengths <= 1e6)):
            raise InputError(
                f"the `smoothing` of `{self.name}` is {smoothing!r}, but must be a length of 0 to "
                f"a million cells, or one for each of its {axes} axes"
            )
        return np.broadcast_to(lengths, axes).tolist()

    def _cells(self, keyword: str, value: Any, default: Any = None) -> Vector:
        if value is None:
            return np.broadcast_to(default, self.start.shape)
        return spread(keyword, value, self.name, self._dataset)[self._free]

    def _positive(self, keyword: str, value: Any) -> Vector | None:
        if value is None:
            return None
        cells = self._cells(keyword, value)
        self._require((cells > 0) & (cells < np.inf), f"`{keyword}` must be positive", cells)
        return cells

    def _require(self, holds: NDArray[np.bool_], rule: str, *found: Vector) -> None:
        if not holds.all():
            first = int(np.argmin(holds))
            cell = np.argwhere(self._free)[first].tolist()
            values = " and ".join(str(each[first]) for each in found)
            raise InputError(f"{rule}, but `{self.name}{cell or ''}` has {values}")


class Controls:
    """All the inputs of `wrt`, end to end."""

    def __init__(
        self,
        dataset: Dataset,
        free: Mapping[str, NDArray[np.bool_]],
        wet: Mapping[str, Any] | None = None,
        **settings: Setting,
    ) -> None:
        given = {key: for_each(key, setting, list(free)) for key, setting in settings.items()}
        self.each = [
            Control(
                name,
                dataset,
                cells,
                wet[name] if wet else True,
                {key: given[key][name] for key in given},
            )
            for name, cells in free.items()
        ]
        #: The settings as text, for a result to say how it was made.
        self.settings = json.dumps(
            {key: each for key, each in given.items() if any(x is not None for x in each.values())},
            default=lambda x: np.asarray(x).tolist() if np.size(x) <= 3 else "an array",
        )
        self.lower = np.concatenate([(c.lower - c.first) / c.unit for c in self.each])
        self.upper = np.concatenate([(c.upper - c.first) / c.unit for c in self.each])

    def values(self, z: Vector) -> tuple[Vector, NDArray[np.bool_]]:
        values, follows = zip(*map(Control.values, self.each, self.split(z)), strict=True)
        return np.concatenate(values), np.concatenate(follows)

    def cost(self, z: Vector, gradient: Vector) -> tuple[float, Vector]:
        parts = map(Control.cost, self.each, self.split(z), self.split(gradient))
        priors, gradients = zip(*parts, strict=True)
        return math.fsum(priors), np.concatenate(gradients)

    def reach(self, z: Vector) -> float:
        """The greatest change that `z` makes in any cell, in units of the scale."""
        return max(float(abs(x).max()) for x in map(Control.change, self.each, self.split(z)))

    def split(self, vector: Vector) -> list[Vector]:
        return np.split(vector, np.cumsum([c.start.size for c in self.each[:-1]], dtype=int))
