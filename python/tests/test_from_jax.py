"""JAX functions within a model, against JAX's own values and gradients."""

import ctypes

import numpy as np
import pytest

import ebbtide as eb

jax = pytest.importorskip("jax")
special = pytest.importorskip("scipy.special")
jnp, lax = jax.numpy, jax.lax
X = np.random.default_rng(0).uniform(-1, 1, (4, 6))
W = np.random.default_rng(1).uniform(-1, 1, (6, 3)).astype(np.float32)


@jax.custom_jvp
def steeper(x, n):
    return jnp.sin(x) * n


@steeper.defjvp
def _(primals, tangents):
    return steeper(*primals), 7 * primals[0] * tangents[0]


@jax.custom_vjp
def halved(x, y):
    return x * y, x > 0


halved.defvjp(lambda x, y: (halved(x, y), y), lambda y, g: (0.5 * g[0] * y, 3 * g[0]))


@jax.custom_vjp
def singular(x):
    return x


singular.defvjp(lambda x: (x, x), lambda x, g: (g * jnp.log(-1 - x * x),))


def through_a_reference(x):
    cell = jax.new_ref(jnp.zeros(x.shape))
    cell[...] = x
    return cell[...]


def convolved(x, groups=1, **how):
    kernel = x.reshape(2, 2, 2, 3)[:, : 2 // groups]
    return lax.conv_general_dilated(
        x.reshape(1, 2, 3, 4), kernel, feature_group_count=groups, **how
    )


def places(x):
    return (5 * x[0]).astype(int)


def large(x):
    return (2e9 * x).astype(jnp.int32)


def hashed(x):
    return lax.fori_loop(0, 3, lambda _, n: n * 1103515245 + 12345, large(x)) % 7


FUNCTIONS = {
    "a network": lambda x: jax.nn.gelu(jax.nn.relu(x @ W) - 0.3, approximate=False),
    "sigmoids": lambda x: jax.nn.sigmoid(x) * lax.erf(2 * x) + lax.erfc(3 * x) + jax.nn.softplus(x),
    "elementary": lambda x: jnp.arcsin(x) + jnp.arctan2(x, 2) + lax.rsqrt(2 + x) + (2 + x) ** x,
    "rounding": lambda x: x * (lax.round(3 * x) + jnp.round(3 * x) + lax.div(places(x), -2)) % 0.7,
    "softmax": lambda x: jax.nn.softmax(x, axis=0) * jnp.argmax(x, 0) * jnp.any(x > 0.5, 0),
    "shapes": lambda x: jnp.concatenate([jnp.roll(x, 1, 1).T, jnp.tile(x[::-1, 1:4:2], 2)]),
    "products": lambda x: jnp.einsum("abc,adc->dba", x.reshape(2, 4, 3), x.reshape(2, 4, 3) ** 2),
    "padding": lambda x: lax.pad(x, x[0, 0], [(1, -1, 1), (-2, 2, 0)]),
    "running": lambda x: lax.cumsum(x, 1, reverse=True) * jnp.cumprod(x, 0) * jnp.sort(x, 1),
    "strides": lambda x: convolved(x, window_strides=(2, 1), padding="SAME", rhs_dilation=(1, 2)),
    "groups": lambda x: convolved(
        x, 2, window_strides=(1, 1), padding=[(1, 0), (0, 2)], lhs_dilation=(2, 1)
    ),
    "gathers": lambda x: x[np.array([3, 0, 3]), 1:4] * x[:3, places(x)[:3]],
    "gathers outside": lambda x: x.at[places(x) + 2].get(mode="fill", fill_value=2.0),
    "batched gathers": lambda x: jnp.take_along_axis(x, jnp.argsort(x, 1)[:, :2], 1),
    "scatters": lambda x: x.at[1:3, 2].mul(x[0, :2]).at[places(x) + 2, 1].add(x[1]).at[0].set(2),
    "moving slices": lambda x: lax.dynamic_update_slice(
        x, lax.dynamic_slice(x, (1, places(x)[0]), (2, 3)) ** 2, (places(x)[1], 9)
    ),
    "a scan": lambda x: lax.scan(lambda c, row: (c * row + 1, c), x[0], x, reverse=True)[1],
    "branches": lambda x: lax.switch(places(x)[0], [jnp.sin, jnp.cos, jnp.exp], x),
    "a solve": lambda x: lax.linalg.tridiagonal_solve(
        x[0].at[0].set(0), 4 + x[1], x[2].at[-1].set(0), x.T
    ),
    "a solve that is dominant by columns": lambda x: lax.linalg.tridiagonal_solve(
        jnp.array([0.0, 0.1, 8]), jnp.array([1.0, 12, 1]), jnp.array([3, 0.1, 0]), x[:3]
    ),
    "a hash": lambda x: x * hashed(x),
    "sums that wrap": lambda x: x * ((large(x) - large(x[::-1])) % 7 + lax.cumsum(large(x)) % 5),
    "casts that wrap": lambda x: x * ((1e12 * x).astype(int).astype(jnp.int32) % 7),
    "casts that saturate": lambda x: x * (large(2 * x) % 7),
    "noise": lambda x: jax.checkpoint(jnp.sin)(x) * jax.random.normal(jax.random.key(0), x.shape),
    "a forward rule": lambda x: jax.jit(steeper)(x, places(x)) * lax.stop_gradient(x),
    "ties": lambda x: 1 + 3 * jnp.abs(x - X) + lax.clamp(X, x, X + 1) + lax.clamp(x - 1, X, x),
    "a rule that is not taken": lambda x: lax.cond(x[0, 0] > 9, singular, jnp.sin, x),
    "a reverse rule": lambda x: jnp.where(*halved(x, x**2)[::-1], x),
}


def score(y):
    return (y * y * np.arange(1, y.size + 1).reshape(y.shape)).sum()


def gradient_of(function, x=X):
    def model(comm, inputs):
        eb.add_misfit(score(function(inputs["x"])))

    return eb.gradient(model, {"x": x}, wrt="x", ranks=1, interpret=True)


@pytest.mark.parametrize("name", FUNCTIONS)
def test_values_and_gradients_are_those_of_jax(name):
    result = gradient_of(eb.from_jax(FUNCTIONS[name]))
    with jax.enable_x64(True):
        misfit, slopes = jax.jit(jax.value_and_grad(lambda x: score(FUNCTIONS[name](x))))(X)
    assert result.misfit == pytest.approx(float(misfit), rel=1e-12)
    np.testing.assert_allclose(result.gradient["x"], slopes, rtol=1e-10, atol=1e-12)


def test_weights_are_controls_of_a_closure_in_a_step_on_a_grid():
    def closure(weights, h, *, activation):
        return {"drag": activation(h[..., None] * weights["in"]) @ weights["out"]}

    drag = eb.from_jax(closure)

    def model(comm, inputs):
        grid = eb.Grid(comm, X.shape)
        weights = {"in": inputs["w"][0], "out": inputs["w"][1]}

        def step(h, _):
            return h - 0.1 * drag(weights, h, activation=jax.nn.relu)["drag"]

        eb.add_misfit(eb.time_loop(step, grid.read(inputs["x"]), 3) ** 2)

    def twin(w):
        h = X
        for _ in range(3):
            h = h - 0.1 * closure({"in": w[0], "out": w[1]}, h, activation=jax.nn.relu)["drag"]
        return (h**2).sum()

    result = eb.gradient(model, {"x": X, "w": X[:2]}, wrt="w", ranks=2)
    with jax.enable_x64(True):
        np.testing.assert_allclose(result.gradient["w"], jax.grad(twin)(X[:2]), rtol=1e-12)


def doubled(x):
    return jax.vmap(lambda x: lax.while_loop(lambda y: y < 5, lambda y: 2 * y, x))(x)


def test_a_loop_needs_its_most_turns_and_its_slopes():
    x = np.array([1.0, 3.0])
    with pytest.raises(eb.TraceError, match="`most` turns"):
        gradient_of(eb.from_jax(doubled), x)
    with pytest.raises(eb.Error, match='slopes="turns"'):
        gradient_of(eb.from_jax(doubled, most=5), x)
    result = gradient_of(eb.from_jax(doubled, most=5, slopes="turns"), x)
    assert result.gradient["x"].values.tolist() == [2 * 8 * 8, 2 * 2 * 6 * 2]


@pytest.mark.parametrize(
    ("function", "words"),
    [
        (eb.from_jax(lax.erf_inv), "`erf_inv` cannot be traced"),
        (eb.from_jax(lambda x: x.astype(np.float32)), "in float32"),
        (eb.from_jax(lambda x: x * (places(x).astype(np.uint32) - 9)), "in uint32"),
        (eb.from_jax(lambda x: x * (places(x) * 2**50 * 2**14 % 7)), r"2\^53"),
        (eb.from_jax(lambda x: x.at[1].apply(jnp.exp)), "a function of its own"),
        (eb.from_jax(lambda x: jnp.bitwise_or.reduce(places(x))), "`reduce_or` .* for int64"),
        (eb.from_jax(through_a_reference), "mutable arrays"),
        (lambda x: eb.from_jax(jnp.add)(x, np.ma.masked_less(X, 0)), "lose its mask"),
        (jax.jit(jnp.sin), "eb.from_jax"),
        (jnp.sin, "eb.from_jax"),
        (jnp.sum, "eb.from_jax"),
        (lambda x: eb.from_jax(lambda y: y * x[0])(x), "eb.from_jax"),
        (lambda x: x[0].ctypes.data, "eb.Fortran"),
        (lambda x: ctypes.CDLL(None).abs(x[0]), "eb.Fortran"),
    ],
)
def test_refusals_say_what_to_do(function, words):
    with pytest.raises(Exception, match=words):
        gradient_of(function)


def test_a_solve_that_needs_pivots_fails_the_job():
    def solve(x):
        bands = x[0].at[0].set(0), x[1].at[0].set(1e-18), x[2].at[-1].set(0)
        return lax.linalg.tridiagonal_solve(*bands, x.T)

    with pytest.raises(eb.Error, match="diagonally dominant"):
        gradient_of(eb.from_jax(solve))


def test_the_sigmoids_of_scipy_are_traced():
    def sigmoids(x):
        return special.erf(x) + 2 * special.erfc(x) + special.expit(x)

    assert gradient_of(sigmoids).misfit == pytest.approx(score(sigmoids(X)), rel=1e-14)


def test_a_setting_that_a_later_jax_adds_is_refused(monkeypatch):
    make_jaxpr = jax.make_jaxpr

    def with_setting(function, **options):
        def made(*arguments):
            jaxpr, form = make_jaxpr(function, **options)(*arguments)
            jaxpr.eqns[-1].params["in_degrees"] = True
            return jaxpr, form

        return made

    monkeypatch.setattr(jax, "make_jaxpr", with_setting)
    for function in lax.sin, jax.jit(lax.sin), jnp.sum:
        with pytest.raises(eb.TraceError, match="`in_degrees`"):
            gradient_of(eb.from_jax(function))


def test_a_jitted_function_may_be_wrapped_within_a_step():
    jitted = jax.jit(lambda u: 2 * u)
    result = gradient_of(lambda x: eb.time_loop(lambda u, n: eb.from_jax(jitted)(u), x[...], 2))
    assert result.misfit == pytest.approx(score(4 * X))


def test_a_counted_solver_needs_its_slopes():
    def bisection(x):
        def halve(_, bounds):
            middle = sum(bounds) / 2
            is_low = middle**2 < 2 + x
            return jnp.where(is_low, middle, bounds[0]), jnp.where(is_low, bounds[1], middle)

        return lax.fori_loop(0, 9, halve, (jnp.zeros(x.shape), jnp.full(x.shape, 2.0)))[0]

    def newton(x):
        def turn(y, _):
            return jnp.where(abs(y * y - 2 - x) < 1e-9, y, (y + (2 + x) / y) / 2), y

        return lax.scan(turn, jnp.ones(x.shape), length=9)[0]

    for solver in bisection, newton:
        with pytest.raises(eb.Error, match='slopes="turns"'):
            gradient_of(eb.from_jax(solver))
    result = gradient_of(eb.from_jax(newton, slopes="turns"))
    assert result.misfit == pytest.approx(score(np.sqrt(2 + X)))
