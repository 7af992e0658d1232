"""Parts of a state that loops move about, and the copies that stand in for them, give what plain
Python gives, or are refused."""

import dataclasses
import enum
import functools
import itertools
import random
from sys import gettrace
from types import SimpleNamespace

import numpy as np
import pytest

import ebbtide as eb

X = np.array([1.0, 3.0])
Phase = enum.IntEnum("Phase", "SPIN_UP RUN")


def plain(case):
    terms = []

    def loop(step, state, steps, until=lambda _: False):
        for n in range(steps):
            if until(state := step(state, n)):
                break
        return state

    def while_loop(go_on, body, state, most):
        while go_on(state):
            state = body(state)
        return state

    def when(condition, then, otherwise):
        return then() if condition else otherwise()

    loops = {"time_loop": loop, "for_loop": loop, "while_loop": while_loop}
    case(SimpleNamespace(when=when, add_misfit=terms.append, **loops), X)
    return sum(terms)


@pytest.fixture
def traced(forward):
    def run(case):
        return forward(lambda comm, inputs: case(eb, inputs["x"]), {"x": X}, interpret=True).misfit

    return run


def levels(x):
    return {"t": x[0], "depth": 5 * x[0]}, {"t": x[1], "depth": 7 * x[0]}


def swap(both, n):
    return both[::-1]


def leapfrog(both, n):
    old, now = both
    old["t"] = old["t"] + 0.5 * now["t"]
    return now, old


def doubling(eb, state, read):
    def step(state, n):
        state["t"] = 2 * state["t"]
        eb.add_misfit(read())
        return state

    eb.time_loop(step, state, 3)


def either(eb, x, a, b):
    return eb.when(x[0] > 0, lambda: a, lambda: b)


def reads_a_copy(eb, x, key="t"):
    a, b = levels(x)
    watch = either(eb, x, a, b)
    doubling(eb, a, lambda: watch[key])


def reads_another_copy(eb, x, key="t"):
    a, b = levels(x)
    watch = either(eb, x, a, b)
    doubling(eb, either(eb, x, a, b), lambda: watch[key])


def reads_the_originals_original(eb, x, key="t"):
    a, b = levels(x)
    doubling(eb, either(eb, x, either(eb, x, a, b), b), lambda: a[key])


def reads_a_copy_during_a_passing_change(eb, x):
    a, b = levels(x)
    watch = either(eb, x, a, b)

    def step(state, n):
        old, state["t"] = state["t"], 2 * state["t"]
        eb.add_misfit(watch["t"])
        state["t"] = old
        return state

    eb.time_loop(step, a, 3)


def changes_what_no_turn_left(eb, x):
    first = {"t": x[0]}
    last = eb.while_loop(lambda s: s["t"] > 5, lambda s: {"t": s["t"] / 2}, first, most=9)
    last["t"] = 2 * last["t"]
    eb.add_misfit(first["t"])


def changes_a_swapped_level(eb, x, steps=4, changed=1, until=None):
    start = levels(x)
    last = eb.time_loop(swap, start, steps, **({"until": until} if until else {}))
    last[changed]["t"] = 2 * x[1]
    eb.add_misfit(start[1]["t"])


def changes_a_level_after_no_steps(eb, x):
    changes_a_swapped_level(eb, x, 0)


def changes_a_level_after_an_early_end(eb, x):
    changes_a_swapped_level(eb, x, 5, until=lambda both: both[0]["t"] < 2)


def returns_a_level_twice_through_when(eb, x):
    def step(both, n):
        old, now = both
        old["t"] = 2 * old["t"]
        return eb.when(x[0] > 0, lambda: now, lambda: dict(old)), now

    eb.add_misfit(eb.time_loop(step, levels(x), 3)[1]["t"])


def holds_a_level_twice_two_turns_later(eb, x):
    def step(four, n):
        four[2]["t"] = 2 * four[2]["t"]
        eb.add_misfit(four[3]["t"])
        return (new := dict(four[2])), new, four[0], four[1]

    eb.time_loop(step, levels(x) + levels(x), 4)


def changes_an_outsider_two_turns_later(eb, x):
    outsider = levels(x)[0]

    def step(both, n):
        both[1]["t"] = 2 * both[1]["t"]
        eb.add_misfit(outsider["t"])
        return outsider, both[0]

    eb.time_loop(step, levels(x), 4)


@pytest.mark.parametrize(
    "case",
    [
        reads_a_copy,
        reads_another_copy,
        reads_the_originals_original,
        reads_a_copy_during_a_passing_change,
        changes_what_no_turn_left,
        changes_a_swapped_level,
        changes_a_level_after_no_steps,
        changes_a_level_after_an_early_end,
        returns_a_level_twice_through_when,
        holds_a_level_twice_two_turns_later,
        changes_an_outsider_two_turns_later,
    ],
)
def test_a_name_that_cannot_follow_is_refused(traced, case):
    with pytest.raises(eb.TraceError, match=r"in place|holds twice"):
        traced(case)


@pytest.mark.parametrize("case", [reads_a_copy, reads_another_copy, reads_the_originals_original])
def test_another_name_still_gives_what_the_loop_leaves_alone(traced, case):
    def of_depth(eb, x):
        case(eb, x, "depth")

    assert traced(of_depth) == plain(of_depth)


def changes_the_other_level(eb, x):
    changes_a_swapped_level(eb, x, 1001, 1)
    changes_a_swapped_level(eb, x, 1000, 0)


def goes_on_after_a_spin_up(eb, x):
    both = eb.time_loop(leapfrog, levels(x), 9, until=lambda both: both[1]["t"] > 4)
    both[1]["t"] = 0.9 * both[1]["t"]
    old, now = eb.time_loop(leapfrog, both, 4)
    eb.add_misfit(old["t"] + 2 * now["t"])


def swaps_on_a_condition(eb, x):
    def step(both, n):
        both[0]["t"] = both[0]["t"] + 0.5 * both[1]["t"]
        return eb.when(n % 3 == 0, lambda: both, lambda: both[::-1])

    old, now = eb.time_loop(step, levels(x), 5)
    eb.add_misfit(old["t"] + 2 * now["t"])


def changes_a_solution_in_a_step(eb, x):
    ocean = {"fields": levels(x)[1]}

    def step(state, n):
        ocean["fields"] = eb.while_loop(
            lambda s: s["t"] > 2, lambda s: s | {"t": s["t"] / 2}, ocean["fields"], most=9
        )
        ocean["fields"]["t"] = 1.5 * ocean["fields"]["t"]
        return state

    eb.add_misfit(eb.time_loop(step, ocean, 5)["fields"]["t"])


def goes_on_after_swaps_that_the_job_counts(eb, x):
    def step(both, n):
        both[0]["t"] = both[0]["t"] + 5
        return eb.while_loop(lambda both: both[1]["t"] > 1, sweep, both, most=9)

    def sweep(both):
        both[0]["t"] = both[1]["t"] / 4 + both[0]["t"] / 8
        return both[::-1]

    old, now = eb.time_loop(step, eb.time_loop(step, levels(x), 3), 3)
    eb.add_misfit(old["t"] + 2 * now["t"])


def halved(eb, start, limit):
    return eb.while_loop(lambda s: s["t"] > limit, lambda s: s | {"t": s["t"] / 2}, start, most=9)


def sets_a_solution_beside_its_start(eb, x, limit=2, guess=lambda now: now):
    def step(both, n):
        old, now = both
        new = halved(eb, guess(now), limit)
        new["t"] = 2 * new["t"] + old["t"]
        return now, new

    old, now = eb.time_loop(step, levels(x), 4)
    eb.add_misfit(old["t"] + 2 * now["t"])


def sets_a_solution_from_a_fixed_guess(eb, x):
    rest = levels(x)[1]
    sets_a_solution_beside_its_start(eb, x, guess=lambda _: rest)


def takes_no_turn_from_a_copy(eb, x):
    sets_a_solution_beside_its_start(eb, x, 1000, dict)


def takes_no_turn_in_another_loop(eb, x):
    mixed = eb.while_loop(lambda s: s["t"] > 9, lambda s: {"t": s["t"] - 1}, {"t": x[0]}, most=9)
    mixed["t"] = 2 * mixed["t"]
    eb.add_misfit(mixed["t"])
    sets_a_solution_beside_its_start(eb, x)


@pytest.mark.parametrize(
    "case",
    [
        goes_on_after_swaps_that_the_job_counts,
        takes_no_turn_from_a_copy,
        changes_the_other_level,
        goes_on_after_a_spin_up,
        swaps_on_a_condition,
        changes_a_solution_in_a_step,
    ],
)
def test_parts_that_are_never_one_may_be_changed(traced, case):
    assert traced(case) == pytest.approx(plain(case), rel=1e-14)


@pytest.mark.xfail(strict=True, raises=eb.TraceError, reason="the solver may take no turn")
@pytest.mark.parametrize(
    "case",
    [
        sets_a_solution_beside_its_start,
        sets_a_solution_from_a_fixed_guess,
        takes_no_turn_in_another_loop,
    ],
)
def test_a_solution_may_be_changed_beside_its_start(traced, case):
    assert traced(case) == pytest.approx(plain(case), rel=1e-14)


def test_a_solution_that_is_its_start_is_refused(traced):
    with pytest.raises(eb.TraceError, match=r"in place|holds twice"):
        traced(lambda eb, x: sets_a_solution_beside_its_start(eb, x, 1000))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="every instruction is watched")
def test_a_solution_may_be_asked_for_its_type_at_full_speed(traced):
    debuggers = set()

    def case(eb, x):
        debuggers.add(gettrace())
        solution = halved(eb, levels(x)[1], 2)
        eb.add_misfit(solution["t"] if type(solution) is dict else solution)

    traced(case)
    assert debuggers == {gettrace()}


@pytest.mark.parametrize("has_another_change", [False, True])
@pytest.mark.parametrize(
    "copied",
    [lambda a, b: halved(eb, a, 1000), lambda a, b: eb.when(a["t"] > 0, lambda: a, lambda: b)],
)
def test_a_change_behind_a_test_of_type_is_not_missed(traced, copied, has_another_change):
    def case(eb, x):
        start, other = levels(x)
        if type(result := copied(start, other)) is dict:
            result["t"] = 2 * result["t"]
        if has_another_change:
            result["depth"] = result["depth"] + 1
        eb.add_misfit(start["t"] + has_another_change * result["t"])

    with pytest.raises(eb.TraceError, match="`isinstance`"):
        traced(case)


def test_nor_is_one_in_a_model_that_draws_numbers(traced):
    draws = random.Random(0)

    def case(eb, x):
        if type(result := halved(eb, start := levels(x)[1], 1000)) is dict:
            result["t"] = 2 * result["t"]
        eb.add_misfit(start["t"] + 1e-9 * draws.random())

    with pytest.raises(eb.TraceError, match="`isinstance`"):
        traced(case)


def test_a_change_that_is_taken_back_behind_a_test_of_type_is_made_to_a_copy(traced):
    def case(eb, x, copied=lambda result: result):
        result = halved(eb, start := levels(x)[1], 1000)
        result = copied(result) if type(result) is dict else {"t": 0.0}
        old, result["t"] = result["t"], 5.0
        eb.add_misfit(start["t"])
        result["t"] = old

    assert traced(case) == plain(lambda eb, x: case(eb, x, dict)) != plain(case)


def test_a_solution_may_be_changed_by_its_slots(traced):
    state = dataclasses.make_dataclass("State", ["t"], slots=True)

    def case(eb, x):
        solution = eb.while_loop(lambda s: s.t > 2, lambda s: state(s.t / 2), state(x[1]), most=9)
        for name in solution.__slots__:
            setattr(solution, name, 3 * getattr(solution, name))
        eb.add_misfit(solution.t)

    assert traced(case) == plain(case)


def test_a_model_that_changes_a_solution_may_draw_numbers(traced):
    draws = random.Random(0)

    def case(eb, x):
        solution = halved(eb, levels(x)[1], 2)
        solution["t"] = solution["t"] + 1e-9 * draws.random()
        eb.add_misfit(solution["t"])

    assert traced(case) == pytest.approx(1.5)


@pytest.mark.xfail(strict=True, raises=eb.TraceError, reason="only the careful trace differs")
def test_and_may_toss_a_coin(traced):
    tosses = itertools.cycle([1, -1])

    def case(eb, x):
        solution = halved(eb, levels(x)[1], 2)
        solution["t"] = solution["t"] + 1e-9 * next(tosses)
        eb.add_misfit(solution["t"])

    assert traced(case) == pytest.approx(1.5)


def test_a_flag_for_the_first_step_is_refused_beside_a_solver(traced):
    scheme = {"is_first": True}

    def case(eb, x):
        def step(now, n):
            dt, scheme["is_first"] = 0.5 if scheme["is_first"] else 1.0, False
            new = halved(eb, now, 1)
            return {"t": new["t"] + dt * x[0]}

        eb.add_misfit(eb.time_loop(step, {"t": x[1]}, 3)["t"])

    with pytest.raises(eb.TraceError):
        traced(case)


def test_a_flag_for_the_first_step_is_refused_beside_a_solution_that_is_kept(traced):
    scheme = {"is_first": True}

    def case(eb, x):
        def step(both, n):
            dt, scheme["is_first"] = 0.5 if scheme["is_first"] else 1.0, False
            old, now = both
            new = halved(eb, now, 1)
            new["t"] = 2 * new["t"] + dt * old["t"]
            return now, new

        eb.add_misfit(eb.time_loop(step, ({"t": x[0]}, {"t": x[1]}), 3)[1]["t"])

    with pytest.raises(eb.TraceError):
        traced(case)


def test_a_flag_for_the_first_step_is_refused_beside_a_solver_and_sub_steps(traced):
    scheme = {"is_first": True}

    def sub_step(both, turn):
        both[1]["t"] = both[1]["t"] + both[0]["t"]
        return both

    def case(eb, x):
        def step(now, n):
            dt, scheme["is_first"] = 0.5 if scheme["is_first"] else 1.0, False
            _, new = eb.for_loop(sub_step, (now, halved(eb, now, 1)), 2)
            return {"t": new["t"] + dt * x[0]}

        eb.add_misfit(eb.time_loop(step, {"t": x[1]}, 3)["t"])

    with pytest.raises(eb.TraceError):
        traced(case)


def test_a_second_loop_refuses_a_level_that_the_first_may_hold_twice(traced):
    def case(eb, x):
        outsider = levels(x)[0]
        both = eb.time_loop(lambda both, n: (outsider, both[0]), levels(x), 3)
        eb.add_misfit(eb.time_loop(leapfrog, both, 3)[0]["t"])

    with pytest.raises(eb.TraceError, match="holds twice"):
        traced(case)


def test_a_start_from_outside_the_model_is_left_as_it_was(traced):
    ocean = {"a": {"t": 1.0}, "b": {"t": 2.0}, "c": {"t": 4.0}}

    def case(eb, x):
        def sub_step(_, turn):
            ocean["c"] = {"t": ocean["c"]["t"] + x[1]}
            return ocean

        def step(_, n):
            ocean["a"], ocean["b"], ocean["c"] = ocean["b"], ocean["c"], ocean["a"]
            return eb.for_loop(sub_step, ocean, 2)

        eb.add_misfit(eb.time_loop(step, ocean, 3)["c"]["t"])

    assert [traced(case), traced(case)] == [plain(case)] * 2


@dataclasses.dataclass
class Layer:
    t: object
    depth: object
    density = property(lambda self: 2 * self.t)


class CachedLayer(Layer):
    density = functools.cached_property(lambda self: 2 * self.t)


def levels_that_move(kind, eb, x):
    def step(both, n):
        old, now = both
        now.t = 0.5 * now.t
        return now, kind(now.density + old.density, now.depth)

    eb.add_misfit(eb.time_loop(step, tuple(kind(**level) for level in levels(x)), 4)[1].t)


def outdated_before_a_branch(kind, eb, x):
    layer = kind(x[0], x[1])
    layer.t = layer.density + 1
    eb.add_misfit(either(eb, x, layer, kind(x[1], x[1])).density)


def outdated_in_a_new_part(kind, eb, x):
    def step(layer, n):
        new = kind(layer.density, layer.depth)
        new.t = new.density + 1
        return new

    eb.add_misfit(eb.time_loop(step, kind(x[0], x[1]), 3).t)


def filled_through_a_copy(kind, eb, x):
    def step(layer, n):
        layer.t = layer.t + either(eb, x, layer, kind(x[1], x[1])).density
        return layer

    eb.add_misfit(eb.time_loop(step, kind(x[0], x[1]), 3).t)


@pytest.mark.parametrize(
    "case",
    [levels_that_move, outdated_before_a_branch, outdated_in_a_new_part, filled_through_a_copy],
)
def test_what_is_copied_may_have_a_property_but_no_cache(traced, case):
    with pytest.raises(eb.TraceError, match=r"`CachedLayer\.density`.*Make it a `property`"):
        traced(functools.partial(case, CachedLayer))
    assert traced(functools.partial(case, Layer)) == plain(functools.partial(case, Layer))


@pytest.mark.parametrize("copy", [eb.stop_gradient, eb.custom_gradient(print)(lambda x: x.t)])
def test_nor_may_what_a_function_copies_have_a_cache(traced, copy):
    with pytest.raises(eb.TraceError, match="is a `cached_property`"):
        traced(lambda eb, x: copy(CachedLayer(x[0], x[1])))


def test_an_enum_may_be_changed_by_another_name(traced):
    def case(eb, x):
        ocean = {"phase": Phase.SPIN_UP, "t": x[0]}

        def step(state, n):
            ocean["t"], ocean["phase"] = state["t"] * state["phase"], Phase.RUN
            return state

        eb.add_misfit(eb.time_loop(step, ocean, 3)["t"])

    assert traced(case) == plain(case)


def random_case(seed):
    """Two loops that move, copy and change three levels, with a change and a read after each."""

    def case(eb, x):
        draw = random.Random(seed)
        names = [{"t": x[i % 2] + i} for i in range(3)]
        for _ in range(2):
            step = random_step(eb, draw, draw.choice([*names, None, None, None]))
            names += eb.time_loop(step, tuple(draw.sample(names, 3)), draw.randrange(5))
            draw.choice(names)["t"] = draw.random() * x[1]
            eb.add_misfit(draw.choice(names)["t"])

    return case


def random_step(eb, draw, watch):
    changed, copied, order = draw.randrange(6), draw.randrange(4), draw.sample(range(3), 3)

    def step(state, n):
        if changed < 3:
            state[changed]["t"] = state[changed]["t"] + 0.5 * state[0]["t"]
        eb.add_misfit((state[1] if watch is None else watch)["t"])
        return tuple(dict(state[i]) if i == copied else state[i] for i in order)

    return step


def test_random_models_are_right_or_refused(traced):
    answers = {}
    for seed in range(150):
        try:
            answers[seed] = traced(random_case(seed))
        except eb.TraceError:
            continue
    assert answers == pytest.approx({seed: plain(random_case(seed)) for seed in answers}, rel=1e-13)
    assert len(answers) >= 50
