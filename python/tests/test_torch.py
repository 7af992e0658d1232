"""A model inside a function of PyTorch's."""

import numpy as np
import pytest

import ebbtide as eb

torch = pytest.importorskip("torch")
GIVEN = {"p": np.array([1.0, 2, 3]), "k": 0.5, "mask": np.array([1, 1, 1])}


def model(comm, inputs):
    p, k, mask = inputs["p"][...], inputs["k"][...], inputs["mask"][...]
    eb.time_loop(lambda u, n: eb.record("u", u) or np.sin(k * u), p, 3)
    eb.add_misfit(mask * p**2)


def plain(values):
    p, k = values["p"], values.get("k", 0.5)
    p = torch.stack([x + 0 * p[0] for x in p]) if isinstance(p, list) else p.expand(3)
    return {"misfit": (p**2).sum(), "u": torch.stack([p, u := (k * p).sin(), (k * u).sin()])}


@pytest.fixture(scope="module")
def f(cluster):
    return eb.torch.function(model, GIVEN, wrt="p,k", ranks=2, cluster=cluster, interpret=True)


def loss(f, x):
    found = f({"p": x.exp(), "k": x.mean()})
    return found["misfit"] + (found["u"] ** 3).sum()


def slope(function, x):
    x = x.clone().requires_grad_()
    function(x).backward()
    return x.grad


USES = {
    "value": loss,
    "backward": lambda f, x: slope(lambda x: loss(f, x), x),
    "grad": lambda f, x: torch.func.grad(lambda x: loss(f, x))(x),
    "jvp": lambda f, x: torch.func.jvp(lambda x: loss(f, x), (x,), (x**2,))[1],
    "a list": lambda f, x: torch.func.jvp(
        lambda x: f({"p": [x[0], 2 * x[1], 0.1]})["u"], (x,), (x**2,)
    )[1],
    "one number": lambda f, x: slope(lambda x: f({"p": x[1], "k": 0.1})["u"][2, 0], x),
    "twice": lambda f, x: slope(lambda x: f({"p": f({"p": x})["u"][2]})["misfit"], x),
}


@pytest.mark.parametrize("use", USES)
def test_a_model_is_a_function_like_any_other(f, use):
    x = torch.tensor([0.1, 0.5, 0.3], dtype=torch.float64)
    np.testing.assert_allclose(USES[use](f, x), USES[use](plain, x), rtol=1e-13)


def test_integers_and_single_precision_pass_through(f):
    mask = torch.tensor([1, 0, 1])
    found = slope(lambda p: 3 * f({"p": p, "mask": mask})["misfit"], torch.tensor([1.0, 2, 3]))
    assert (found.dtype, found.tolist()) == (torch.float32, [6, 0, 18])


@pytest.mark.parametrize("power", [1, 2])
def test_a_second_derivative_is_refused(f, power):
    with pytest.raises(eb.InputError, match="only once"):
        torch.autograd.functional.hessian(lambda p: f({"p": p})["misfit"] ** power, torch.ones(3))


def test_a_derivative_outside_wrt_is_not_taken_for_zero(cluster):
    def model(comm, inputs):
        eb.add_misfit(inputs["mask"][...] * inputs["p"][...] ** 2)

    inputs = {"p": [1.0, 2.0, 3.0], "mask": [1.0, 0.0, 1.0]}
    f = eb.torch.function(model, inputs, wrt="p", interpret=True, cluster=cluster)
    with pytest.raises(eb.InputError, match="`mask`, which is not in `wrt`"):
        slope(lambda mask: f({"mask": mask})["misfit"], torch.ones(3))


def test_a_model_may_be_inside_a_checkpoint(cluster):
    from torch.utils.checkpoint import checkpoint

    options = {"wrt": "k", "interpret": True, "cluster": cluster}
    f = eb.torch.function(lambda comm, x: eb.add_misfit(x["k"] ** 2), {"k": 1.0}, **options)
    k = torch.tensor(3.0, dtype=torch.float64, requires_grad=True)
    checkpoint(lambda k: f({"k": k})["misfit"], k, use_reentrant=False).backward()
    assert k.grad.item() == 6
