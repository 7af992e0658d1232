"""A state keeps its classes, caches, tables and order of keys, as it does in plain Python."""

import enum
import functools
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
    return eb.time_loop(step, state, 2)[0]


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


@dataclass
class Tank:
    mass: object
    width: object
    first = functools.cached_property(lambda self: self.mass)
    area = functools.cached_property(lambda self: self.width**2)

    def fill(self, n):
        self.mass = 1.5 * self.mass + self.area
        return self

    def restore(self, n):
        self.mass = 1.5 * self.mass - self.first
        return self

    def restore_afresh(self, n):
        del self.restore(n).first
        return self


def cached_before_the_loop(eb, a):
    tank = Tank(a, a)
    start = tank.first
    return eb.time_loop(Tank.restore, tank, 3).mass + tank.first * start


def cached_from_what_stays(eb, a):
    return eb.time_loop(Tank.fill, Tank(a, a), 3).mass


def cached_and_cleared(eb, a):
    tank = Tank(a, a)
    return tank.first * eb.time_loop(Tank.restore_afresh, tank, 3).mass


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
        return state[0] * (2 if state[1] is Scheme.UPWIND else 3), state[1]

    return eb.time_loop(step, (a, Scheme.UPWIND), 3)[0]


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
        *(switched_on_after_a_spin_up, switched_on_after_a_branch, table_doubled_between_loops),
        *(changed_by(1), changed_by(-1), reached_through_the_state),
        *(cached_before_the_loop, cached_from_what_stays, cached_and_cleared),
        *(counted, by_attribute, of_kind(OrderedDict), of_kind(defaultdict), reordered),
        *(scheme_in_the_state, class_made_at_each_call),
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


def halve(state):
    state.u = state.u / 2
    return False


@pytest.mark.parametrize(
    ("case", "cause"),
    [
        (lambda a: eb.time_loop(lambda s, n: s.step(n), Timed(a, a), 3), "changes `CLOCK"),
        (lambda a: eb.time_loop(Tank.restore, Tank(a, a), 3), "`Tank.first` is cached"),
        (lambda a: eb.when(a > 0, lambda: law(1)(a), lambda: law(2)(a)), "another class"),
        (
            lambda a: eb.time_loop(lambda s, n: Pair(a, a), Pair(a, a), 3, until=halve),
            "may not change",
        ),
        (
            lambda a: eb.time_loop(lambda s, n: dict(reversed(s.items())), {1: a, 2: a}, 3),
            "every turn",
        ),
        (
            lambda a: eb.when(a > 0, lambda: {1: a, 2: a}, lambda: {2: a, 1: a}).values(),
            "no one order",
        ),
    ],
)
def test_what_one_trace_cannot_follow_is_refused(case, cause):
    with pytest.raises(eb.TraceError, match=cause):
        eb.trace(lambda comm, inputs: case(inputs["a"] * 1) and None, {"a": 2.0})
