"""A dict whose order only the job knows may be used in any way to which the order is no matter."""

import numpy as np
import pytest
from plain_python import PLAIN

import ebbtide as eb


def terms(x, order):
    return {key: x * (2 + "uvw".index(key)) for key in order}


def either(eb, condition, x, then="uvw", otherwise="wvu"):
    return eb.when(condition, lambda: terms(x, then), lambda: terms(x * x, otherwise))


def first(fields):
    return next(iter(fields.values()))


def stacked(eb, x):
    return np.stack([v * np.ones(2) for v in either(eb, x < 0, x).values()])


def relaxed(eb, x):
    def step(state, n):
        state = {key: 0.5 * field + sum(state.values()) for key, field in state.items()}
        return eb.when(n == 1, lambda: state, lambda: {key: 2 * state[key] for key in "wvu"})

    return eb.time_loop(step, terms(x, "uvw"), 3)["u"]


def drained(eb, x):
    for name, loss in either(eb, x < 0, x).items():
        x = x - loss * ord(name)
    return x


@pytest.mark.parametrize(
    "case",
    [
        lambda eb, x: either(eb, x < 0, x)["v"],
        lambda eb, x: sum(either(eb, x < 0, x).values()),
        lambda eb, x: sum(ord(key) * v**2 for key, v in either(eb, x < 0, x).items()),
        lambda eb, x: first(dict(sorted(either(eb, x < 0, x).items()))),
        lambda eb, x: (lambda u, v, w: u - v * w)(**either(eb, x < 0, x)),
        lambda eb, x: first(either(eb, x < 0, x, "uvw", "uwv")),
        lambda eb, x: stacked(eb, x).sum(),
        lambda eb, x: stacked(eb, x).max(axis=0).sum(),
        lambda eb, x: stacked(eb, x).std(),
        lambda eb, x: stacked(eb, x).std(axis=0)[1],
        lambda eb, x: np.sqrt(abs(stacked(eb, x)) * np.array([2.0, 3])).sum(axis=0)[1],
        lambda eb, x: np.stack([*either(eb, x < 0, x).values()]).var(ddof=1),
        relaxed,
        drained,
    ],
)
def test_what_the_order_does_not_bear_on_is_right(forward, case):
    result = forward(lambda _, i: eb.add_misfit(case(eb, i["x"] * 1)), {"x": 2.0}, interpret=True)
    assert result.misfit == pytest.approx(case(PLAIN, 2.0), rel=1e-14)


def paired(x):
    a, b = (either(eb, x < limit, x) for limit in (0, 5))
    return sum(p * q for p, q in zip(a.values(), b.values(), strict=True))


def in_a_step(x):
    def step(state, n):
        return either(eb, n == 0, first(state))

    return eb.time_loop(step, terms(x, "uvw"), 3)["u"]


def after_no_turn(x):
    return first(
        eb.while_loop(lambda s: s["u"] < 0, lambda s: terms(s["u"], "vu"), terms(x, "uv"), most=3)
    )


def nested(x, *, is_first):
    branches = lambda: either(eb, x < 0, x), lambda: terms(x, "uvw")
    return first(eb.when(x > 1, *branches[:: 1 if is_first else -1]))


@pytest.mark.parametrize(
    "case",
    [
        lambda x: first(either(eb, x < 0, x)),
        lambda x: np.stack([v for _, v in either(eb, x < 0, x).items()])[0],
        lambda x: first({**either(eb, x < 0, x)}),
        lambda x: x * ord(either(eb, x < 0, x).popitem()[0]),
        lambda x: first(eb.when(x < 0, lambda: [terms(x, "uv")], lambda: [terms(x, "vu")])[0]),
        lambda x: nested(x, is_first=True),
        lambda x: nested(x, is_first=False),
        lambda x: stacked(eb, x).sum(axis=1)[0],
        lambda x: stacked(eb, x)[:2].sum(),
        lambda x: stacked(eb, x).at[1].set(0).sum(),
        lambda x: (stacked(eb, x).ravel() * np.arange(6)).sum(),
        lambda x: stacked(eb, x).std(axis=1)[0],
        lambda x: (stacked(eb, x) * np.arange(3)[:, None]).std(),
        lambda x: (stacked(eb, x) - stacked(eb, x)[0]).sum(),
        lambda x: (lambda s: (s * s[::-1]).sum())(
            np.stack([*either(eb, x < 0, x, "uvw", "vuw").values()])
        ),
        lambda x: (np.stack([*either(eb, x < 0, x).values()]) * np.ones((3, 1))).sum(axis=0)[0],
        lambda x: (stacked(eb, x) * stacked(eb, x - 5)).sum(),
        paired,
        in_a_step,
        after_no_turn,
    ],
)
def test_what_the_order_bears_on_is_refused(case):
    with pytest.raises(eb.TraceError, match=r"test_key_orders.py:\d+: .* only the job knows"):
        eb.trace(lambda _, inputs: eb.add_misfit(case(inputs["x"] * 1)), {"x": 2.0})


def test_the_order_of_writes_to_one_output_counts():
    def model(comm, inputs):
        for field in either(eb, inputs["x"] < 0, inputs["x"]).values():
            eb.record("last", field)

    with pytest.raises(eb.TraceError, match="only the job knows"):
        eb.trace(model, {"x": 2.0})


def test_fields_may_be_exchanged_summed_and_recorded_in_any_order(forward):
    def misfit(otherwise):
        def model(comm, inputs):
            grid = eb.Grid(comm, (4, 4))
            x = grid.read(inputs["x"])
            for name, field in either(eb, grid.sum(x) < 0, x, "uvw", otherwise).items():
                grid.record(name, field)
                eb.add_misfit(grid.at(grid.exchange(field), x=1) * grid.sum(field))

        return forward(model, {"x": np.arange(16.0).reshape(4, 4)}, ranks=4, interpret=True).misfit

    assert misfit("wvu") == misfit("uvw")


@pytest.mark.parametrize("ranks", [1, 4])
def test_a_step_in_groups_may_go_through_a_dict_that_it_reorders(forward, ranks):
    def misfit(order):
        def model(comm, inputs):
            def step(state, n):
                padded = {name: grid.exchange(x) for name, x in state.items()}
                new = {"v": padded["v"] * 0.5 + padded["u"], "u": padded["u"] * 0.9}
                return {name: new[name] for name in order}

            grid = eb.Grid(comm, (16, 16), exchange_every=2)
            start = terms(grid.exchange(grid.read(inputs["x"])), "uv")
            eb.add_misfit(grid.at(grid.time_loop(step, start, 4)["v"], x=1))

        return forward(model, {"x": np.eye(16)}, ranks=ranks, interpret=True).misfit

    assert misfit("vu") == misfit("uv")


@pytest.mark.xfail(strict=True, raises=eb.TraceError, reason="a trace gives a dict one order")
def test_a_dict_has_the_order_of_the_branch_that_ran(forward):
    def model(comm, inputs):
        eb.add_misfit(first(either(eb, inputs["x"] < 0, inputs["x"] * 1)))

    assert forward(model, {"x": 2.0}, interpret=True).misfit == 16
