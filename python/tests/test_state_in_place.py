"""A body that changes its state in place gives what it gives in a plain `for` loop."""

import dataclasses
from collections import namedtuple

import numpy as np
import pytest
from plain_python import plain_loop

import ebbtide as eb


def while_loop(step, state, steps):
    def body(both):
        return step(*both), both[1] + 1

    return eb.while_loop(lambda both: both[1] < steps, body, (state, 0), most=steps)[0]


class Pond:
    def __init__(self, algae):
        self.fields = {"algae": algae, "deep": [algae]}

    def reads_through_self(self, fields, n):
        fields["algae"] = fields["algae"] + 0.1 * self.fields["algae"]
        return fields

    def writes_through_self(self, fields, n):
        self.fields["algae"] = 1.1 * fields["algae"]
        return fields

    def ignores_its_argument(self, _, n):
        self.fields["algae"] = 1.1 * self.fields["algae"]
        return self.fields

    def changes_an_inner_list(self, fields, n):
        fields["deep"][0] = 1.1 * self.fields["deep"][0]
        return {"algae": self.fields["deep"][0] + fields["algae"], "deep": fields["deep"]}

    def replaces_a_part_through_self(self, fields, n):
        self.fields["deep"] = [1.1 * self.fields["deep"][0]]
        return fields

    def replaces_a_part_and_returns_self(self, fields, n):
        fields["deep"] = [1.1 * fields["deep"][0]]
        return self.fields

    def changes_a_new_part_through_self(self, fields, n):
        fields["deep"] = [1.1 * fields["deep"][0]]
        self.fields["deep"][0] = self.fields["deep"][0] + fields["algae"]
        return fields

    def relaxes_to_the_start(self, fields, n):
        return fields | {"algae": 0.5 * fields["algae"] + 0.7 * self.fields["algae"]}


@dataclasses.dataclass
class Lake:
    heat: object

    def step(self, n):
        self.heat = 0.9 * self.heat
        return self


def pond(method):
    def case(loop, start):
        pond = Pond(start)
        last = loop(getattr(pond, method), pond.fields, 5)
        return last["algae"] + 2 * pond.fields["algae"] + 3 * pond.fields["deep"][0]

    return pytest.param(case, id=method)


def read_after_two_loops(loop, start):
    lake = Lake(start)
    loop(Lake.step, loop(Lake.step, lake, 3), 2)
    return lake.heat


def changed_by_an_inner_loop(loop, start):
    inner = plain_loop if loop is plain_loop else eb.for_loop

    def step(lake, n):
        inner(Lake.step, lake, 2)
        return lake

    return loop(step, Lake(start), 3).heat


def changed_by_a_loop_in_a_branch(loop, start):
    def step(lake, n):
        if loop is plain_loop:
            return plain_loop(Lake.step, lake, 2) if n > 0 else lake
        return eb.when(n > 0, lambda: eb.for_loop(Lake.step, lake, 2), lambda: lake)

    return loop(step, Lake(start), 3).heat


@pytest.mark.parametrize("loop", [eb.time_loop, eb.for_loop, while_loop])
@pytest.mark.parametrize(
    "case",
    [
        *(pond(name) for name in vars(Pond) if not name.startswith("_")),
        read_after_two_loops,
        changed_by_an_inner_loop,
        changed_by_a_loop_in_a_branch,
    ],
)
def test_it_means_what_it_means_in_python(gradient, case, loop):
    def model(comm, inputs):
        eb.add_misfit(case(loop, inputs["x"][:]))

    found = gradient(model, {"x": np.array([1.0, 2.0])}, wrt="x", interpret=True)
    assert found.misfit == pytest.approx(3 * case(plain_loop, 1.0), rel=1e-14)
    np.testing.assert_allclose(found.gradient["x"].values, case(plain_loop, 1.0), rtol=1e-14)


def test_a_grids_own_loop_follows_it_too(forward):
    def model(comm, inputs):
        eb.add_misfit(read_after_two_loops(eb.Grid(comm, (4, 4)).time_loop, 1.0))

    assert forward(model, {}, interpret=True).misfit == read_after_two_loops(plain_loop, 1.0)


def test_a_loops_test_sees_the_state_by_its_other_name(forward):
    def model(comm, inputs):
        lake = Lake(1.0)
        eb.while_loop(lambda _: lake.heat > 0.8, lambda now: now.step(0), lake, most=9)
        eb.add_misfit(lake.heat)

    assert forward(model, {}, interpret=True).misfit == 0.9 * 0.9 * 0.9


def test_ranks_may_start_from_one_object(forward):
    lake = Lake(1.0)

    def model(comm, inputs):
        eb.add_misfit(eb.time_loop(Lake.step, lake, 2).heat, own=True)

    assert forward(model, {}, ranks=2, interpret=True).misfit == 2 * 0.9 * 0.9
    assert lake == Lake(1.0)


def remembers_its_first_state(loop, start):
    first = {}
    return loop(lambda t, n: 0.9 * t + first.setdefault("t", t), start, 3)


def remembers_its_first_turn(loop, start):
    first = {}
    return loop(lambda t, n: t + first.setdefault("n", n), start, 3)


def reads_what_the_first_turn_left_behind(loop, start):
    lake = Lake(start)
    loop(lambda now, n: Lake(now.step(n).heat), lake, 3)
    return lake.heat


def reaches_what_the_first_turn_left_behind(loop, start):
    lake = Lake(start)
    return loop(lambda now, n: Lake(now.step(n).heat + lake.heat), lake, 3).heat


def holds_one_object_twice(loop, start):
    lake = Lake(start)
    return loop(lambda both, n: (both[0].step(n), both[1]), (lake, lake), 3)[1].heat


@pytest.mark.parametrize("loop", [eb.time_loop, eb.for_loop])
@pytest.mark.parametrize(
    "case",
    [
        remembers_its_first_state,
        remembers_its_first_turn,
        reads_what_the_first_turn_left_behind,
        reaches_what_the_first_turn_left_behind,
        holds_one_object_twice,
    ],
)
def test_what_one_trace_cannot_follow_is_refused(case, loop):
    with pytest.raises(eb.TraceError, match=r"^test_state_in_place\.py:\d+"):
        eb.trace(lambda comm, inputs: eb.add_misfit(case(loop, inputs["x"][...])), {"x": 1.0})


def test_a_body_may_keep_its_present_state_as_scratch(forward):
    held = {}

    def step(t, n):
        held.update(t=t, n=n)
        return held["t"] + held["n"]

    def model(comm, inputs):
        eb.add_misfit(eb.time_loop(step, 1.0, 4))

    assert forward(model, {}, interpret=True).misfit == 7


@dataclasses.dataclass
class Part:
    x: object


def coupled(loop, a, between=lambda state: state):
    ice = Part(a)

    def ocean_only(state, n):
        state["ocean"].x = state["ocean"].x * 0.5
        return state

    def both(state, n):
        state["ice"].x = state["ice"].x * 2
        state["ocean"].x = state["ocean"].x + ice.x
        return state

    return loop(both, between(loop(ocean_only, {"ocean": Part(a), "ice": ice}, 2)), 3)["ocean"].x


def staged(loop, a):
    water = Part(a)

    def step(state, n):
        part, total = state
        old, part.x = part.x, 2 * part.x
        total, part.x = total + water.x, old
        return part, total

    return loop(step, (water, a), 2)[1]


@pytest.mark.parametrize("case", [coupled, staged])
def test_a_part_that_ends_a_step_unchanged_keeps_its_names(gradient, case):
    def model(comm, inputs):
        eb.add_misfit(case(eb.time_loop, inputs["x"] * 1))

    found = gradient(model, {"x": 1.0}, wrt="x", interpret=True)
    assert found.misfit == found.gradient["x"] == case(plain_loop, 1.0)


def picked(a):
    def step(state, n):
        buffer = eb.when(n % 2 == 0, lambda: state[0], lambda: state[1])
        buffer.x = buffer.x * 2
        return state

    eb.time_loop(step, [Part(a), Part(a)], 3)


def ruled(a):
    @eb.custom_gradient(lambda arguments, result, cotangent: (cotangent,))
    def double(part):
        part.x = 2 * part.x
        return part

    eb.time_loop(lambda part, n: (double(part), part)[1], Part(a), 3)


@pytest.mark.parametrize(
    "case", [picked, ruled, lambda a: coupled(eb.time_loop, a, eb.stop_gradient)]
)
def test_a_change_to_a_copy_is_not_dropped(case):
    with pytest.raises(eb.TraceError, match="does not follow"):
        eb.trace(lambda comm, inputs: case(inputs["x"] * 1) and None, {"x": 1.0})


def test_a_copy_may_be_changed_in_place_of_its_original(forward):
    def step(part, n):
        part = eb.when(n == 1, lambda: Part(10 * part.x), lambda: part)
        part.x = part.x + 1
        return part

    def model(comm, inputs):
        eb.add_misfit(eb.time_loop(step, Part(1.0), 3).x)

    assert forward(model, {}, interpret=True).misfit == 22


class OtherPart(Part):
    pass


@pytest.mark.parametrize(
    "pair",
    [(Part(1.0), OtherPart(1.0)), [namedtuple("P", names)(1, 2) for names in ("u v", "v u")]],
)
def test_a_state_cannot_change_its_class(pair):
    def branching(comm, inputs):
        eb.when(inputs["x"] > 0, lambda: pair[0], lambda: pair[1])

    def looping(comm, inputs):
        eb.time_loop(lambda state, n: pair[1], pair[0], 2)

    for model in branching, looping:
        with pytest.raises(eb.TraceError, match="must return a"):
            eb.trace(model, {"x": 1.0})


def twice(loop, a):
    start = Part(a)
    return loop(lambda state, n: (Part(3 * state[0].x), state[1]), (start, start), 2)[0].x


def with_a_table(loop, a):
    forcing = {"tide": np.arange(3.0), "dt": 0.5}

    def step(state, n):
        return state[0] * (1 + forcing["dt"] * state[1]["tide"][n]), state[1]

    u, after = loop(step, (a, forcing), 3)
    return loop(lambda u, n: u * (1 + after["tide"][n]), u, 3)


def spun_up(loop, a):
    pond = Pond(a)

    def step(state, n):
        state["algae"] = state["algae"] * len(pond.fields)
        return state

    stop = dict if loop is plain_loop else eb.stop_gradient
    return loop(step, stop(loop(step, pond.fields, 2)), 3)["algae"]


@pytest.mark.parametrize("case", [twice, with_a_table, spun_up])
def test_unchanged_parts_and_unused_originals_do_no_harm(forward, case):
    def model(comm, inputs):
        eb.add_misfit(case(eb.time_loop, inputs["x"] * 1))

    assert forward(model, {"x": 1.0}, interpret=True).misfit == case(plain_loop, 1.0)


def test_a_flag_in_an_unchanged_part_is_traced(forward):
    def model(comm, inputs):
        _, after = eb.time_loop(lambda s, n: (s[0] + 1, s[1]), (0.0, {"is_dry": True}), 2)
        eb.add_misfit(np.where(~after["is_dry"], 1.0, 2.0))

    assert forward(model, {}, interpret=True).misfit == 2


def test_a_part_that_both_branches_pass_on_keeps_its_names(forward):
    def branching(state):
        ocean = state["ocean"]
        return eb.when(ocean.x > 0, lambda: state | {"ocean": Part(ocean.x)}, lambda: state)

    def model(comm, inputs):
        eb.add_misfit(coupled(eb.time_loop, inputs["x"] * 1, branching))

    assert forward(model, {"x": 1.0}, interpret=True).misfit == coupled(plain_loop, 1.0)


def test_a_change_to_a_local_object_that_when_has_picked():
    def step(state, n):
        x, y = Part(state[0]), Part(state[1])
        eb.when(n == 0, lambda: x, lambda: y).x = 5.0
        return x.x, y.x

    def model(comm, inputs):
        eb.add_misfit(sum(eb.time_loop(step, (1.0, 1.0), 2)))

    with pytest.raises(eb.TraceError, match="does not follow"):
        eb.trace(model, {})


def test_a_float_in_an_unchanged_part_is_traced(forward):
    def model(comm, inputs):
        _, after = eb.time_loop(lambda s, n: (s[0] + 1, s[1]), (0.0, {"ice": 0.5}), 2)
        eb.add_misfit(np.where(~(after["ice"] > 0), 1.0, 2.0))

    assert forward(model, {}, interpret=True).misfit == 2


def beside_its_start(use, copy=lambda start: start):
    def model(comm, inputs):
        start = {"h": inputs["x"] * 1}

        def step(state, n):
            state["h"] = state["h"] + use(start["h"])
            return state

        eb.add_misfit(eb.time_loop(step, eb.stop_gradient(copy(start)), 2)["h"])

    return model


def test_a_hidden_original_is_not_unequal_to_everything():
    with pytest.raises(eb.TraceError, match="does not follow"):
        eb.trace(beside_its_start(lambda h: np.where(h == 1, 1.0, 0.0)), {"x": 1.0})


def test_a_step_may_not_read_the_original_of_the_copy_that_it_changes():
    """It means 3 if `stop_gradient` copies, and 4 if it hands its argument on."""
    with pytest.raises(eb.TraceError, match="copy it yourself first"):
        eb.trace(beside_its_start(lambda h: h), {"x": 1.0})


def test_it_may_if_the_model_makes_the_copy(forward):
    assert forward(beside_its_start(lambda h: h, dict), {"x": 1.0}, interpret=True).misfit == 3


def test_both_branches_may_set_a_field_in_place(forward):
    def step(state, n):
        old = state["u"]

        def set_to(factor):
            state["u"] = factor * old
            return state

        return eb.when(n == 0, lambda: set_to(2), lambda: set_to(3))

    def model(comm, inputs):
        eb.add_misfit(eb.time_loop(step, {"u": inputs["x"] * 1}, 3)["u"])

    assert forward(model, {"x": 1.0}, interpret=True).misfit == 18


def test_a_dict_takes_the_order_that_its_step_gives(forward):
    def model(comm, inputs):
        last = eb.time_loop(lambda s, n: {"v": s["v"], "u": s["u"]}, {"u": 1.0, "v": 2.0}, 1)
        eb.add_misfit(next(iter(last.values())))

    assert forward(model, {}, interpret=True).misfit == 2
