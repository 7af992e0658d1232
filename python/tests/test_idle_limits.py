"""A limit that is never reached changes no product, though it changes how tangents are written."""

import numpy as np
import pytest

import ebbtide as eb


def gradients(comm, k):
    return eb.conjugate_gradient(comm, lambda x: k * x + comm.sum(x), k * k)


def own_solver(comm, k):
    return eb.linear_solve(lambda x: k * x, k**3, lambda b: b / k, lambda b: b / k)


def fixed_point(comm, k):
    return eb.fixed_point(comm, lambda x: (x + k**3 / x) / 2, 1 + 0 * k, tolerance=1e-13)


def solves_in_a_loop(comm, k):
    return eb.time_loop(lambda x, n: own_solver(comm, k * x), k, 2)


def branch(comm, k):
    return eb.when(comm.sum(k) > 0, lambda: k**3, lambda: k)


def messages(comm, k):
    return k * comm.allgather(k * k).ravel()[3] + comm.sum(k**3)


@pytest.mark.parametrize(
    "part", [gradients, own_solver, fixed_point, solves_in_a_loop, branch, messages]
)
def test_a_limit_that_is_not_reached_changes_no_product(cluster, part):
    def linearize(limit):
        def model(comm, inputs):
            own = slice(4 * comm.rank // comm.size, 4 * (comm.rank + 1) // comm.size)
            eb.add_residuals(part(comm, limit(inputs["k"][own])))

        options = {"ranks": 2, "cluster": cluster, "interpret": True, "progress": False}
        return eb.linearize(model, {"k": k}, wrt="k", **options)

    def products(at):
        return [at.jvp(v)["misfit"], *at.gauss_newton(v)["k"], *at.hvp(v)["k"]]

    k, v = np.array([0.8, 1.1, 1.2, 0.9]), {"k": np.array([1.0, -2.0, 0.5, 3.0])}
    with linearize(lambda k: k) as plain, linearize(lambda k: np.maximum(k, 0.1)) as limited:
        np.testing.assert_allclose(products(limited), products(plain), rtol=1e-9)
        moved = (limited.at({"k": k + step * v["k"]}) for step in (1e-5, -1e-5))
        ahead, behind = (at.vjp({"misfit": 1})["k"] for at in moved)
        np.testing.assert_allclose(limited.hvp(v)["k"], (ahead - behind) / 2e-5, rtol=1e-6)
