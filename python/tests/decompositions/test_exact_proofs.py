"""What each rank rounds by itself depends on the division, and so is compared and not proved."""

import subprocess
import sys

import numpy as np
import pytest
from divided import INPUTS, assert_refused, on_grid

import ebbtide as eb


def through_a_rule(comm, x):
    """The rule of a function with no gradient is the same on any ranks."""
    rule = eb.custom_gradient(lambda arguments, result, cotangent: (0.0, cotangent))
    return rule(lambda own, like: 0 * like + comm.allreduce(own))(x.sum(), x)


ROUNDED = {
    "sum": lambda comm, x: comm.allreduce(x.sum()),
    "scaled_sum": lambda comm, x: 3 * comm.sum(x.sum() / 3),
    "product": lambda comm, x: 144 * comm.allreduce((1 - 0.01 * x).prod(), eb.PROD),
    "through_a_rule": through_a_rule,
}
EXACT = {
    "sum": lambda comm, x: comm.sum(x),
    "count": lambda comm, x: comm.allreduce((x > 0.3).sum()),
    "greatest": lambda comm, x: comm.allreduce(x.max(), eb.MAX),
}


def plankton(total):
    def model(comm, inputs):
        _, food = on_grid(comm, inputs)

        def step(cells, n):
            return (3.7 + 0.2 * np.tanh(total(comm, food * cells) / 144)) * cells * (1 - cells)

        eb.add_misfit(eb.time_loop(step, 0.1 + 0.3 * food, 300) ** 2)

    return model


@pytest.mark.parametrize("total", ROUNDED)
def test_a_total_that_each_rank_rounds_is_compared(forward, total):
    program = eb.trace(plankton(ROUNDED[total]), INPUTS, ranks=4, plain_ranks=True)
    assert program.rank_check.startswith("compared")
    assert_refused(forward, program)


@pytest.mark.parametrize("total", EXACT)
def test_an_exact_total_is_proved(forward, total):
    options = {"interpret": True, "plain_ranks": True}
    one, four = (forward(plankton(EXACT[total]), INPUTS, ranks=n, **options) for n in (1, 4))
    assert four.rank_check.startswith("proved") and four.misfit == one.misfit


@pytest.mark.parametrize("is_one_term", [False, True])
def test_a_prior_counts_once_beside_shares_of_the_same_value(gradient, is_one_term):
    def model(comm, inputs):
        cells, sigma = on_grid(comm, inputs)[1].size, inputs["k"][...]
        if is_one_term:
            eb.add_misfit(cells * np.log(sigma) + np.log(sigma))
        else:
            eb.add_misfit(cells * np.log(sigma))
            eb.add_misfit(np.log(sigma))

    result = gradient(model, INPUTS, wrt="k", ranks=4, interpret=True)
    assert result.gradient["k"] == pytest.approx(145 / INPUTS["k"], rel=1e-14)


NESTED_SOLVERS = """
import numpy as np, ebbtide as eb

def model(comm, inputs):
    grid = eb.Grid(comm, (16, 16))

    def step(old, n):
        def apply(x):
            return lambda v: (3 + x * x) * v - sum(grid.at(grid.exchange(v), x=i) for i in (1, -1))

        return eb.fixed_point(comm, lambda x: eb.conjugate_gradient(comm, apply(x), old), old)

    eb.add_misfit(eb.time_loop(step, grid.read(inputs["x"]), 8) ** 2)

eb.trace(model, {"x": np.ones((16, 16))}, ranks=2)
print(open("/proc/self/status").read().split("VmHWM:")[1].split()[0])
"""


def test_solvers_within_solvers_are_traced_in_little_memory(tmp_path):
    (script := tmp_path / "nested.py").write_text(NESTED_SOLVERS)
    assert int(subprocess.check_output([sys.executable, script])) < 600 << 10


def test_a_prior_counts_once_in_one_sum_with_shares_of_the_same_array(forward):
    def model(comm, inputs):
        cells, prior = on_grid(comm, inputs)[1].size, np.log(inputs["k"][...])
        eb.add_misfit(cells * prior + prior)

    result = forward(model, INPUTS, ranks=4, interpret=True)
    assert result.misfit == pytest.approx(145 * np.log(INPUTS["k"]), rel=1e-14)


@pytest.mark.xfail(strict=True, raises=eb.RunError, reason="the prior is no term of its own")
def test_a_prior_counts_once_in_one_product_with_its_shares(forward):
    def model(comm, inputs):
        eb.add_misfit((on_grid(comm, inputs)[1].size + 1) * np.log(inputs["k"][...]))

    result = forward(model, INPUTS, ranks=4, interpret=True)
    assert result.misfit == pytest.approx(145 * np.log(INPUTS["k"]), rel=1e-14)
