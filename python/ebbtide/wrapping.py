"""What the wrappers for JAX and PyTorch share: a model as a function of NumPy arrays."""

import copy
from collections.abc import Callable, Iterable, Mapping
from typing import Any, Self

import numpy as np

from ebbtide.errors import InputError
from ebbtide.files import Source
from ebbtide.linearization import linearize
from ebbtide.program import Model

Arrays = Mapping[str, Any]


class Wrapped:
    def __init__(self, model: Model, inputs: Source, options: dict[str, Any]) -> None:
        options.setdefault("progress", False)
        self._linearization = linearize(model, inputs, **options)
        outputs = self._linearization.result.outputs
        self._shapes = {"misfit": ()} | {name: x.shape for name, x in outputs.items()}

    def close(self) -> None:
        """Ends the cluster connection, unless it is the caller's."""
        self._linearization.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def _split(self, values: Arrays, is_tensor: Callable[[Any], bool]) -> tuple[Self, Arrays]:
        """Only tensors need pass through their library, which would drop another array's labels,
        mask and precision. Gives the function at those others, and the tensors."""
        tensors = {name: x for name, x in values.items() if is_tensor(x)}
        if len(tensors) == len(values):
            return self, tensors
        moved, others = copy.copy(self), {k: x for k, x in values.items() if k not in tensors}
        moved._linearization = self._linearization.at(others)
        return moved, tensors

    def _require_in_wrt(self, names: Iterable[str]) -> None:
        for name in {*names} - {*self._linearization.wrt}:
            raise InputError(f"a derivative is wanted for `{name}`, which is not in `wrt`")

    def _results_at(self, values: Arrays) -> Arrays:
        result = self._linearization.at(values).result
        return {"misfit": result.misfit} | result.outputs

    def _jvp_at(self, values: Arrays, direction: Arrays) -> Arrays:
        self._require_in_wrt(direction)
        return self._linearization.at(values).jvp(direction or {self._linearization.wrt[0]: 0.0})

    def _vjp_at(self, values: Arrays, weights: Arrays, along: Iterable[str]) -> Arrays:
        self._require_in_wrt(along)
        weights = {name: x for name, x in weights.items() if np.any(x)} or {"misfit": 0.0}
        gradient = self._linearization.at(values).vjp(weights)
        return {name: _summed_to(gradient[name].values, values[name].shape) for name in along}


def _summed_to(array: Any, shape: tuple[int, ...]) -> Any:
    """Undoes a broadcast, as of one number that was given for a field."""
    added = array.ndim - len(shape)
    axes = *range(added), *(added + axis for axis, extent in enumerate(shape) if extent == 1)
    return array.sum(axes).reshape(shape)
