"""A model as a function that JAX can differentiate once, in either mode."""

from collections.abc import Callable, Mapping
from functools import cache, partial
from typing import Any

import numpy as np

from ebbtide.errors import InputError
from ebbtide.files import Source
from ebbtide.program import Model
from ebbtide.wrapping import Wrapped


class Function(Wrapped):
    """Call it with a dict of new values for some inputs. It gives `"misfit"` and the outputs."""

    def __call__(self, values: Mapping[str, Any]) -> dict[str, Any]:
        import jax

        def is_tensor(x: Any) -> bool:
            return any(isinstance(leaf, jax.Array) for leaf in jax.tree.leaves(x))

        f, tensors = self._split(values, is_tensor)
        return f._of_tensors({name: jax.numpy.asarray(x) for name, x in tensors.items()})

    def _of_tensors(self, values: Mapping[str, Any]) -> dict[str, Any]:
        import jax

        results = jax.custom_jvp(self._results)
        results.defjvp(self._with_tangents, symbolic_zeros=True)
        return results(values)

    def _types(self) -> dict[str, Any]:
        """In JAX's order, which is by name."""
        import jax

        dtype = jax.numpy.result_type(float)
        return {name: jax.core.ShapedArray(x, dtype) for name, x in sorted(self._shapes.items())}

    def _results(self, values: Any) -> dict[str, Any]:
        return _outside(self._results_at, self._types(), values)

    def _with_tangents(self, primals: Any, tangents: Any) -> Any:
        import jax

        def varies(x: Any) -> bool:
            is_zero = isinstance(x, jax.custom_derivatives.SymbolicZero)
            return not is_zero and x.dtype != jax.dtypes.float0

        values, direction = primals[0], {name: x for name, x in tangents[0].items() if varies(x)}
        self._require_in_wrt(direction)
        arrays = *values.values(), *direction.values()
        changes = _tangent().bind(*arrays, function=self, given=(*values,), along=(*direction,))
        return self._of_tensors(values), dict(zip(self._types(), changes, strict=True))


def _jvp(*arrays: Any, function: Function, given: Any, along: Any) -> list[Any]:
    values, direction = _by_name(arrays, given, along)
    return [*_outside(function._jvp_at, function._types(), values, direction).values()]


def _vjp(cotangents: Any, *arrays: Any, function: Function, given: Any, along: Any) -> list[Any]:
    from jax.interpreters import ad

    values, direction = _by_name(arrays, given, along)
    named = zip(function._types(), cotangents, strict=True)
    weights = {name: x for name, x in named if not isinstance(x, ad.Zero)}
    types = {name: x.aval for name, x in direction.items() if ad.is_undefined_primal(x)}
    gradient = _outside(partial(function._vjp_at, along=along), types, values, weights)
    return [None] * len(given) + [gradient.get(name) for name in along]


def _by_name(arrays: Any, given: Any, along: Any) -> tuple[dict[str, Any], dict[str, Any]]:
    values, direction = arrays[: len(given)], arrays[len(given) :]
    return dict(zip(given, values, strict=True)), dict(zip(along, direction, strict=True))


@cache
def _tangent() -> Any:
    """The Jacobian's product, as a linear operation that JAX can transpose."""
    import jax
    from jax.extend.core import Primitive
    from jax.interpreters import ad, batching, mlir

    def batched(arrays: Any, axes: Any, **names: Any) -> Any:
        mapped = [i for i, axis in enumerate(axes) if axis is not None]

        def one(rows: Any) -> Any:
            return primitive.bind(*(rows.get(i, x) for i, x in enumerate(arrays)), **names)

        found = jax.lax.map(one, {i: jax.numpy.moveaxis(arrays[i], axes[i], 0) for i in mapped})
        return found, [0] * len(found)

    primitive = Primitive("ebbtide_jvp")
    primitive.multiple_results = True
    primitive.def_impl(_jvp)
    primitive.def_abstract_eval(lambda *_, function, **names: [*function._types().values()])
    mlir.register_lowering(primitive, mlir.lower_fun(_jvp, multiple_results=True))
    ad.primitive_jvps[primitive], ad.primitive_transposes[primitive] = _refuse, _vjp
    batching.primitive_batchers[primitive] = batched
    return primitive


def _outside(run: Callable[..., Any], types: Mapping[str, Any], *given: Any) -> dict[str, Any]:
    """Calls `run` with NumPy arrays: at once if it can, so that errors keep their classes."""
    import jax

    def typed(*given: Any) -> dict[str, Any]:
        found = run(*jax.tree.map(np.asarray, given))
        for name in (name for name, x in types.items() if np.shape(found[name]) != x.shape):
            raise InputError(f"JAX needs `{name}` to keep its shape, {types[name].shape}")
        return {name: np.asarray(found[name], x.dtype) for name, x in types.items()}

    if not any(isinstance(x, jax.core.Tracer) for x in jax.tree.leaves(given)):
        return jax.tree.map(jax.numpy.asarray, typed(*given))
    shapes = {name: jax.ShapeDtypeStruct(x.shape, x.dtype) for name, x in types.items()}
    call = jax.custom_jvp(partial(jax.pure_callback, typed, shapes, vmap_method="sequential"))
    call.defjvp(_refuse)
    return call(*given)


def _refuse(*_: Any, **names: Any) -> Any:
    raise InputError("JAX can differentiate a model only once: use `eb.linearize(...).hvp`")


def function(model: Model, inputs: Source, **options: Any) -> Function:
    """The model as a function of its inputs, for `jit`, `vmap`, `grad` and `jvp`. It runs once
    here, to find the shapes of its outputs. Arguments are those of `gradient`."""
    return Function(model, inputs, options)
