"""JAX's primitives with seeded settings, against JAX. The numbers are coarse, so that many tie.

`EBBTIDE_SEEDS=FIRST..END` runs other seeds.
"""

import os

import numpy as np
import pytest

import ebbtide as eb
from ebbtide.tracing.jax_primitives import KINDS, RULES

jax = pytest.importorskip("jax")
jnp, lax = jax.numpy, jax.lax
SEEDS = range(*map(int, os.environ.get("EBBTIDE_SEEDS", "0..2").split("..")))
SHAPE = 3, 4, 2
MODES = "clip", "fill"


def one_of(rng, *items):
    return items[rng.integers(len(items))]


def some_axes(rng):
    return tuple(rng.permutation(3)[: rng.integers(4)].tolist())


def typed(rng, x, kinds="fib"):
    """`x` as one of these kinds of number."""
    kind = one_of(rng, *kinds)
    if kind == "i":
        return (4 * x).astype(one_of(rng, jnp.int32, jnp.int64))
    return x if kind == "f" else x > 0


def places(rng, x, shape, end):
    """Known or traced, and partly outside."""
    known = rng.integers(-2, end + 2, shape)
    return known + (2 * x[0, 0, 0]).astype(int) if rng.integers(2) else known


def unary(rng, x):
    smooth = "sin cos tan sinh cosh tanh atan asinh exp exp2 expm1 erf erfc logistic is_finite"
    functions = [getattr(lax, name)(x) for name in [*smooth.split(), "floor", "ceil"]]
    functions += [f(x + 3) for f in (lax.log, lax.log1p, lax.sqrt, lax.rsqrt, lax.cbrt, lax.acosh)]
    functions += [f(x / 2) for f in (lax.asin, lax.acos, lax.atanh)]
    functions += [lax.round(2 * x, method) for method in lax.RoundingMethod]
    functions += [f(typed(rng, x, "fi")) for f in (lax.abs, lax.sign, lax.neg, lax.square)]
    return [*functions, lax.integer_pow(x + 2, int(rng.integers(-3, 4))), lax.integer_pow(x, 2)]


def binary(rng, x):
    a, c = typed(rng, x), typed(rng, x, "fi")
    b, d = a[::-1], c[::-1]
    found = [f(a, b) for f in (lax.eq, lax.ne, lax.lt, lax.le, lax.gt, lax.ge, lax.min, lax.max)]
    found += [f(c, d) for f in (lax.add, lax.sub, lax.mul)]
    found += [f(3 * c, jnp.where(d == 0, 3, d)) for f in (lax.div, lax.rem)]
    found += [f(x > 0, x[::-1] < 0) for f in (lax.bitwise_and, lax.bitwise_or, lax.bitwise_xor)]
    found += [lax.pow(x + 2, x[::-1]), lax.pow(x - 2, typed(rng, x, "i")), lax.atan2(x, x + 0.1)]
    which = jnp.clip(typed(rng, x, "i"), 0, 2).astype(jnp.int32)
    return [*found, lax.clamp(c, d, c[:, ::-1]), lax.select_n(which, a, b, a[:, ::-1]), ~(x > 0)]


def reductions(rng, x):
    axis, reverse = int(rng.integers(3)), bool(rng.integers(2))
    found = [f(typed(rng, x, "fi"), some_axes(rng)) for f in (lax.reduce_sum, lax.reduce_min)]
    found += [lax.reduce_max(typed(rng, x), some_axes(rng)), lax.reduce_prod(x, some_axes(rng))]
    found += [f(x > 0, some_axes(rng)) for f in (lax.reduce_and, lax.reduce_or)]
    found += [f(typed(rng, x, "fi"), axis, reverse) for f in (lax.cumsum, lax.cumprod)]
    index = one_of(rng, np.int32, np.int64)
    found += [f(typed(rng, x), axis, index) for f in (lax.argmin, lax.argmax)]
    return [*found, *lax.sort((typed(rng, x), x[::-1]), axis), jnp.sort(x, axis, descending=True)]


def shapes(rng, x):
    a, order, axis = typed(rng, x), rng.permutation(3).tolist(), int(rng.integers(3))
    starts = [int(rng.integers(n)) for n in SHAPE]
    sizes = [int(rng.integers(1, n + 1)) for n in SHAPE]
    padding = [(*rng.integers(-1, 3, 2).tolist(), int(rng.integers(3))) for _ in SHAPE]
    moving = [*places(rng, x, 3, 3)]
    return [
        lax.reshape(a, (4, 6), one_of(rng, None, order)),
        lax.transpose(a, order),
        lax.rev(a, some_axes(rng)),
        lax.slice(a, starts, SHAPE, rng.integers(1, 3, 3).tolist()),
        lax.pad(a, a[0, 1, 0], padding),
        lax.broadcast_in_dim(a[:, :1, 0], (2, 3, 2, 2), (1, int(rng.integers(2, 4)))),
        lax.dynamic_slice(a, moving, sizes),
        lax.dynamic_update_slice(a, lax.slice(a[::-1], (0, 0, 0), sizes), moving),
        jnp.concatenate([a, a[::-1]], axis),
        jnp.stack([a, a[::-1]], axis),
        jnp.tile(a, rng.integers(1, 3, 3).tolist()),
        *jnp.unstack(a, axis=axis),
        *jnp.split(a, [1], axis),
    ]


def gathers(rng, x):
    a, mode, axis = typed(rng, x), one_of(rng, *MODES), int(rng.integers(3))
    rows, columns = places(rng, x, (2, 1), 3), places(rng, x, 3, 2)
    fill = {"fill_value": one_of(rng, 0, 1)} if mode == "fill" else {}
    numbers = lax.GatherDimensionNumbers(one_of(rng, (0, 2), (1, 2)), (2,), (1, 0))
    return [
        a.at[rows, :, columns].get(mode=mode, **fill),
        a.at[1:, columns].get(mode=mode, **fill),
        jnp.take_along_axis(a, places(rng, x, SHAPE, 2), axis, mode=mode, **fill),
        lax.gather(a, places(rng, x, (3, 2), 2), numbers, (2, 3, 1), mode=mode, **fill),
        jax.vmap(lambda row, at: lax.dynamic_slice(row, (at, 0), (2, 2)))(a, columns),
    ]


def scatters(rng, x):
    a, mode = typed(rng, x, "fi"), one_of(rng, *MODES)
    repeated, distinct = places(rng, x, 4, 3), rng.permutation(6)[:3]
    found = [a.at[repeated, :, 1].add(a[0, :, 0], mode=mode)]
    # JAX's own slopes are wrong for an extreme at an index that it clips.
    found += [getattr(a.at[rng.integers(-4, 5, 4)], f)(a[0], mode="drop") for f in ("min", "max")]
    distinct = distinct + (2 * x[0, 0, 0] > 0) if rng.integers(2) else distinct
    for method in "set", "multiply":
        change = getattr(a.at[1:, distinct], method)
        found.append(change(a[:2, :3, ::-1], mode="drop", unique_indices=True))
    moved = jax.vmap(lambda row, at: row.at[at].add(row[0], mode=mode))(a, repeated[:3])
    return [*found, moved, a.at[int(rng.integers(-4, 5))].set(a[1, ::-1], mode=mode)]


def products(rng, x):
    a = typed(rng, x, "fi")
    first, second, _ = rng.permutation(3).tolist()
    numbers = one_of(
        rng, (([first], [first]), ([second], [second])), (([first], [first]), ([], []))
    )
    batches, features = one_of(rng, (1, 1), (2, 1), (1, 2))
    image, kernel = jnp.tile(x, 2).reshape(2, 2, 3, 4), x.reshape(2, 2, 2, 3)[:, : 2 // features]
    convolved = lax.conv_general_dilated(
        image.transpose(0, 2, 3, 1),
        kernel.transpose(2, 3, 1, 0),
        rng.integers(1, 3, 2).tolist(),
        rng.integers([[0, 1], [-1, 2]], 4).tolist(),
        *rng.integers(1, 3, (2, 2)).tolist(),
        ("NHWC", "HWIO", one_of(rng, "NHWC", "CWNH")),
        features,
        batches,
    )
    lower, upper = x[..., 0].at[:, 0].set(0), x[..., 1].at[:, -1].set(0)
    solved = lax.linalg.tridiagonal_solve(lower, 4 + x[::-1, :, 0], upper, x)
    return [lax.dot_general(a, a[::-1], numbers), convolved, solved]


def control(rng, x):
    def step(carry, row):
        return jnp.sin(carry) * row + x[0], (carry > row, carry)

    carry, rows = lax.scan(
        step, x[1], x, reverse=bool(rng.integers(2)), unroll=int(rng.integers(3))
    )
    branches = [jnp.sin, jnp.zeros_like, jax.checkpoint(jnp.exp), jax.jit(jax.nn.relu)]
    each = jax.vmap(lambda row: lax.cond(row[0, 0] > 0, *branches[2:], row))(x)
    return [carry, *rows, lax.switch(places(rng, x, (), 4), branches, x), each]


FAMILIES = unary, binary, reductions, shapes, gathers, scatters, products, control


def test_every_rule_says_which_types_it_takes():
    assert KINDS.keys() == RULES.keys()


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize("family", FAMILIES)
def test_values_and_slopes_are_those_of_jax(family, seed):
    x = np.random.default_rng(seed).integers(-4, 5, SHAPE) / 4

    def function(x):
        return [y.astype(float) for y in family(np.random.default_rng(seed), x)]

    def score(results):
        return sum((y * np.cos(np.arange(y.size)).reshape(y.shape)).sum() for y in results)

    def model(comm, inputs):
        results = eb.from_jax(function)(inputs["x"])
        for i, y in enumerate(results):
            eb.record(f"y{i}", y)
        eb.add_misfit(score(results))

    result = eb.gradient(model, {"x": x}, wrt="x", ranks=1, interpret=True)
    with jax.enable_x64(True):
        values, slopes = jax.jit(
            lambda x: (function(x), jax.grad(lambda x: score(function(x)))(x))
        )(x)
    for i, y in enumerate(values):
        np.testing.assert_allclose(result.outputs[f"y{i}"], y, 1e-12, 1e-12, err_msg=f"result {i}")
    np.testing.assert_allclose(result.gradient["x"], slopes, 1e-10, 1e-10)
