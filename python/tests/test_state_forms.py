"""A state keeps its classes, tables and order of keys, as it does in plain Python."""

import enum
from collections import Counter, OrderedDict, defaultdict
from dataclasses import dataclass

import numpy as np
import pytest
from test_state_aliases import PLAIN, Pair, weigh

import ebbtide as eb


def step(state, n):
    u, physics = state
    return u + physics.v * (physics.u - u), physics


def switched_on_after_a_spin_up(eb, a):
    physics = Pair(0 * a, 0.25)
    state = eb.time_loop(step, (1.0, physics), 3)
    physics.u = a
    return eb.time_loop(step, state, 3)[0]


def switched_on_after_a_branch(eb, a):
    physics = Pair(0 * a, 0.25)
    state = eb.when(
        a.real > 0 if eb is PLAIN else a > 0, lambda: (1.0, physics), lambda: (2.0, physics)
    )
    physics.u = a
    return eb.time_loop(step, state, 3)[0]


def table_doubled_between_loops(eb, a):
    step, table = lambda state, n: (state[0] * state[1].sum(), state[1]), np.ones(3)
    state = eb.time_loop(step, (a, table), 2)
    table *= 2
    state = eb.time_loop(step, state, 2)
    table /= 2
    return state[0]


def changed_by(side):
    def case(eb, a):
        def step(state, n):
            def relax():
                state.u = 3 * state.u
                return state

            eb.when(n == 1, *[relax, lambda: state][::side])
            return state

        return eb.time_loop(step, Pair(a, a), 3).u

    return pytest.param(case, id=f"changed_by_branch_{side}")


@dataclass
class Ocean:
    u: object

    def __post_init__(self):
        self.force = self.linear

    def linear(self):
        return -0.5 * self.u

    def step(self, n):
        self.u = self.u + self.force()
        return self


def reached_through_the_state(eb, a):
    return eb.time_loop(lambda state, n: state.step(n), Ocean(a), 3).u


def counted(eb, a):
    def step(totals, n):
        totals.update(inflow=a * a)
        return totals

    return eb.time_loop(step, Counter(inflow=0.0), 3)["inflow"]


class Fields(dict):
    def __init__(self, **fields):
        super().__init__(fields)
        self.__dict__ = self


def by_attribute(eb, a):
    def step(s, n):
        return eb.when(n == 0, lambda: s, lambda: Fields(u=s.u * a))

    return eb.time_loop(step, Fields(u=a), 3).u


def of_kind(kind):
    def case(eb, a):
        def step(s, n):
            return eb.when(n == 0, lambda: s, lambda: {"u": s["u"] * a})

        return eb.time_loop(step, kind(u=a), 3)["u"]

    return pytest.param(case, id=kind.__name__)


def reordered(eb, a):
    def step(s, n):
        return {"v": weigh(*s.values()), "u": s["u"] * a}

    return weigh(*eb.time_loop(step, {"u": a, "v": 1.0}, 3).values())


Scheme = enum.IntEnum("Scheme", "UPWIND CENTRED")


def scheme_in_the_state(eb, a):
    def step(state, n):
        new = state[0] * (2 if state[1] is Scheme.UPWIND else 3), state[1]
        return eb.when(n > 0, lambda: new, lambda: state)

    return eb.time_loop(step, (a, Scheme.UPWIND), 3)[0]


def flag_that_changes(eb, a):
    def step(state, n):
        return state[0] * np.where(state[1] == Scheme.UPWIND, 2, 3), Scheme.CENTRED

    return eb.time_loop(step, (a, Scheme.UPWIND), 3)[0]


def exact_type(eb, a):
    def step(s, n):
        return eb.when(n == 0, lambda: s, lambda: Pair(s.u * a, s.v))

    return (2 if type(last := eb.time_loop(step, Pair(a, a), 2)) is Pair else 3) * last.u


def added_after_a_spin_up(eb, a):
    def step(state, n):
        return state[0] + state[1]["dt"] * state[1].get("wind", 0.0), state[1]

    forcing = {"dt": 0.5}
    state = eb.time_loop(step, (a, forcing), 2)
    forcing["wind"] = a
    return eb.time_loop(step, state, 2)[0]


def key_added_to_a_copy(eb, a):
    def step(s, n):
        new = eb.when(n > 0, lambda: {"u": 2 * s["u"]}, lambda: s)
        new["energy"] = new["u"] ** 2
        return {"u": new["energy"] - s["u"]}

    return eb.time_loop(step, {"u": a}, 2)["u"]


def sorted_by_swaps(eb, a):
    def step(layers, n):
        for i in [*range(11)] * 6:
            x, y = layers[i : i + 2]
            layers[i : i + 2] = eb.when(
                n == i % 2, lambda x=x, y=y: (y, x), lambda x=x, y=y: (x, y)
            )
        return layers

    return eb.time_loop(step, [{"u": a * i} for i in range(12)], 1)[1]["u"]


def law(power):
    @dataclass
    class Law:
        c: object

        def force(self):
            return self.c**power

    return Law


def class_made_at_each_call(eb, a):
    return eb.time_loop(lambda s, n: law(2)(s.force()), law(2)(a), 2).c


@pytest.mark.parametrize(
    "case",
    [
        *(switched_on_after_a_spin_up, switched_on_after_a_branch, added_after_a_spin_up),
        *(changed_by(1), changed_by(-1), reached_through_the_state),
        *(counted, by_attribute, of_kind(OrderedDict), of_kind(defaultdict), reordered),
        *(scheme_in_the_state, class_made_at_each_call, flag_that_changes, exact_type),
        *(key_added_to_a_copy, sorted_by_swaps),
    ],
)
def test_it_means_what_it_means_in_python(gradient, case):
    def model(comm, inputs):
        eb.add_misfit(case(eb, inputs["a"] * 1))

    found, right = gradient(model, {"a": 2.0}, wrt="a", interpret=True), case(PLAIN, 2 + 1e-30j)
    assert found.misfit == pytest.approx(right.real, rel=1e-14)
    assert float(found.gradient["a"]) == pytest.approx(right.imag * 1e30, rel=1e-14)


CLOCK = [0]


class Timed(Pair):
    def step(self, n):
        CLOCK[0] += 1
        return self


def appended_after_a_branch(a):
    sources = [a]
    picked = eb.when(a > 0, lambda: sources, lambda: [2 * a])
    sources.append(a)
    return sum(picked)


def halve(state):
    state.u = state.u / 2
    return False


@pytest.mark.parametrize(
    ("case", "cause"),
    [
        (lambda a: eb.time_loop(lambda s, n: s.step(n), Timed(a, a), 3), "changes `CLOCK"),
        (lambda a: eb.time_loop(lambda s, n: s + np.ones(3), 0.0, 3), r"full\(\(3,\), 0.0\)"),
        (lambda a: eb.for_loop(lambda s, n: [s[0] * np.ones(2)], [1.0], 3), r"full\(\(2,\), 1"),
        (lambda a: eb.when(a > 0, lambda: law(1)(a), lambda: law(2)(a)), "another class"),
        (
            lambda a: eb.time_loop(lambda s, n: Pair(a, a), Pair(a, a), 3, until=halve),
            "may not change",
        ),
        (
            lambda a: eb.time_loop(lambda s, n: dict(reversed(s.items())), {1: a, 2: a}, 3),
            "every turn",
        ),
        (lambda a: table_doubled_between_loops(eb, a), "does not follow"),
        (appended_after_a_branch, "does not follow"),
    ],
)
def test_what_one_trace_cannot_follow_is_refused(case, cause):
    def model(comm, inputs):
        case(inputs["a"] * 1)

    with pytest.raises(eb.TraceError, match=cause):
        eb.trace(model, {"a": 2.0})


@pytest.mark.parametrize("tests_types", [False, True])
@pytest.mark.parametrize("gust", [None, "forcing", "handed on"])
def test_a_change_that_is_taken_back_is_not_missed(forward, gust, tests_types):
    def model(comm, inputs):
        forcing = {"wind": 1.0}
        _, handed_on = eb.time_loop(lambda state, n: state, (0.0, forcing), 2)
        assert not tests_types or type(handed_on) is dict
        changed, read = {"forcing": (forcing, handed_on), "handed on": (handed_on, forcing)}.get(
            gust, ({"wind": 0.0}, handed_on)
        )
        calm, changed["wind"] = changed["wind"], 5.0
        seen = read["wind"]
        changed["wind"] = calm
        eb.add_misfit(seen)

    if gust:
        with pytest.raises(eb.TraceError, match=r"a loop (or a branch )?has copied"):
            eb.trace(model, {})
    else:
        assert forward(model, {}, interpret=True).misfit == 1


def test_a_table_that_is_changed_and_restored_is_not_missed():
    def model(comm, inputs):
        rates = np.ones(2)
        _, handed_on = eb.time_loop(lambda state, n: state, (0.0, rates), 2)
        rates *= 2
        eb.add_misfit(handed_on.sum())
        rates /= 2

    with pytest.raises(eb.TraceError, match="has copied"):
        eb.trace(model, {})
