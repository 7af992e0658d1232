"""A model inside a function of JAX's."""

import jax
import jax.numpy as jnp
import numpy as np
import pytest

import ebbtide as eb

jax.config.update("jax_enable_x64", True)
pytestmark = pytest.mark.filterwarnings("error")
WRAPS = pytest.mark.parametrize("wrap", [lambda f: f, jax.jit], ids=["eager", "jit"])
GIVEN = {"p": np.array([1.0, 2, 3]), "k": 0.5, "mask": np.array([1, 1, 1])}


def model(comm, inputs):
    p, k, mask = inputs["p"][...], inputs["k"][...], inputs["mask"][...]
    eb.time_loop(lambda u, n: eb.record("u", u) or np.sin(k * u), p, 3)
    eb.add_misfit(mask * p**2)


def plain(values):
    p, k, mask = ((GIVEN | values)[name] for name in GIVEN)
    p = jnp.broadcast_to(p, 3)
    return {
        "misfit": jnp.sum(mask * p**2),
        "u": jnp.stack([p, u := jnp.sin(k * p), jnp.sin(k * u)]),
    }


@pytest.fixture(scope="module")
def f(cluster):
    return eb.jax.function(model, GIVEN, wrt=["p", "k"], ranks=2, cluster=cluster, interpret=True)


def loss(f, x):
    found = f({"p": jnp.exp(x), "k": x.mean()})
    return found["misfit"] + jnp.sum(found["u"] ** 3)


USES = {
    "value": loss,
    "grad": jax.grad(loss, 1),
    "jvp": lambda f, x: jax.jvp(lambda x: loss(f, x), [x], [x**2])[1],
    "jacfwd": jax.jacfwd(lambda f, x: f({"p": x})["u"], 1),
    "jacrev": jax.jacrev(lambda f, x: f({"p": x})["u"][2], 1),
    "grad of vmap": jax.grad(lambda f, x: jax.vmap(lambda p: f({"p": p})["misfit"])(x).sum(), 1),
    "grad of jit": lambda f, x: jax.grad(jax.jit(lambda x: loss(f, x)))(x),
}


@WRAPS
@pytest.mark.parametrize("use", USES)
def test_a_model_is_a_function_like_any_other(f, use, wrap):
    x = jnp.array([0.1, 0.5, 0.3])
    found = wrap(lambda x: USES[use](f, x))(x)
    np.testing.assert_allclose(found, USES[use](plain, x), rtol=1e-13)


@WRAPS
def test_integers_and_single_precision_pass_through(f, wrap):
    gradient = wrap(jax.grad(lambda p, mask: 3 * f({"p": p, "mask": mask})["misfit"]))
    found = gradient(jnp.array([1, 2, 3], jnp.float32), jnp.array([1, 0, 1]))
    assert found.dtype == jnp.float32
    assert found.tolist() == [6, 0, 18]


@pytest.mark.parametrize("outer", [jax.grad, jax.jacfwd])
@pytest.mark.parametrize("inner", [jax.grad, jax.jacfwd])
def test_a_second_derivative_is_refused(f, inner, outer):
    with pytest.raises(eb.InputError, match="only once"):
        outer(inner(lambda p: f({"p": p})["misfit"] ** 2))(2.0)


def test_a_derivative_outside_wrt_is_not_taken_for_zero(f):
    with pytest.raises(eb.InputError, match="`mask`, which is not in `wrt`"):
        jax.grad(lambda mask: f({"mask": mask})["misfit"])(jnp.ones(3))
    with pytest.raises(eb.InputError, match="reads no input `q`"):
        f({"q": 1.0})
