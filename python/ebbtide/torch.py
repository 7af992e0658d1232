"""A model as a function that PyTorch can differentiate once, in either mode."""

from collections.abc import Callable, Mapping
from functools import cache
from typing import Any

import numpy as np

from ebbtide.errors import InputError
from ebbtide.files import Source
from ebbtide.files.arrays import as_numbers
from ebbtide.files.values import UNIX_TIME
from ebbtide.program import Model
from ebbtide.wrapping import Wrapped


class Function(Wrapped):
    """Call it with a dict of new values for some inputs. It gives `"misfit"` and the outputs."""

    def __call__(self, values: Mapping[str, Any]) -> dict[str, Any]:
        import torch

        f, tensors = self._split({k: _stacked(x) for k, x in values.items()}, torch.is_tensor)
        results = _model().apply(f, [*tensors], *tensors.values())
        return dict(zip(self._shapes, results, strict=True))

    def _in_order(self, results: Mapping[str, Any]) -> list[Any]:
        return [results[name] for name in self._shapes]


def _stacked(given: Any) -> Any:
    """A list that has tensors becomes one, or it would lose their derivatives."""
    import torch

    parts = [*map(_stacked, given)] if isinstance(given, list | tuple) else []
    if not (tensors := [*filter(torch.is_tensor, parts)]):
        return given
    plain = (x if torch.is_tensor(x) else as_numbers(x, UNIX_TIME, set()) for x in parts)
    return torch.stack([torch.as_tensor(x, device=tensors[0].device) for x in plain])


@cache
def _model() -> Any:
    import torch

    def forward(f: Function, names: list[str], *tensors: Any) -> Any:
        def run(*arrays: Any) -> Any:
            return f._in_order(f._results_at(dict(zip(names, arrays, strict=True))))

        return _outside().apply(run, *tensors)

    def setup_context(context: Any, given: Any, results: Any) -> None:
        context.f, context.names, *tensors = given
        context.set_materialize_grads(False)
        context.save_for_backward(*tensors)
        context.save_for_forward(*tensors)

    def saved(context: Any) -> dict[str, Any]:
        """Under `checkpoint`, they may be unpacked only once."""
        return dict(zip(context.names, context.saved_tensors, strict=True))

    def product(tensors: Any, multiply: Callable[..., Any], names: Any, vector: Any) -> Any:
        given = {name: x for name, x in zip(names, vector, strict=True) if x is not None}

        def run(*arrays: Any) -> Any:
            each = iter(arrays)
            return multiply(*({name: next(each) for name in of} for of in (tensors, given)))

        return _outside().apply(run, *tensors.values(), *given.values())

    def jvp(context: Any, *tangents: Any) -> Any:
        def multiply(values: Any, direction: Any) -> Any:
            return context.f._in_order(context.f._jvp_at(values, direction))

        return product(saved(context), multiply, context.names, tangents[2:])

    def backward(context: Any, *weights: Any) -> Any:
        f, tensors = context.f, saved(context)
        along = [
            name
            for name, is_due in zip(tensors, context.needs_input_grad[2:], strict=True)
            if is_due
        ]

        def multiply(values: Any, weights: Any) -> Any:
            return f._vjp_at(values, weights, along).values()

        found = dict(zip(along, product(tensors, multiply, f._shapes, weights), strict=True))
        return None, None, *(found[k].to(x) if k in found else None for k, x in tensors.items())

    return _operation(
        torch, forward=forward, setup_context=setup_context, jvp=jvp, backward=backward
    )


@cache
def _outside() -> Any:
    """Calls a function of NumPy arrays. With no such node, a second derivative would lack terms."""
    import torch

    def forward(run: Callable[..., Any], *tensors: Any) -> Any:
        device = tensors[0].device if tensors else None
        widened = (x.double() if x.is_floating_point() else x for x in tensors)
        found = run(*(x.numpy(force=True) for x in widened))
        return tuple(torch.tensor(np.array(x, float), device=device) for x in found)

    def refuse(*_: Any) -> Any:
        raise InputError("PyTorch can differentiate a model only once: use `eb.linearize(...).hvp`")

    return _operation(
        torch, forward=forward, setup_context=lambda *_: None, jvp=refuse, backward=refuse
    )


def _operation(torch: Any, **rules: Any) -> Any:
    """PyTorch is imported only when it is used, so no class here can derive from one of its own."""
    return type(
        "Ebbtide", (torch.autograd.Function,), {k: staticmethod(x) for k, x in rules.items()}
    )


def function(model: Model, inputs: Source, **options: Any) -> Function:
    """The model as a function of tensors, for `backward`, `grad` and `jvp`. It runs once here, to
    find its outputs. Arguments are those of `gradient`."""
    return Function(model, inputs, options)
