"""Calls a JAX function on traced arrays, by following its jaxpr."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass, replace
from typing import Any, Literal

import numpy as np

from ebbtide import _native
from ebbtide.files.values import is_masked
from ebbtide.tracing.array import Operand, asarray, refuse, type_of
from ebbtide.tracing.control import count_of
from ebbtide.tracing.jax_primitives import KINDS, RULES, in_32_bits, understood
from ebbtide.tracing.positions import note_position

#: The primitives that hold jaxprs, with the methods that follow them.
CONTROL = {name: "_call" for name in ("jit", "pjit", "closed_call", "remat2")}
CONTROL |= {name: f"_{name}" for name in ("scan", "cond", "while")}
#: JAX itself gives their rules, from all their settings.
CUSTOM_CALLS = {"custom_jvp_call", "custom_vjp_call"}
TYPES = {"float64", "int64", "int32", "bool"}


def from_jax(
    function: Callable[..., Any], *, most: int | None = None, slopes: Literal["turns"] | None = None
) -> Callable[..., Any]:
    """Makes a JAX function callable on traced arrays, in double precision. Its arguments and its
    result may be any pytrees. All that is traced, weights too, must be among the arguments.

    `most` applies to its `lax.while_loop`s, and `slopes` to all its loops, as for `eb.while_loop`.
    """
    if slopes not in (None, "turns"):
        raise ValueError(f'`slopes` can only be "turns", not {slopes!r}')
    follower = _Follower(most, means_turns=slopes is not None)

    def call(*arguments: Any, **named: Any) -> Any:
        import jax

        leaves, tree = jax.tree.flatten((arguments, named))
        places = [i for i, x in enumerate(leaves) if isinstance(x, Operand | np.ndarray)]

        def of_arrays(*arrays: Any) -> Any:
            arguments, named = jax.tree.unflatten(tree, _with(leaves, places, arrays))
            return function(*arguments, **named)

        note_position("a JAX function")
        if any(is_masked(leaves[i]) for i in places):
            refuse("a masked array would lose its mask. Use its `.filled(np.nan)`")
        given = [asarray(leaves[i]) if _is_traced(leaves[i]) else leaves[i] for i in places]
        with jax.enable_x64(True):
            jaxpr, form = jax.make_jaxpr(of_arrays, return_shape=True)(*map(_form, given))
            results = map(_traced, follower.run(jaxpr, given))
            return jax.tree.unflatten(jax.tree.structure(form), results)

    return call


def _with(items: Sequence[Any], places: Sequence[int], others: Sequence[Any]) -> list[Any]:
    new = dict(zip(places, others, strict=True))
    return [new.get(i, item) for i, item in enumerate(items)]


def _is_traced(x: Any) -> bool:
    return isinstance(x, Operand)


def _operand(x: Any) -> Any:
    return x if _is_traced(x) else np.asarray(x)


def _traced(x: Any) -> Any:
    return asarray(_operand(x))


def _form(x: Any) -> Any:
    import jax

    return jax.ShapeDtypeStruct(x.shape, type_of(x))


def _is_literal(atom: Any) -> bool:
    return hasattr(atom, "val")


def _needed(jaxpr: Any) -> list[Any]:
    wanted, equations = set(map(id, jaxpr.outvars)), []
    for equation in reversed(jaxpr.eqns):
        if any(hasattr(atom.aval, "inner_aval") for atom in equation.invars):
            refuse("JAX's references to mutable arrays cannot be traced")
        if not wanted.isdisjoint(map(id, equation.outvars)):
            wanted.update(map(id, equation.invars))
            equations.append(equation)
    return equations[::-1]


def _tests(jaxpr: Any) -> bool:
    """Whether it compares reals, or takes their signs, at any depth."""

    def holds(equation: Any) -> bool:
        parts = (y for x in equation.params.values() for y in (x if type(x) is tuple else [x]))
        is_a_test = equation.primitive.name in ("lt", "le", "gt", "ge", "eq", "ne", "sign")
        return (is_a_test and equation.invars[0].aval.dtype.kind == "f") or any(
            _tests(part) for part in parts if hasattr(part, "eqns")
        )

    return any(map(holds, jaxpr.eqns))


def _as_function(equation: Any) -> Callable[..., Any]:
    """JAX's own meaning of one equation, with its custom rules."""

    def function(*arguments: Any) -> Any:
        settings = equation.primitive.get_bind_params(equation.params)
        rules, settings = settings if isinstance(settings, tuple) else ((), settings)
        found = equation.primitive.bind(*rules, *arguments, **settings)
        return found if equation.primitive.multiple_results else [found]

    return function


@dataclass(frozen=True)
class _Follower:
    most: int | None
    means_turns: bool
    #: A rule often calls its own function, which there needs no rule.
    is_in_a_rule: bool = False

    def run(self, closed: Any, arguments: Sequence[Any]) -> list[Any]:
        jaxpr, constants = getattr(closed, "jaxpr", closed), getattr(closed, "consts", ())
        names = [*jaxpr.constvars, *jaxpr.invars]
        values = dict(zip(names, [*constants, *arguments], strict=True))

        def value(atom: Any) -> Any:
            return atom.val if _is_literal(atom) else values[atom]

        for equation in _needed(jaxpr):
            found = self._apply(equation, [*map(value, equation.invars)])
            values.update(zip(equation.outvars, found, strict=True))
        return [*map(value, jaxpr.outvars)]

    def _apply(self, equation: Any, x: list[Any]) -> Sequence[Any]:
        name, settings = equation.primitive.name, equation.params
        if not any(map(_is_traced, x)):
            return _as_function(equation)(*x)
        if name in CUSTOM_CALLS:
            return self._custom(equation, x)
        if name in CONTROL:
            method = getattr(_Follower, CONTROL[name])
            return method(self, x, **understood(name, method, settings))
        if name not in RULES:
            refuse(f"JAX's primitive `{name}` cannot be traced. docs/jax.md lists those that can")
        for dtype in {str(out.aval.dtype) for out in equation.outvars} - TYPES:
            refuse(
                f"this JAX function computes `{name}` in {dtype}, but traced arrays hold float64, "
                "int64 or bool. Give its layers and casts `dtype=jnp.float64`"
            )
        x, settings = [*map(_operand, x)], understood(name, RULES[name], settings)
        for dtype in {atom.aval.dtype for atom in equation.invars}:
            if dtype.kind not in KINDS[name]:
                refuse(f"JAX's primitive `{name}` cannot be traced for {dtype}")
        is_narrow = all(out.aval.dtype == np.int32 for out in equation.outvars)
        found = in_32_bits(name, x, settings) if is_narrow else RULES[name](*x, **settings)
        found = found if equation.primitive.multiple_results else [found]
        for y, out in zip(found, equation.outvars, strict=True):
            if (y.shape, type_of(y).kind) != (out.aval.shape, out.aval.dtype.kind):
                refuse(f"JAX's primitive `{name}` cannot be traced with a result of {out.aval}")
        return found

    def _call(self, x: list[Any], jaxpr: Any = None, call_jaxpr: Any = None) -> Any:
        return self.run(call_jaxpr if jaxpr is None else jaxpr, x)

    def _custom(self, equation: Any, x: list[Any]) -> Sequence[Any]:
        import jax

        body = equation.params["call_jaxpr"]
        traced = [i for i, each in enumerate(x) if _is_traced(each)]
        active = [i for i in traced if type_of(x[i]).kind == "f"]
        reals = [i for i, out in enumerate(equation.outvars) if out.aval.dtype.kind == "f"]
        if self.is_in_a_rule or not active:
            return self.run(body, x)

        def pull_back(arrays: list[Any], cotangents: list[Any]) -> Any:
            arguments = _with(x, traced, arrays)

            def of_active(*varied: Any) -> list[Any]:
                found = _as_function(equation)(*_with(arguments, active, varied))
                return [found[i] for i in reals]

            return jax.vjp(of_active, *(arguments[i] for i in active))[1](cotangents)

        def forward(given: Sequence[Any]) -> list[Any]:
            return [*map(_traced, self.run(body, _with(x, active, given)))]

        def reverse(given: Sequence[Any], _: Any, cotangents: Sequence[Any]) -> list[Any]:
            arrays = [_with(x, active, given)[i] for i in traced]
            forms = [equation.invars[i].aval for i in traced]
            rule = jax.make_jaxpr(pull_back)(forms, [equation.outvars[i].aval for i in reals])
            found = replace(self, is_in_a_rule=True).run(
                rule, arrays + [cotangents[i] for i in reals]
            )
            return [*map(_traced, found)]

        return _native.custom([x[i] for i in active], forward, reverse)

    def _scan(
        self, x: list[Any], jaxpr: Any, length: int, reverse: bool, num_consts: int, num_carry: int
    ) -> Any:
        fixed, carried = num_consts, num_carry
        carry, rows = x[fixed : fixed + carried], dict[int, list[Any]]()
        may_solve = length > 1 and not self.means_turns and not self.is_in_a_rule and _tests(jaxpr)
        for i in range(length)[:: -1 if reverse else 1]:
            given = [*x[:fixed], *carry, *(a[i] for a in x[fixed + carried :])]
            if may_solve and len(rows) == length - 1:
                found = self._as_a_loop(jaxpr, given, range(fixed, fixed + carried))
            else:
                found = self.run(jaxpr, given)
            carry, rows[i] = found[:carried], [*map(_operand, found[carried:])]
        if not length:
            return [*carry, *(np.zeros((0, *a.shape), a.dtype) for a in jaxpr.out_avals[carried:])]
        return [*carry, *map(np.stack, zip(*(rows[i] for i in range(length)), strict=True))]

    def _as_a_loop(self, jaxpr: Any, given: list[Any], carry: range) -> list[Any]:
        """One turn of a scan as a loop of the program's, for the rule on slopes to judge."""
        places = [at for at in carry if _is_traced(given[at])]
        rows = [i for i, a in enumerate(jaxpr.out_avals) if str(a.dtype) in TYPES]
        rows = [i for i in rows if i >= len(carry) or carry[i] not in places]
        results = [at - carry.start for at in places] + rows
        found: list[Any] = []

        def body(state: Any, _: Any) -> list[Any]:
            found[:] = self.run(jaxpr, _with(given, places, state[: len(places)]))
            return [_traced(found[i]) for i in results]

        start = [given[at] for at in places]
        start += [_traced(np.zeros(a.shape, a.dtype)) for a in (jaxpr.out_avals[i] for i in rows)]
        last = _native.while_loop(1, start, lambda state, turn: (turn < 1, state), body, False)
        ends = [y if _is_traced(found[i]) else found[i] for i, y in zip(results, last, strict=True)]
        return _with(found, results, ends)

    def _cond(self, x: list[Any], branches: Any, branches_platforms: Any = None) -> Any:
        """The platform is among the operands, as the index that JAX has worked out."""
        which, *arguments = x
        if not _is_traced(which):
            return self.run(branches[int(which)], arguments)

        def branch(i: int) -> list[Any]:
            return [*map(_traced, self.run(branches[i], arguments))]

        def among(first: int, end: int) -> list[Any]:
            """What a branch checks, and its custom rules, must not run unless it is taken."""
            if end - first == 1:
                return branch(first)
            middle = (first + end) // 2
            return _native.when(
                which < middle, lambda: among(first, middle), lambda: (among(middle, end), [])
            )[0]

        return among(0, len(branches))

    def _while(
        self, x: list[Any], cond_jaxpr: Any, body_jaxpr: Any, cond_nconsts: int, body_nconsts: int
    ) -> Any:
        if self.most is None:
            refuse("this JAX function has a `while_loop`, so give `eb.from_jax` its `most` turns")
        first, second = cond_nconsts, cond_nconsts + body_nconsts

        def go_on(state: Any, _: Any) -> Any:
            more = _traced(self.run(cond_jaxpr, [*x[:first], *state])[0])
            return more.any() if more.ndim else more, state

        def body(state: Any, _: Any) -> list[Any]:
            new = [*map(_traced, self.run(body_jaxpr, [*x[first:second], *state]))]
            if not cond_jaxpr.out_avals[0].shape:
                return new
            # Under `vmap`, each member stops by its own test.
            more = _traced(self.run(cond_jaxpr, [*x[:first], *state])[0])
            return [
                np.where(more[(..., *[None] * (a.ndim - more.ndim))], a, b)
                for a, b in zip(new, state, strict=True)
            ]

        start = [*map(_traced, x[second:])]
        turns = count_of(self.most, "turns")
        return _native.while_loop(turns, start, go_on, body, self.means_turns)
