"""A loop has the slopes of its turns, and must say so if a test of its state can skip them."""

import numpy as np
import pytest

import ebbtide as eb

pytestmark = pytest.mark.filterwarnings("ignore:.*never took a turn")
ASKED = r'test_loop_slopes\.py:\d+.*`fixed_point`.*`slopes="turns"`'
INPUTS = {"k": np.full((1, 2), 0.5)}


def model_of(function, **word):
    def model(comm, inputs):
        level = function(comm, eb.Grid(comm, (1, 2)).read(inputs["k"]), **word)
        eb.add_misfit(level / 2)

    return model


@pytest.fixture
def products(cluster):
    """The slope of the model's level at 0.5 in each way, and its curvature."""

    def run(model, ranks=1, **options):
        options |= {"cluster": cluster, "threads": 2, "progress": False, "interpret": True}
        options |= {"wrt": "k", "ranks": ranks}
        lin = eb.linearize(model, INPUTS, **options)
        return (
            lambda: float(eb.gradient(model, INPUTS, **options).gradient["k"].sum()),
            lambda: float(lin.vjp({"misfit": 1})["k"].sum()),
            lambda: lin.jvp({"k": 1})["misfit"],
            lambda: float(lin.hvp({"k": 1})["k"].sum()),
        )

    return run


def relax(k, h):
    """One turn towards the level 1 / k."""
    return h + 0.2 * (1 - k * h)


def until(is_far, start=1.0):
    def level(comm, k, **word):
        def goes_on(h):
            return is_far(comm, 1 - k * h)

        first = start * eb.ones(k.shape)
        return eb.while_loop(goes_on, lambda h: relax(k, h), first, most=400, **word)

    return level


def by_a_norm(comm, residual):
    return np.sqrt(comm.sum(residual**2)) > 5e-10


def by_its_change(comm, k, **word):
    def turn(state):
        h = relax(k, state[0])
        return h, comm.sum(abs(h - state[0]))

    first = eb.ones(k.shape), 1.0
    return eb.while_loop(lambda state: state[1] > 1e-11, turn, first, most=400, **word)[0]


def by_a_bound(comm, k, **word):
    """The bound on its residual serves only the test."""

    def turn(state):
        return relax(k, state[0]), state[1] * (1 - 0.2 * k)

    first = eb.ones(k.shape), 1 - k
    return eb.while_loop(lambda state: by_a_norm(comm, state[1]), turn, first, most=400, **word)[0]


def in_one_turn(comm, k, **word):
    def is_far(h):
        return comm.sum(abs(1 - k * h)) > 1e-9

    return eb.while_loop(is_far, lambda _: 1 / k, eb.ones(k.shape), most=1, **word)


def in_a_branch(comm, residual):
    return eb.when(comm.sum(residual) < 9, lambda: by_a_norm(comm, residual), lambda: True)


def in_a_loop(comm, residual):
    return eb.for_loop(lambda _, turn: by_a_norm(comm, residual), True, 2)


def in_each_step(comm, k, **word):
    return eb.time_loop(lambda _, n: until(by_a_norm)(comm, k, **word), 0 * k, 2)


def skipping(skip):
    """A fixed count of turns, of which `skip` passes over those after convergence."""

    def level(comm, k, **word):
        def turn(h, _):
            return skip(~by_a_norm(comm, 1 - k * h), h, 0.2 * (1 - k * h))

        return eb.for_loop(turn, eb.ones(k.shape), 400, **word)

    return level


def with_a_flag(comm, k, **word):
    def turn(state, _):
        h = np.where(state[1], state[0], relax(k, state[0]))
        return h, state[1] | (abs(1 - k * h) < 5e-10)

    return eb.for_loop(turn, (eb.ones(k.shape), k < 0), 400, **word)[0]


TESTING = {
    "skipped by `where`": skipping(lambda done, h, change: np.where(done, h, h + change)),
    "by a branch": skipping(lambda done, h, change: eb.when(done, lambda: h, lambda: h + change)),
    "by a change of zero": skipping(lambda done, h, change: h + np.where(done, 0, change)),
    "by a factor": skipping(lambda done, h, change: h - (1 - done * 1.0) * -change),
    "under a floor": skipping(
        lambda done, h, change: np.maximum(np.where(done, h, h + change), 0.1)
    ),
    "in the logarithm": skipping(lambda done, h, change: h * np.exp(np.where(done, 0, change / h))),
    "under a mask": skipping(lambda done, h, change: np.where(h > 0, h + ~done * change, 1.0)),
    "in an inner loop": skipping(
        lambda done, h, change: eb.for_loop(lambda x, _: np.where(done, x, x + change / 2), h, 2)
    ),
    "by a flag in the state": with_a_flag,
    "a norm": until(by_a_norm),
    "a sign": until(lambda comm, r: comm.sum(r) > 5e-10),
    "any cell": until(lambda comm, r: comm.sum(abs(r) > 5e-10) > 0),
    "in a branch": until(in_a_branch),
    "in a loop": until(in_a_loop),
    "a change in the state": by_its_change,
    "state that serves only the test": by_a_bound,
    "only the new state": in_one_turn,
    "in each step": in_each_step,
}


@pytest.mark.parametrize(("ranks", "plain_ranks"), [(1, False), (2, True)])
@pytest.mark.parametrize("case", TESTING)
def test_a_loop_that_tests_its_state_needs_the_word(products, case, ranks, plain_ranks):
    for product in products(model_of(TESTING[case]), ranks, plain_ranks=plain_ranks):
        with pytest.raises(eb.InputError, match=ASKED):
            product()
    meant = products(model_of(TESTING[case], slopes="turns"), ranks, plain_ranks=plain_ranks)
    assert [product() for product in meant] == pytest.approx([-4, -4, -4, 16], rel=1e-5)


def bisected(comm, k, **word):
    def halve(bounds, _):
        middle = (bounds[0] + bounds[1]) / 2
        is_low = k * middle < 1
        return np.where(is_low, middle, bounds[0]), np.where(is_low, bounds[1], middle)

    return eb.for_loop(halve, (eb.zeros(k.shape), 9 * eb.ones(k.shape)), 60, **word)[0]


def by_signs(comm, k, **word):
    def halve(state, _):
        return state[0] + np.sign(1 - k * state[0]) * state[1], state[1] / 2

    return eb.for_loop(halve, (4.4 * eb.ones(k.shape), 2.2), 60, **word)[0]


def by_half_steps(comm, k, scale=1.0, **word):
    """The state and `k` meet only in the test."""

    def halve(state, _):
        return state[0] + np.where(1 / state[0] > k, state[1], -state[1]), state[1] / 2

    first = 4.4 * scale * eb.ones(k.shape)
    return eb.for_loop(halve, (first, first / 2), 60, **word)[0]


def test_so_does_a_bisection_whose_bounds_have_slopes(products):
    for product in products(model_of(lambda comm, k: by_half_steps(comm, k, 2 * k))):
        with pytest.raises(eb.InputError, match=ASKED):
            product()


def test_so_does_a_solver_that_skips_each_unknown_by_itself(products):
    def model(comm, inputs):
        k = inputs["k"][0]

        def turn(h, _):
            left = 1 - k * h
            return np.stack([np.where(abs(left[i]) < 1e-9, h[i], h[i] + left[i]) for i in (0, 1)])

        eb.add_misfit(eb.for_loop(turn, eb.ones(2), 60))

    for product in products(model):
        with pytest.raises(eb.InputError, match=ASKED):
            product()


def steps_by_the_turn(comm, k):
    def turn(h, n):
        return h + np.where(1 / h > k, 1, -1) * 4.4 * k * 0.5**n

    return eb.for_loop(turn, 8.8 * k, 60)


def as_a_system(comm, k):
    def turn(h, _):
        left = (1 - k * h)[0]
        return h + np.linalg.solve(np.eye(2) * k, np.where(abs(left) < 1e-9, 0, left))

    return eb.for_loop(turn, 2 * eb.ones(k.shape), 9)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="no skip shows in its turn")
@pytest.mark.parametrize("solver", [steps_by_the_turn, as_a_system])
def test_so_does_every_solver(products, solver):
    with pytest.raises(eb.InputError, match=ASKED):
        products(model_of(solver))[0]()


def with_a_history(comm, k, **word):
    """Its turns name their rows, so the compiler writes them out."""

    def turn(state, turn):
        residual = 1 - k * state[0]
        h = np.where(abs(residual) < 1e-9, state[0], state[0] + residual / k)
        return h, state[1].at[turn].set(residual)

    h, history = eb.for_loop(turn, (2 * eb.ones(k.shape), eb.zeros((3, *k.shape))), 3, **word)
    return h + 0 * eb.stop_gradient(history[2])


@pytest.mark.parametrize("solver", [bisected, by_signs, by_half_steps, with_a_history])
def test_so_does_one_whose_turns_have_no_slope(products, solver):
    for product in products(model_of(solver)):
        with pytest.raises(eb.InputError, match=ASKED):
            product()
    assert [product() for product in products(model_of(solver, slopes="turns"))] == [0] * 4

    def as_a_guess(comm, k):
        return eb.fixed_point(comm, lambda h: relax(k, h), solver(comm, k))

    found = [product() for product in products(model_of(as_a_guess))[:3]]
    assert found == pytest.approx([-4] * 3, rel=1e-6)


def overseen(goes_on, is_by_tag):
    """Rank 1 iterates for as long as rank 0, which has no state of its own, tells it to."""

    def model(comm, inputs):
        k = inputs["k"][0, 0]

        def judge(state):
            more = goes_on(comm.recv((), 1), state[1]) * 1
            comm.send(0.0 if is_by_tag else 1.0 * more, 1, more if is_by_tag else 1)
            return more, state[1] + 1

        def iterate(state):
            h, status = relax(k, state[1]), eb.Status()
            comm.send(1 - k * h, 0)
            more = comm.recv((), 0, eb.ANY_TAG if is_by_tag else 1, status=status)
            return (status.tag if is_by_tag else more) > 0, h

        if comm.rank:
            h = eb.while_loop(lambda state: state[0], iterate, (True, 1.0), most=400)[1]
            eb.add_misfit(h, compare=False)
        else:
            eb.while_loop(lambda state: state[0] > 0, judge, (1, 0), most=400)

    return model


@pytest.mark.parametrize("is_by_tag", [False, True])
def test_so_does_one_that_another_rank_stops_for_its_residual(products, is_by_tag):
    for product in products(overseen(lambda residual, _: residual > 1e-9, is_by_tag), 2):
        with pytest.raises(eb.InputError, match=ASKED):
            product()
    counted = products(overseen(lambda _, turns: turns < 299, is_by_tag), 2)
    assert [product() for product in counted[:3]] == pytest.approx([-4] * 3)


def test_the_word_gives_the_slopes_of_the_turns_from_any_start(products):
    def slopes(start):
        level = model_of(until(by_a_norm, start), slopes="turns")
        return [product() for product in products(level)[:3]]

    assert slopes(2.0) == [0, 0, 0]
    # Each of these 26 turns leaves nine tenths of what the slope lacks.
    assert slopes(2 + 1e-8) == pytest.approx([-4 * (1 - 0.9**26)] * 3)


def counted(comm, k):
    turns = np.ceil(4 * comm.sum(k))
    return eb.while_loop(lambda s: s[1] < turns, lambda s: (s[0] + k, s[1] + 1), (k, 0), most=9)[0]


def on_a_clock(comm, k):
    return eb.while_loop(lambda s: s[1] < 1, lambda s: (s[0] + k, s[1] + 0.25), (k, 0.0), most=9)[0]


def hidden_in_a_branch(comm, r):
    return eb.when(eb.stop_gradient(comm.sum(r)) < 9, lambda: hidden(comm, r), lambda: True)


def hidden(comm, residual):
    return by_a_norm(comm, eb.stop_gradient(residual))


def substeps(turn):
    return lambda comm, k: eb.for_loop(lambda h, n: turn(k, h, n), k, 2)


def masked_in_each_step(comm, k):
    def step(h, _):
        wet = h > 0
        return eb.for_loop(lambda h, _: np.where(wet, h + k, h), h, 2)

    return eb.time_loop(step, k, 2)


WORDLESS = {
    "an upwind choice": (substeps(lambda k, h, n: h + np.where(h > 0, k, 2 * k)), 3),
    "a spillway": (substeps(lambda k, h, n: h / 2 + np.where(h > 0.1, k, 0)), 1.75),
    "a floor": (substeps(lambda k, h, n: np.maximum(h + k, 0)), 3),
    "a running maximum": (substeps(lambda k, h, n: np.where(h > k * n * 3, h, k * n * 3)), 3),
    "a test of the turn": (substeps(lambda k, h, n: np.where(n > 0, h + k, h)), 2),
    "a mask that is made before the loop": (masked_in_each_step, 5),
    "a time loop": (lambda comm, k: eb.time_loop(lambda h, n: np.where(h > 0, h + k, h), k, 2), 3),
    "a count that is made beforehand": (counted, 5),
    "a clock with no derivative": (on_a_clock, 5),
    "a hidden test": (until(hidden), -4),
    "one that a branch hides": (until(hidden_in_a_branch), -4),
    "state with no derivative": (
        lambda comm, k: k * until(by_a_norm)(comm, eb.stop_gradient(k)),
        2,
    ),
    "an equation": (lambda comm, k: eb.fixed_point(comm, lambda h: relax(k, h), 2 + 0 * k), -4),
}


@pytest.mark.parametrize("ranks", [1, 2])
@pytest.mark.parametrize("case", WORDLESS)
def test_other_loops_need_none(products, case, ranks):
    function, slope = WORDLESS[case]
    found = [product() for product in products(model_of(function), ranks)[:3]]
    assert found == pytest.approx([slope] * 3, rel=1e-6)


def test_nor_does_the_curvature_of_a_running_maximum(products):
    highest = substeps(lambda k, h, n: np.maximum(h, 4 * n * k * k))
    assert products(model_of(highest))[3]() == pytest.approx(8)


def test_nor_does_one_that_polls_for_a_message(products):
    def model(comm, inputs):
        comm.send(inputs["k"][0, comm.rank] ** 2, 1 - comm.rank)
        start = False, 0.0, comm.irecv((), 1 - comm.rank)
        last = eb.while_loop(lambda s: ~s[0], lambda s: (*s[2].test(), s[2]), start, most=3)
        eb.add_misfit(last[1], compare=False)

    assert products(model, 2)[0]() == 2


def test_a_plain_run_needs_none_and_a_plan_is_refused(forward):
    model = model_of(until(by_a_norm))
    assert forward(model, INPUTS, ranks=1, interpret=True).misfit == pytest.approx(2)
    with pytest.raises(eb.InputError, match=ASKED):
        eb.plan(model, INPUTS, ranks=1, wrt="k")


def test_one_loop_does_not_speak_for_another_at_its_line(products):
    def both(comm, k):
        return until(by_a_norm)(comm, k, slopes="turns") + until(by_a_norm, 2.0)(comm, k)

    with pytest.raises(eb.InputError, match=ASKED):
        products(model_of(both))[0]()


def test_there_is_no_other_word(forward):
    with pytest.raises(eb.TraceError, match="can only be"):
        eb.trace(model_of(until(by_a_norm), slopes="equation"), INPUTS, ranks=1)
    with pytest.raises(eb.InputError, match="the only word is `turns`"):
        forward(model_of(until(by_a_norm)), INPUTS, ranks=1, slopes="unstated")
