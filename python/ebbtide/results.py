"""What a job gives back, with the inputs' coordinates."""

import json
import os
import warnings
from functools import cached_property
from types import SimpleNamespace
from typing import TYPE_CHECKING, Any

import numpy as np
from numpy.typing import NDArray

from ebbtide import _native
from ebbtide.errors import InputError
from ebbtide.files import Dataset, Outline, save_result
from ebbtide.files.clocks import same_labels
from ebbtide.files.labels import Label, label_of_output
from ebbtide.files.streams import Stream
from ebbtide.files.units import quotient
from ebbtide.files.unloaded import OnDisk, labelled
from ebbtide.files.writing import without_encoding
from ebbtide.summaries import Summarised

if TYPE_CHECKING:
    import xarray


def warn_if_unchecked(what: str, outcome: Any) -> None:
    """Warns of a comparison that showed less than one with the serial run would."""
    if outcome.falls_short:
        warnings.warn(f"{what} is {outcome.rank_check}", stacklevel=5)


class Result(Summarised):
    """A saved result. Printing it gives a summary."""

    def __init__(self, outcome: Any, inputs: Dataset | Outline, unloaded: Any = None) -> None:
        self._outcome = outcome
        #: The inputs that were not given, and without which its arrays would come out mirrored.
        self._lacks: list[str] = []
        self._gradient_on_disk, self._outputs_on_disk = (
            {name: OnDisk(*place) for name, place in places.items()}
            for places in json.loads(unloaded or outcome.unloaded())
        )
        self._inputs = inputs.outline() if isinstance(inputs, Dataset) else inputs
        #: NaN for a product, whose job does not compute it.
        self.misfit: float = np.nan if outcome.models_misfit is None else outcome.models_misfit
        #: BLAKE3 of the misfit and the gradients.
        self.checksum: str = outcome.checksum
        #: The number of points at which a derivative was a convention.
        self.kinks: int = outcome.kinks
        self.stats = SimpleNamespace(**json.loads(outcome.stats))
        #: The model, inputs and version that made it.
        self.provenance: dict[str, Any] = json.loads(outcome.provenance(inputs.path))
        #: Whether it is proved to be the answer of one rank, or was compared, or neither.
        self.rank_check: str = self.provenance["rank_check"]
        warn_if_unchecked("this result", outcome)
        for warning in outcome.warnings():
            warnings.warn(warning, stacklevel=4)

    def __repr__(self) -> str:
        return str(self._outcome)

    @cached_property
    def gradient(self) -> "dict[str, xarray.DataArray]":
        """The misfit's derivative for each input of `wrt`, with that input's axes."""
        labels, notes = self._labels(), self._outcome.notes
        arrays = dict(self._outcome.gradient()) | self._gradient_on_disk
        found = {k: as_gradient(k, arrays[k], labels.get(k), notes) for k in sorted(arrays)}
        for product in found.values() if self._outcome.models_misfit is None else ():
            product.attrs.clear()  # It has neither the gradient's meaning nor its units.
        return found

    @cached_property
    def outputs(self) -> "dict[str, xarray.DataArray]":
        """What the model recorded. A record in a time loop has a leading axis for its rows."""
        arrays = dict(self._outcome.outputs()) | self._outputs_on_disk
        return {name: self._as_output(name, arrays[name]) for name in sorted(arrays)}

    def to_dataset(self) -> "xarray.Dataset":
        """`misfit`, each output under its name, and each gradient as `gradient_NAME`, with the
        provenance as attributes."""
        outcome, arrays = self._outcome, {}
        if outcome.models_misfit is not None or outcome.misfit_tangent is not None:
            arrays["misfit"] = self._as_output("misfit", np.array(outcome.misfit))
        arrays |= self.outputs
        arrays |= {f"gradient_{name}": x for name, x in self.gradient.items()}
        return as_dataset(arrays, self.provenance)

    def save(self, path: str | os.PathLike[str]) -> None:
        """Writes an `.npz`, NetCDF or Zarr file whole. On failure, nothing is left or lost."""
        save_result(self.to_dataset(), path, self._inputs.sources, self._outcome.notes)

    def _labels(self) -> dict[str, Label]:
        for name in self._lacks:
            raise InputError(
                f"the model saw `{name}` flipped or transposed, and only the job's inputs can turn "
                "its result back: give `eb.Job` the `inputs`, or `model_layout=True` to take the "
                "arrays as they are"
            )
        return self._inputs.labels

    def _as_output(self, name: str, values: NDArray[Any] | OnDisk) -> "xarray.DataArray":
        notes = self._outcome.notes
        label = label_of_output(self._labels(), self._outcome.inputs, notes, name, values.shape)
        array = labelled(values, label)
        units = notes.get(f"units of {name}")
        return array.rename(name).assign_attrs({"units": units} if units else {})


def fetched(
    outcome: Any, inputs: Dataset, unloaded: Any = None, *, model_layout: bool = False
) -> Result:
    """A result with the labels of inputs that were read apart from its job, if they are its own."""
    shared = [name for name in outcome.inputs if name in inputs.names]
    others = [name for name in shared if not _was_given(outcome, name, inputs)]
    if others or (inputs.names and outcome.inputs and not shared):
        fault = f"`{others[0]}` differs" if others else f"`{outcome.inputs[0]}` is absent"
        raise InputError(
            f"{inputs.path or 'the dataset'} does not hold this job's inputs: {fault}. The result "
            "is still on the cluster: fetch it with the job's own inputs"
        )
    result = Result(outcome, inputs, unloaded)
    if not model_layout:
        result._lacks = [name for name in outcome.rearranged if name not in inputs.names]
    return result


def _was_given(outcome: Any, name: str, inputs: Dataset) -> bool:
    if isinstance(stream := inputs.kind(name), Stream):
        given = outcome.notes.get(f"start of {name}") or outcome.checksum_of(name)
        return bool(stream.native().checksum(name) == given)
    return bool(outcome.was_given(name, inputs.flat(name)))


def as_gradient(
    name: str, values: NDArray[Any] | OnDisk, label: Label | None, notes: dict[str, str]
) -> "xarray.DataArray":
    attrs = {"long_name": f"derivative of the misfit with respect to {name}"}
    if label is None:
        return labelled(values, None).rename(name).assign_attrs(attrs)
    if label.model_shape != values.shape:
        raise InputError(
            f"the inputs' `{name}` has shape {label.model_shape}, but its gradient has "
            f"{values.shape}: they are not this job's"
        )
    if label.units:
        above = notes.get("units of misfit", "1")
        attrs["units"] = quotient(above, str(label.units))
    return labelled(values, label).rename(name).assign_attrs(attrs)


def as_dataset(arrays: "dict[str, xarray.DataArray]", attrs: dict[str, Any]) -> "xarray.Dataset":
    """Axes with no name become each array's own."""
    import xarray

    for name, array in arrays.items():
        # An output may have the name of one of the inputs' coordinates or axes.
        array = array.drop_vars(arrays.keys() & array.coords.keys())
        named = [None if dim == f"dim_{i}" else dim for i, dim in enumerate(array.dims)]
        axes = _native.name_axes(name, named, list(arrays))
        arrays[name] = array.rename({a: b for a, b in zip(array.dims, axes, strict=True) if a != b})
    # An axis that has a coordinate keeps its name.
    sizes: dict[Any, int] = {}
    coords: dict[Any, Any] = {}
    for name in sorted(arrays, key=lambda name: -sum(c.ndim for c in arrays[name].coords.values())):
        array = arrays[name]
        others = [dim for dim, size in array.sizes.items() if sizes.setdefault(dim, size) != size]
        arrays[name] = _alike(array.rename({dim: f"{name}_{dim}" for dim in others}), coords)
    return without_encoding(xarray.Dataset(_without_lone_rivals(arrays), attrs=attrs))


def _without_lone_rivals(arrays: dict[str, Any]) -> dict[str, Any]:
    """Slices may each have a date or a depth of their own, and a dataset has only one."""
    taken = {dim for x in arrays.values() for dim in x.dims}
    every = [(key, c.variable) for x in arrays.values() for key, c in x.coords.items()]
    last = dict(every)
    taken |= {key for key, c in every if c.ndim or not same_labels(c, last[key])}
    return {
        name: x.drop_vars([key for key, c in x.coords.items() if key in taken and not c.ndim])
        for name, x in arrays.items()
    }


def _alike(array: "xarray.DataArray", known: dict[Any, Any]) -> "xarray.DataArray":
    """The arrays of a dict may run in different directions, and those of a dataset may not."""
    for key in [key for key, c in array.coords.items() if c.ndim == 1]:
        first = known.setdefault(key, array[key].variable)
        if not first.equals(array[key].variable) and first.equals(array[key].variable[::-1]):
            array = array.isel({first.dims[0]: slice(None, None, -1)})
    return array
