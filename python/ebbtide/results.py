"""What a job gives back, with the inputs' coordinates."""

import json
import os
from functools import cached_property
from pathlib import Path
from types import SimpleNamespace
from typing import TYPE_CHECKING, Any

from numpy.typing import NDArray

from ebbtide import _native
from ebbtide.files import Dataset, format_of, save_arrays

if TYPE_CHECKING:
    import xarray


class Report:
    """A plan or a job's progress. It prints as a summary, and `vars(report)` lists its figures."""

    __slots__ = ("__dict__", "_summary")

    def __init__(self, summary: str, figures: str) -> None:
        self._summary = summary
        vars(self).update(json.loads(figures))

    def __repr__(self) -> str:
        return self._summary

    if TYPE_CHECKING:

        def __getattr__(self, name: str) -> Any: ...


class Result:
    """A saved result. Printing it gives a summary."""

    def __init__(self, outcome: Any, inputs: Dataset) -> None:
        self._outcome = outcome
        self._labels = inputs.labels()
        self.misfit: float = outcome.misfit
        #: BLAKE3 of the misfit and the gradients.
        self.checksum: str = outcome.checksum
        #: The number of points at which a derivative was a convention.
        self.kinks: int = outcome.kinks
        self.stats = SimpleNamespace(**json.loads(outcome.stats))

    def __repr__(self) -> str:
        return str(self._outcome)

    @cached_property
    def gradient(self) -> "dict[str, xarray.DataArray]":
        """The misfit's derivative for each input of `wrt`, with that input's axes."""
        return {name: self._as_gradient(name, x) for name, x in self._outcome.gradient()}

    @cached_property
    def outputs(self) -> "dict[str, xarray.DataArray]":
        """What the model recorded. A record in a time loop has a leading axis for its rows."""
        return {name: self._as_output(name, x) for name, x in self._outcome.outputs()}

    def to_dataset(self) -> "xarray.Dataset":
        """`misfit`, each output under its name, and each gradient as `gradient_NAME`."""
        import xarray

        arrays = self.outputs | {f"gradient_{name}": x for name, x in self.gradient.items()}
        for name, array in arrays.items():
            unnamed = [dim for i, dim in enumerate(array.dims) if dim == f"dim_{i}"]
            arrays[name] = array.rename({dim: f"{name}_{dim}" for dim in unnamed})
        made_by = {"source": f"ebbtide {_native.VERSION}", "checksum": self.checksum}
        # The coordinates' packing belongs to the inputs' file, whose format may be another.
        return xarray.Dataset({"misfit": self.misfit, **arrays}, attrs=made_by).drop_encoding()

    def save(self, path: str | os.PathLike[str]) -> None:
        """Writes an `.npz`, NetCDF or Zarr file whole. On failure, nothing is left or lost."""
        if format_of(Path(path)) == "npz":
            self._outcome.save_npz(path)
        else:
            save_arrays(self.to_dataset(), Path(path))

    def _as_gradient(self, name: str, values: NDArray[Any]) -> "xarray.DataArray":
        import xarray

        label = self._labels.get(name)
        if label is None:
            return xarray.DataArray(values, name=name)
        attrs = {"long_name": f"derivative of the misfit with respect to {name}"}
        if label.units:
            attrs["units"] = f"1/({label.units})"
        return label.restore(values).rename(name).assign_attrs(attrs)

    def _as_output(self, name: str, values: NDArray[Any]) -> "xarray.DataArray":
        """An output takes the axes of the input maps that its last axes match, if they agree."""
        import xarray

        fitting = {
            label.order: label
            for label in reversed(self._labels.values())
            if len(label.shape) > 1 and label.model_shape == values.shape[-len(label.shape) :]
        }
        longest = max(fitting, key=len, default=())
        if not longest or any(dims != longest[-len(dims) :] for dims in fitting):
            return xarray.DataArray(values, name=name)
        leading = tuple(f"dim_{i}" for i in range(values.ndim - len(longest)))
        return fitting[longest].restore(values, leading).rename(name)
