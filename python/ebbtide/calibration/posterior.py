"""The error bars of a calibration."""

import os
import warnings
from functools import cached_property
from typing import TYPE_CHECKING, Any

import numpy as np

from ebbtide.calibration.names import apart, beside, unused
from ebbtide.calibration.objective import Vector
from ebbtide.errors import InputError
from ebbtide.results import as_dataset
from ebbtide.summaries import LABEL_WIDTH, Summarised

if TYPE_CHECKING:
    import xarray
    from matplotlib.figure import Figure

    from ebbtide.calibration.result import Calibration

#: Bounds that are so many standard deviations off narrow an error bar by under 5%, as a mode
#: that is left out may widen it.
FAR = 2.5


class Posterior(Summarised):
    """A Gaussian round the best inputs, whose `bounds` are far off, or are ignored."""

    def __init__(self, native: Any, best: "Calibration", ignore_bounds: bool) -> None:
        self._native, self._objective, self._best = native, best._objective, best._values
        self._calibration = best
        #: For each mode, how many times more the readings say of it than the prior does.
        self.eigenvalues: Vector = native.eigenvalues()
        #: If not, `std` is wider than it need be.
        self.has_enough_modes: bool = native.has_enough_modes()
        self.provenance = best.provenance | {"modes": self._modes()}
        self._bounds = None if ignore_bounds else best._controls.bounds()
        if self._bounds:
            self._require_room(*self._bounds)
        elif best._controls.bounds():
            self.provenance["bounds"] = "ignored by the error bars"
        if not self.has_enough_modes:
            warnings.warn(f"`modes` is {self._modes()}", stacklevel=3)

    def _require_room(self, lower: Vector, upper: Vector) -> None:
        is_near = np.minimum(self._best - lower, upper - self._best) < FAR * self._std
        for name, cells in self._objective._unpack(is_near, 0.0).items():
            if count := np.count_nonzero(cells):
                raise InputError(
                    f"{count} of the values of `{name}` lie within {FAR} standard deviations of "
                    "their `bounds`, so their error bars are not a Gaussian's. Leave them out with "
                    "`mask`, or give `ignore_bounds=True` for the bars that they would have with "
                    "no bounds, which are wider"
                )

    @cached_property
    def _std(self) -> Vector:
        return np.asarray(self._native.std())

    @cached_property
    def std(self) -> "dict[str, xarray.DataArray]":
        """Each cell's standard deviation: zero if it was not free, and infinite if unbounded."""
        homes, fields = self._objective._homes, self._objective._unpack(self._std, 0.0)
        return {
            name: homes[name].labelled(name, np.where(np.isnan(homes[name].start), np.nan, x))
            for name, x in fields.items()
        }

    def sample(self, n: int, *, seed: Any = None) -> "dict[str, xarray.DataArray]":
        """`n` draws of the fields, along a first axis `sample`. `seed` is as for NumPy."""
        import xarray

        if not isinstance(n, int | np.integer) or n < 1:
            raise InputError(f"`n` is {n!r}, but must be an integer, 1 or more")
        noises = np.random.default_rng(seed).standard_normal((n, self._best.size))
        values = (self._best + self._native.draw(x) for x in noises)
        draws = [
            self._objective._fields(x.clip(*self._bounds) if self._bounds else x) for x in values
        ]
        axis = unused("sample", draws[0])
        return {name: xarray.concat([x[name] for x in draws], axis) for name in draws[0]}

    def to_dataset(self) -> "xarray.Dataset":
        """The calibration's own, with the error bars as `std_NAME`, and `eigenvalues`."""
        import xarray

        bars = {f"std_{name}": x for name, x in self.std.items()}
        arrays = self._calibration._arrays()
        spectrum = {"eigenvalues": xarray.DataArray(self.eigenvalues, dims=unused("mode", arrays))}
        return as_dataset(apart(beside(arrays, bars | spectrum)), self.provenance)

    def save(self, path: str | os.PathLike[str]) -> None:
        """Writes an `.npz`, NetCDF or Zarr file whole. On failure, nothing is left or lost."""
        self._objective._native.save(self.to_dataset(), path)

    def plot(self) -> "Figure":
        """Draws the eigenvalues, and each field's error bars. Of layers, it draws the first."""
        from matplotlib.figure import Figure

        figure = Figure(figsize=(4 * (1 + len(self.std)), 3), layout="constrained")
        first, *others = figure.subplots(1, 1 + len(self.std))
        first.plot(1 + np.arange(self.eigenvalues.size), self.eigenvalues, ".-")
        first.axhline(1, color="grey", linestyle=":")
        first.set(xlabel="mode", ylabel="eigenvalue", yscale="log")
        for axes, (name, field) in zip(others, self.std.items(), strict=True):
            field = field.where(self._objective.free[name])[(0,) * (field.ndim - 2)]
            if field.ndim == 2:
                field.plot.pcolormesh(ax=axes)
            else:
                axes.plot(np.atleast_1d(field), ".")
            axes.set_title(f"Standard deviation of {name}")
        return figure

    def __repr__(self) -> str:
        rows = [("modes", self._modes())]
        for name, field in self.std.items():
            cells = field.values[self._objective.free[name]]
            rows += [
                ("std", f"{name} {cells.min():.3g}" + f" to {cells.max():.3g}" * (cells.size > 1))
            ]
        return "\n".join(f"{label:<{LABEL_WIDTH}}{text}" for label, text in rows)

    def _modes(self) -> str:
        if self.has_enough_modes:
            return f"{self.eigenvalues.size}, which is enough"
        return (
            f"{self.eigenvalues.size}, which is too few: the next eigenvalue is about "
            f"{self._native.first_left_out():.2g}, so the error bars are wider than they need be"
        )
