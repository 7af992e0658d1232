"""Products with a model's Jacobian and Hessian, at one value of its inputs."""

import copy
from collections.abc import Iterable, Mapping
from contextlib import ExitStack
from functools import cached_property
from typing import Any, Unpack

import numpy as np
from numpy.typing import NDArray

from ebbtide import _native
from ebbtide.calibration.settings import check_kinds, check_stand_in, kinds_of, spread
from ebbtide.errors import InputError
from ebbtide.files import Dataset, Source
from ebbtide.files.matching import beside_output
from ebbtide.program import Model, TracedModel, traced
from ebbtide.results import Result
from ebbtide.run import Cluster, Options, Place, Progress, connected, parse, problem, watcher
from ebbtide.summaries import Summarised, labelled_lines


class Product(dict[str, Any]):
    """Arrays by name. `result` is that of the job which made them, with its `stats` and any adjoint
    fields."""

    def __init__(self, arrays: Mapping[str, Any], result: Result) -> None:
        super().__init__(arrays)
        self.result = result


class Linearization(Summarised):
    """Each product takes a dict by name, in which what is left out is zero, and is one job.
    Products that several threads ask for run side by side."""

    def __init__(
        self,
        model: Model,
        inputs: Source,
        ranks: int | None,
        plain_ranks: bool,
        cluster: Cluster | Place | None,
        dir: Place | None,
        progress: Progress,
        options: Options,
    ) -> None:
        self._options, self._dataset = parse(options, inputs), Dataset(inputs)
        self._program = traced(model, self._dataset, ranks, self._options.wrt, plain_ranks)
        self.wrt: list[str] = list(dict.fromkeys(self._options.wrt or self._program.default_wrt))
        #: The kinds of numbers that `at` has put in place of the inputs' own.
        self._kinds: dict[str, str] = {}
        posed = problem(self._program, self._dataset, None, ())
        self._native = _native.Linearization(posed, self._options)
        self._watcher, self._stack = watcher(progress), ExitStack()
        self._cluster = self._stack.enter_context(connected(cluster, dir))

    @cached_property
    def result(self) -> Result:
        """The misfit and the outputs themselves, from a forward run."""
        return Result(self._native.forward(self._cluster._client, self._watcher), self._dataset)

    def at(self, values: Mapping[str, Any]) -> "Linearization":
        """The same model at other values of some inputs, with no new trace. It shares this one's
        connection."""
        _require_mapping(values)
        arrays = flat(self._arranged(values))
        for name, given in values.items():
            check_stand_in(given, name, self._dataset, self._program)
        moved = copy.copy(self)
        moved._kinds = {name: kind for name, kind in self._kinds.items() if name not in values}
        moved._kinds |= kinds_of(values, self._program, self.wrt)
        check_kinds(moved._kinds, self._dataset, self._program, self.wrt)
        vars(moved).pop("result", None)
        moved._native = self._native.at(arrays)
        return moved

    def jvp(self, direction: Mapping[str, Any], *, outputs: Iterable[str] | None = None) -> Product:
        """The tangents of `"misfit"` and of each recorded output, or of those named in `outputs`,
        as the inputs of `wrt` change in this direction."""
        names = [outputs] if isinstance(outputs, str) else None if outputs is None else [*outputs]
        result = self._multiply("jvp", self._direction(direction), names)
        tangent = result._outcome.misfit_tangent
        misfit = {} if tangent is None else {"misfit": tangent}
        return Product(misfit | result.outputs, result)

    def vjp(self, weights: Mapping[str, Any]) -> Product:
        """The gradient of a weighted sum of the outputs and `"misfit"`. A cell in which an output
        is NaN, as on land, has no weight."""
        _require_mapping(weights)
        vector = {}
        for name, given in weights.items():
            vector[name] = arranged_weights(name, given, self._program, self._dataset)
            if not vector[name].ndim and name in self._program._program.outputs:
                whole = np.full(self.result.outputs[name].shape, vector[name])
                vector[name] = arranged_weights(name, whole, self._program, self._dataset)
        return _gradient(self._multiply("vjp", vector))

    def gauss_newton(self, direction: Mapping[str, Any]) -> Product:
        """`J.T @ J @ direction`, where `J` is the Jacobian of all that `add_residuals` is given."""
        return _gradient(self._multiply("gauss_newton", self._direction(direction)))

    def hvp(self, direction: Mapping[str, Any]) -> Product:
        """The misfit's exact Hessian times a direction."""
        return _gradient(self._multiply("hvp", self._direction(direction)))

    def close(self) -> None:
        """Ends the cluster connection, unless it is the caller's."""
        self._stack.close()

    def __enter__(self) -> "Linearization":
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def __repr__(self) -> str:
        wrt = ", ".join(f"{name} {list(self._program.inputs[name])}" for name in self.wrt)
        return labelled_lines({"model": self._program.name, "wrt": wrt})

    def _direction(self, direction: Mapping[str, Any]) -> dict[str, NDArray[Any]]:
        _require_mapping(direction)
        for name in direction.keys() - self.wrt:
            raise InputError(f"`{name}` is not among the inputs of `wrt`: {', '.join(self.wrt)}")
        return self._arranged(direction)

    def _arranged(self, arrays: Mapping[str, Any]) -> dict[str, NDArray[Any]]:
        return {k: arranged_input(k, x, self._program, self._dataset) for k, x in arrays.items()}

    def _multiply(
        self,
        product: str,
        vector: Mapping[str, NDArray[Any]],
        outputs: list[str] | None = None,
    ) -> Result:
        client = self._cluster._client
        outcome = self._native.multiply(client, product, outputs, flat(vector), self._watcher)
        return Result(outcome, self._dataset)


def flat(arrays: Mapping[str, Any]) -> dict[str, Any]:
    """As the native library takes them."""
    return {k: ("float64", np.shape(x), np.asarray(x, float).ravel()) for k, x in arrays.items()}


def arranged_input(name: str, given: Any, program: TracedModel, dataset: Dataset) -> NDArray[Any]:
    """From the layout in which the user has an input, to the model's."""
    if name not in program.inputs:
        raise InputError(f"the model reads no input `{name}`")
    return spread("the array", given, name, dataset)


def arranged_weights(name: str, given: Any, program: TracedModel, dataset: Dataset) -> NDArray[Any]:
    """From the layout in which a result has an output, to the model's."""
    try:
        return beside_output(dataset, program._program, name, given)
    except (InputError, TypeError, ValueError) as error:
        raise InputError(f"the weights do not fit the output `{name}`: {error}") from error


def _require_mapping(vector: Any) -> None:
    if not isinstance(vector, Mapping):
        raise InputError(f"a product takes a dict of arrays by name, not {type(vector).__name__}")


def _gradient(result: Result) -> Product:
    return Product(result.gradient, result)


def linearize(
    model: Model,
    inputs: Source,
    *,
    ranks: int | None = None,
    plain_ranks: bool = False,
    cluster: Cluster | Place | None = None,
    dir: Place | None = None,
    progress: Progress = True,
    **options: Unpack[Options],
) -> Linearization:
    """The model at these inputs, for products with its Jacobian and its Hessian. It is traced here,
    once. Arguments are those of `gradient`."""
    return Linearization(model, inputs, ranks, plain_ranks, cluster, dir, progress, options)
