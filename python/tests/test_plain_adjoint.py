"""A step with many divisions gets the plain adjoint, and starts again if a value needs care."""

import re

import numpy as np
import pytest
import test_orders
import test_tails

import ebbtide as eb


def beside_divisions(terms):
    """The model's first time loop is what makes the careful adjoint heavy."""

    def step(w, n):
        for _ in range(12):
            w = np.sqrt(1 + w / (2 + w**2))
        return w

    def model(comm, inputs):
        eb.add_misfit(eb.time_loop(step, inputs["w"][...], 2))
        eb.add_misfit(terms(inputs["x"][...]))

    return model


def outcome(gradient, model, x, wrt, **options):
    """The slopes, the kinks and whether it started again, or `None` if a slope is not finite."""
    inputs = {"x": x, "w": np.ones(400)}
    try:
        result = gradient(model, {name: inputs[name] for name in wrt}, wrt=wrt, ranks=1, **options)
    except eb.RunError as error:
        assert "is not finite" in str(error)
        return None
    return result.gradient["x"].values, result.kinks, result.stats.recoveries


def test_ordinary_numbers_need_no_second_start(gradient):
    found = outcome(gradient, beside_divisions(lambda x: 1 / (1 + 1 / x)), [1.0, 3.0], ["x", "w"])
    assert (found[0], found[2]) == (pytest.approx([1 / 4, 1 / 16]), False)


@pytest.mark.parametrize("interpret", [True, False])
def test_a_huge_divisor_starts_the_job_again(gradient, interpret):
    model = beside_divisions(lambda x: 1 / (1 + 1 / x))
    found = outcome(gradient, model, [1.0, 1e-200], ["x", "w"], interpret=interpret)
    assert (found[0], found[2]) == (pytest.approx([1 / 4, 1]), True)


@pytest.mark.parametrize("plain_ranks", [True, False])
@pytest.mark.parametrize("least", [0.5, 1e-200])
def test_one_cell_of_a_grid_starts_the_job_again(gradient, least, plain_ranks):
    def model(comm, inputs):
        grid = eb.Grid(comm, c.shape)
        x = grid.read(inputs["c"])

        def step(state, n):
            w, total = grid.interior(grid.exchange(state[0])), state[1]
            for _ in range(12):
                w = np.sqrt(1 + w / (2 + w**2))
            return w, total + 1 / (1 + (n + 1) / x)

        w, total = eb.time_loop(step, (1 + x, 0 * x), 2)
        eb.add_misfit(w + total)

    c = np.ones((12, 12))
    c[7, 8] = least
    result = gradient(
        eb.trace(model, {"c": c}, ranks=4, plain_ranks=plain_ranks), {"c": c}, wrt="c"
    )
    np.testing.assert_allclose(result.gradient["c"], 1 / (1 + c) ** 2 + 2 / (2 + c) ** 2)
    assert result.stats.recoveries == (least < 0.5)


def test_a_budget_that_is_accepted_has_room_for_the_second_start(gradient):
    model = beside_divisions(lambda x: 1 / (1 + 1 / x))
    inputs = {"x": [1.0, 1e-200], "w": np.ones(20_000)}
    options = {"wrt": ["x", "w"], "ranks": 1, "interpret": True}
    with pytest.raises(eb.Refused) as refusal:
        eb.plan(model, inputs, memory=1000, **options)
    least = re.search(r"needs (\S+) to", str(refusal.value))[1]
    result = gradient(model, inputs, memory=least, **options)
    assert result.stats.recoveries == 1
    np.testing.assert_allclose(result.gradient["x"], [1 / 4, 1])


def test_a_compared_job_starts_again_once(gradient):
    def model(comm, inputs):
        own = slice(4 * comm.rank // comm.size, 4 * (comm.rank + 1) // comm.size)
        shares = {name: inputs[name][own] for name in "xw"}
        beside_divisions(lambda x: comm.allreduce((1 / (1 + 1 / x)).sum()))(comm, shares)

    inputs = {"x": [1.0, 1.0, 1.0, 1e-200], "w": np.ones(4)}
    result = gradient(model, inputs, wrt=["x", "w"], ranks=2, interpret=True)
    assert (result.rank_check.split()[0], result.stats.recoveries) == ("compared", 1)
    np.testing.assert_allclose(result.gradient["x"], [1 / 4] * 3 + [1])


CASES = {
    f"{name} {number}": (case if callable(case) else case[0], x)
    for number, (table, x) in enumerate(
        [
            (test_tails.BEHIND_HUGE, test_tails.SIZES),
            (test_tails.WAYS, test_tails.SIZES),
            (test_tails.DEAD_ENDS, test_tails.SIZES),
            (test_orders.FLAT, test_orders.X),
            (test_orders.SLOPED, test_orders.X),
            (test_orders.POWERS, test_orders.X),
            (test_orders.STEEP, test_orders.X),
            ({n: lambda x, f=f: f(x) ** 2 for n, f in test_orders.STEEP.items()}, test_orders.X),
        ]
    )
    for name, case in table.items()
}


@pytest.mark.parametrize("name", CASES)
def test_every_convention_holds_as_for_the_careful_adjoint(gradient, name):
    terms, x = CASES[name]

    def alone(comm, inputs):
        eb.add_misfit(terms(inputs["x"][...]))

    wanted = outcome(gradient, alone, x, ["x"], interpret=True)
    found = outcome(gradient, beside_divisions(terms), x, ["x", "w"], interpret=True)
    assert (found is None) == (wanted is None)
    if wanted:
        np.testing.assert_allclose(found[0], wanted[0], rtol=1e-12)
        assert found[1] == wanted[1]
