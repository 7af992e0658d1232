"""A loop that starts near its answer fails a derivative. Other loops keep theirs."""

import re

import numpy as np
import pytest

import ebbtide as eb

pytestmark = pytest.mark.filterwarnings("ignore:.*never took a turn")
ROUGH = r"test_warm_loops\.py:\d+ starts so near its answer.*`fixed_point`.*`stop_gradient`"


@pytest.fixture
def products(cluster):
    """The slope of `function(comm, k)` at 0.5 in each way, and its curvature."""

    def run(function, ranks=1):
        def model(comm, inputs):
            eb.add_misfit(function(comm, eb.Grid(comm, (1, 2)).read(inputs["k"])) / 2)

        options = {"cluster": cluster, "threads": 2, "progress": False, "interpret": True}
        lin = eb.linearize(model, {"k": np.full((1, 2), 0.5)}, wrt="k", ranks=ranks, **options)
        return (
            lambda: float(lin.vjp({"misfit": 1})["k"].sum()),
            lambda: lin.jvp({"k": 1})["misfit"],
            lambda: float(lin.hvp({"k": 1})["k"].sum()),
        )

    return run


def relaxed(k):
    return lambda h: h + 0.2 * (1 - k * h)


def until(is_far):
    return lambda comm, k, h: eb.while_loop(
        lambda h: is_far(comm, 1 - k * h), relaxed(k), h, most=400
    )


def with_its_change(comm, k, h):
    def turn(state):
        h = relaxed(k)(state[0])
        return h, comm.sum(abs(h - state[0]))

    return eb.while_loop(lambda state: state[1] > 1e-10, turn, (h, 1.0), most=400)[0]


def in_each_step(comm, k, h):
    return eb.time_loop(lambda h, n: LOOPS["a norm"](comm, k, h), h, 3)


LOOPS = {
    "a norm": until(lambda comm, r: np.sqrt(comm.sum(r**2)) > 5e-10),
    "the greatest": until(lambda comm, r: comm.allreduce(abs(r).max(), eb.MAX) > 5e-10),
    "any cell": until(lambda comm, r: comm.sum(abs(r) > 5e-10) > 0),
    "a change in the state": with_its_change,
    "in each step": in_each_step,
}


@pytest.mark.parametrize("ranks", [1, 2])
@pytest.mark.parametrize("loop", LOOPS)
def test_only_a_cold_start_has_derivatives(products, loop, ranks):
    def level(start):
        return products(lambda comm, k: LOOPS[loop](comm, k, start * eb.ones(k.shape)), ranks)

    assert [product() for product in level(1.0)] == pytest.approx([-4, -4, 16], rel=1e-5)
    for product in *level(2 + 1e-8), *level(2.0):
        with pytest.raises(eb.RunError, match=ROUGH):
            product()


def heron(k, start):
    return eb.while_loop(
        lambda x: abs(x * x - k).max() > 1e-10, lambda x: (x + k / x) / 2, start, most=20
    )


def substeps(goes_on, start=0.0):
    def decay(comm, k):
        def turn(state):
            u, t = state
            dt = np.minimum(0.3 / abs(u).max(), start + 1 - t)
            return u - 1e-9 * dt * k, t + dt

        return eb.while_loop(lambda s: goes_on(s[1]), turn, (eb.ones(k.shape), start), most=9)[0]

    return decay, -1e-9


def after_a_cold_call(comm, k):
    return in_each_step(comm, k, in_each_step(comm, k, eb.ones(k.shape)))


def meant(comm, k):
    loop = until(lambda comm, r: abs(eb.stop_gradient(r)).max() > 5e-10)
    return loop(comm, k, 4 * k)


def damped(is_due):
    return lambda comm, k: eb.while_loop(is_due, lambda x: x - x * x / 9, 3 * k, most=9), 3


def below(limit):
    return damped(lambda x: (x * x).max() > limit)[0]


RIGHT = {
    "one turn of Newton's": (lambda comm, k: heron(k, 0.5**0.5 + 1e-8 + 0 * k), 0.5**0.5),
    "steps up to a time": substeps(lambda t: t < 1),
    "steps that nearly reach one": substeps(lambda t: abs(1 - t) > 1e-12),
    "a clock that starts late": substeps(lambda t: abs(86401 - t) > 1e-6, 86400.0),
    "a start that brings its slope": (after_a_cold_call, -4),
    "nothing to adjust": damped(lambda x: (x < 0).any()),
    "nothing to clip": damped(lambda x: np.linalg.norm(np.minimum(x - 1, 0)) > 1e-9),
    "a small limit": damped(lambda x: abs(1e-6 * x).max() > 1e-4),
    "nothing to limit": damped(lambda x: abs(x).max() > 5),
    "a limit from the inputs": (lambda comm, k: below(9 * k.max())(comm, k), 3),
    "turns that are meant": (meant, 4),
}


@pytest.mark.parametrize("case", RIGHT)
def test_other_loops_keep_their_slopes(products, case):
    function, slope = RIGHT[case]
    assert [product() for product in products(function)[:2]] == pytest.approx([slope] * 2, 1e-6, 0)


@pytest.mark.parametrize(("start", "tolerance"), [(2 + 2e-9, 5e-10), (2.005, 1e-3)])
def test_a_correction_is_warm_if_its_residual_starts_small(products, start, tolerance):
    def level(h):
        def solve(comm, k):
            def left(d):
                return 1 - k * (h + d)

            def is_far(d):
                return abs(left(d)).max() > tolerance

            return h + eb.while_loop(is_far, lambda d: d + left(d) / 5, eb.zeros(k.shape), most=400)

        return products(solve)[:2]

    assert [product() for product in level(1)] == pytest.approx([-4, -4], rel=0.02)
    for product in level(start):
        with pytest.raises(eb.RunError, match=ROUGH):
            product()


def lake(comm, k, h):
    return LOOPS["a norm"](comm, k, h + eb.zeros(k.shape))


def storm(start, is_kept, watched=0):
    """The outflow doubles in step 2. The misfit adds up the levels from one step on."""

    def levels(comm, k):
        def step(state, n):
            h = lake(comm, k * np.where(n < 2, 1, 2), state[0] if is_kept else start)
            return h, state[1] + (n >= watched) * h

        return eb.time_loop(step, (start + eb.zeros(k.shape), eb.zeros(k.shape)), 4)[1]

    return levels


UNEXCUSED = {
    "side by side": lambda comm, k: lake(comm, k, 1 + 0 * k) + lake(comm, k, 2 + 0 * k),
    "in a loop": lambda comm, k: eb.for_loop(lambda x, n: x + lake(comm, k, 1.0 + n), 0 * k, 2),
    "one guess for all steps": storm(2.0, False),
    "a storm after a spin-up": storm(2 + 1e-8, True),
}


@pytest.mark.parametrize("ranks", [1, 2])
@pytest.mark.parametrize("case", UNEXCUSED)
def test_a_warm_call_is_not_excused_by_a_cold_one(products, case, ranks):
    for product in products(UNEXCUSED[case], ranks):
        with pytest.raises(eb.RunError, match=ROUGH):
            product()


def test_a_warm_start_that_the_misfit_has_forgotten_does_no_harm(products):
    assert products(storm(2.0, True, 2))[0]() == pytest.approx(-4)
    assert [product() for product in products(storm(1.0, True))] == pytest.approx([-12, -12, 48])


SIGNED = {
    "a residual": lambda k, h: (1 - k * h).max() > 5e-10,
    "two sides": lambda k, h: (k * h < 1 - 5e-10).any(),
}


@pytest.mark.parametrize("test", SIGNED)
def test_a_loop_that_tests_no_magnitude_needs_a_cold_start_too(products, test):
    def level(start):
        def solve(comm, k):
            first = start * eb.ones(k.shape)
            return eb.while_loop(lambda h: SIGNED[test](k, h), relaxed(k), first, most=400)

        return products(solve)

    assert [product() for product in level(1.0)] == pytest.approx([-4, -4, 16], rel=1e-5)
    for product in *level(2 - 1e-8), *level(2.0):
        with pytest.raises(eb.RunError, match=ROUGH):
            product()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it is like a sea not yet forced")
def test_implicit_steps_may_begin_in_balance(products):
    def levels(comm, k):
        def step(old, n):
            def residual(h):
                return old + 1 + n - (1 + k) * h

            def is_far(h):
                return abs(residual(h)).max() > 1e-12

            return eb.while_loop(is_far, lambda h: h + residual(h) / 2, old, most=99)

        return eb.time_loop(step, 2 * eb.ones(k.shape), 2)

    assert products(levels)[0]() == pytest.approx(-8 / 3)


def test_a_relative_residual_hides_no_warm_start(products):
    def level(start):
        def solve(comm, k):
            def is_far(state):
                return np.linalg.norm(state[1]) / np.linalg.norm(state[0]) > 1e-9

            def turn(state):
                h, residual = state
                return h + residual / 5, residual - k * residual / 5

            h = start * eb.ones(k.shape)
            return eb.while_loop(is_far, turn, (h, 1 - k * h), most=400)[0]

        return products(solve)[:2]

    assert [product() for product in level(1.0)] == pytest.approx([-4, -4], rel=1e-5)
    for product in level(2 + 1e-8):
        with pytest.raises(eb.RunError, match=ROUGH):
            product()


@pytest.mark.xfail(strict=True, raises=eb.RunError, reason="it is like a guess that loses a slope")
def test_a_tide_may_start_from_a_resting_level(products):
    def levels(comm, k):
        def step(total, n):
            return total + heron(1 + k * np.sin(0.3 * n), eb.ones(k.shape))

        return eb.time_loop(step, eb.zeros(k.shape), 10)

    tide = np.sin(0.3 * np.arange(10))
    assert products(levels)[0]() == pytest.approx((tide / 2 / np.sqrt(1 + tide / 2)).sum())


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the cells that move excuse them")
def test_cells_that_a_turn_leaves_alone_have_their_slopes(products):
    def roots(comm, k):
        def is_off(x):
            return abs(x * x - 2 * k) > 1e-12

        def turn(x):
            return np.where(is_off(x), x / 2 + k / x, x)

        return eb.while_loop(lambda x: is_off(x).any(), turn, np.array([[1.0, 3]]), most=20)

    assert products(roots)[0]() == pytest.approx(1)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="it has moved, so it counts as settled"
)
def test_a_cold_start_may_settle_its_value_in_one_turn(products):
    def mixed(comm, k):
        def residual(x):
            return k - x + (x[:, ::-1] - x) / 4

        def is_far(x):
            return abs(residual(x)).max() > 1e-10

        x = eb.while_loop(is_far, lambda x: x + residual(x), eb.zeros(k.shape), most=99)
        return 2 * x[0, 0]

    assert products(lambda comm, k: mixed(comm, k * [1, 0] + [0, 0.5]))[0]() == pytest.approx(5 / 6)


@pytest.mark.xfail(strict=True, raises=eb.RunError, reason="only a further turn could show it")
def test_one_turn_that_just_meets_its_tolerance_may_settle_a_tangent(products):
    tangent = products(lambda comm, k: heron(k, 0.5**0.5 + 5e-7 + 0 * k))[1]
    assert tangent() == pytest.approx(0.5**0.5)


def test_a_passenger_at_rest_has_the_slope_of_the_turns_taken(products):
    def tracer(comm, k):
        def turn(state):
            u, c = state
            return (u + k) / 2, (1 - u / 5) * c + k - 0.5

        rest = eb.zeros(k.shape)
        return eb.while_loop(lambda s: abs(s[0] - k).max() > 1e-8, turn, (rest, rest), most=999)[1]

    slope = 0.0
    for n in range(26):
        slope = (1 - (1 - 0.5**n) / 10) * slope + 1
    assert [product() for product in products(tracer)[:2]] == pytest.approx([slope, slope])


@pytest.mark.xfail(strict=True, raises=eb.RunError, reason="it moves little, so it seems warm")
def test_convection_leaves_stable_layers_alone(products):
    def column(comm, k):
        def excess(rho):
            return (rho[:-1] > rho[1:]) * abs(rho[:-1] - rho[1:])

        def turn(rho):
            flux = np.where(excess(rho) > 1e-8, (rho[:-1] - rho[1:]) / 4, 0)
            return rho - np.pad(flux, (0, 1)) + np.pad(flux, (1, 0))

        start = 1027 + 1e-3 * (np.array([1, 1, 2]) + k.mean() * np.array([1, 0, 0]))
        return 2e3 * eb.while_loop(lambda rho: excess(rho).max() > 1e-8, turn, start, most=999)[0]

    assert products(column)[0]() == pytest.approx(0.5, 1e-4)


def test_a_loop_that_its_count_ends_has_the_slope_of_those_turns(products):
    def level(comm, k):
        def residual(h):
            return 1025 + 1e-3 * k - h

        def goes_on(state):
            return (state[1] < 9) & (abs(residual(state[0])).max() > 1e-12)

        def turn(state):
            return state[0] + residual(state[0]) / 2, state[1] + 1

        return 1e3 * eb.while_loop(goes_on, turn, (1023.97 * eb.ones(k.shape), 0), most=999)[0]

    assert products(level)[0]() == pytest.approx(1 - 0.5**9)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no turn has derived it")
@pytest.mark.parametrize("is_in_branch", [False, True])
def test_a_loop_at_rest_may_derive_a_flux(products, is_in_branch):
    def fluxes(comm, k):
        def step(total, n):
            def is_far(state):
                far = abs(state[0] - (k - 0.5 + n)).max() > 1e-10
                return eb.when(n >= 0, lambda: far, lambda: True) if is_in_branch else far

            def turn(state):
                h = (state[0] + k - 0.5 + n) / 2
                return h, 3 * h

            rest = eb.zeros(k.shape)
            return total + eb.while_loop(is_far, turn, (rest, rest), most=99)[1]

        return eb.time_loop(step, eb.zeros(k.shape), 2)

    assert products(fluxes)[0]() == pytest.approx(6)


@pytest.mark.xfail(strict=True, raises=eb.RunError, reason="its tangent is not known for a clock")
def test_a_clock_that_starts_late_has_a_curvature(products):
    def decay(comm, k):
        def turn(state):
            dt = np.minimum(0.2 / k.max(), 86401 - state[1])
            return state[0] - 1e-6 * dt * k * k, state[1] + dt

        start = 35 + k, 86400.0
        return eb.while_loop(lambda state: abs(86401 - state[1]) > 1e-6, turn, start, most=9)[0]

    assert products(decay)[2]() == pytest.approx(-2e-6)


@pytest.mark.xfail(strict=True, raises=eb.RunError, reason="only a clock that counts up is known")
def test_substeps_from_rest_may_count_the_time_down(products):
    def filled(comm, k):
        def turn(state):
            c, left = state
            dt = np.minimum(0.15 / k.max(), left)
            return c + dt * (k - 0.5) * (1 + k), left - dt

        return eb.while_loop(lambda state: abs(state[1]) > 1e-9, turn, (0 * k, 1.0), most=9)[0]

    assert [product() for product in products(filled)] == pytest.approx([1.5, 1.5, 2])


def test_a_step_that_is_limited_by_its_unknown_makes_no_clock(products):
    def level(comm, k):
        def turn(state):
            h = state[0] - np.minimum(0.2 * (k * state[0] - 1), state[0])
            return h, abs(h - state[0]).max()

        start = (2 + 1e-8) * eb.ones(k.shape), 1.0
        return eb.while_loop(lambda state: state[1] > 1e-10, turn, start, most=400)[0]

    for product in products(level):
        with pytest.raises(eb.RunError, match=ROUGH):
            product()


def test_a_drain_that_is_limited_by_what_is_left_makes_no_clock(products):
    def soil(comm, k):
        def turn(state):
            h, pond = state
            seeps = np.minimum(0.2 * h * pond, pond)
            return h + seeps, pond - seeps

        start = eb.ones(k.shape), k - 0.5 + 3e-9
        return eb.while_loop(lambda state: (abs(state[1]) > 1e-9).any(), turn, start, most=500)[0]

    with pytest.raises(eb.RunError, match=ROUGH):
        products(soil)[0]()


def test_an_iteration_with_a_limited_step_is_no_clock(products):
    def level(comm, k):
        def g(h):
            return h + 0.2 * (1 - k * h)

        def turn(h):
            return h + np.minimum(g(h) - h, 0.1)

        start = (2 - 1e-8) * eb.ones(k.shape)
        return eb.while_loop(lambda h: (abs(g(h) - h) > 1e-10).any(), turn, start, most=900)

    with pytest.raises(eb.RunError, match=ROUGH):
        products(level)[0]()


def test_a_clock_may_land_on_each_record_on_its_way_to_the_end(products):
    def salt(comm, k):
        def turn(state):
            c, t = state
            record = 3600 * (np.floor(t / 3600 + 1e-6) + 1)
            dt = np.minimum(500 / k.max(), record - t)
            return c + dt * 1e-9 * k * (34 - c), t + dt

        start = 35 + 0 * k, 3600 * 480_000.0
        end = start[1] + 7200
        return eb.while_loop(lambda state: abs(end - state[1]) > 1e-4, turn, start, most=9)[0]

    assert products(salt)[0]() == pytest.approx(-7.2e-6, rel=1e-4)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its first test is a clock's")
def test_nor_is_an_iteration_with_a_budget_of_time(products):
    def level(comm, k):
        def turn(state):
            h, t = state
            dt = np.minimum(0.2, 500 - t)
            return h + dt * (1 - k * h), t + dt

        def goes_on(state):
            return (abs(500 - state[1]) > 1e-9) & (abs(1 - k * state[0]).max() > 1e-9)

        start = (2 + 1e-8) * eb.ones(k.shape), 0.0
        return eb.while_loop(goes_on, turn, start, most=3000)[0]

    try:
        slope = products(level)[0]()
    except eb.RunError as error:
        assert re.search(ROUGH, str(error))
    else:
        assert slope == pytest.approx(-4)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it has the form of a clock")
def test_nor_is_an_iteration_towards_a_fixed_target(products):
    def level(comm, k):
        def turn(h):
            return h + np.minimum((h + 0.1 * (target - h)) - h, 0.1)

        target, start = 1.5 + k, (2 - 1e-9) * eb.ones(k.shape)
        return eb.while_loop(lambda h: (abs(target - h) > 1e-10).any(), turn, start, most=900)

    try:
        slope = products(level)[0]()
    except eb.RunError as error:
        assert re.search(ROUGH, str(error))
    else:
        assert slope == pytest.approx(1)
