"""A loop that starts near its answer has the right derivative, or fails. Others keep theirs."""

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


def only_the_gradient(products, slope):
    assert products[0]() == pytest.approx(slope)
    for product in products[1:]:
        with pytest.raises(eb.RunError, match=ROUGH):
            product()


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
def test_only_a_cold_start_has_tangents(products, loop, ranks):
    def level(start):
        return products(lambda comm, k: LOOPS[loop](comm, k, start * eb.ones(k.shape)), ranks)

    assert [product() for product in level(1.0)] == pytest.approx([-4, -4, 16], rel=1e-5)
    only_the_gradient(level(2 + 1e-8), -4)
    only_the_gradient(level(2.0), -4)


def heron(k, start, tolerance=1e-10):
    return eb.while_loop(
        lambda x: abs(x * x - k).max() > tolerance, lambda x: (x + k / x) / 2, start, most=20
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
    "one that just meets its tolerance": (
        lambda comm, k: heron(k, 0.5**0.5 + 5e-7 + 0 * k),
        0.5**0.5,
    ),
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
@pytest.mark.parametrize(("case", "slope"), list(zip(UNEXCUSED, [-8, -8, -12, -12], strict=True)))
def test_a_warm_call_is_not_excused_by_a_cold_one(products, case, slope, ranks):
    only_the_gradient(products(UNEXCUSED[case], ranks), slope)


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


def test_implicit_steps_may_begin_in_balance(products):
    def levels(comm, k):
        def step(old, n):
            def residual(h):
                return old + 1 + n - (1 + k) * h

            def is_far(h):
                return abs(residual(h)).max() > 1e-12

            return eb.while_loop(is_far, lambda h: h + residual(h) / 2, old, most=99)

        return eb.time_loop(step, 2 * eb.ones(k.shape), 2)

    only_the_gradient(products(levels), -8 / 3)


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


def test_a_tide_may_start_from_a_resting_level(products):
    def levels(comm, k):
        def step(total, n):
            return total + heron(1 + k * np.sin(0.3 * n), eb.ones(k.shape))

        return eb.time_loop(step, eb.zeros(k.shape), 10)

    tide = np.sin(0.3 * np.arange(10))
    slope, bend = sum(tide / 2 * (1 + tide / 2) ** -0.5), sum(tide**2 / 4 * (1 + tide / 2) ** -1.5)
    assert [product() for product in products(levels)] == pytest.approx([slope, slope, -bend])


def beside(grid, h):
    padded = grid.exchange(h)
    return sum(grid.at(padded, x=i) + grid.at(padded, y=i) for i in (1, -1))


NORMS = {
    "a sum": lambda comm, r: comm.sum(abs(r)),
    "the greatest": lambda comm, r: comm.allreduce(abs(r).max(), eb.MAX),
}


@pytest.mark.parametrize(("ranks", "plain_ranks"), [(1, True), (4, True), (4, False)])
@pytest.mark.parametrize(("norm", "level"), [("a sum", 0.0), ("the greatest", 3.0)])
def test_a_sea_at_rest_spreads_the_slopes_of_its_start(gradient, ranks, plain_ranks, norm, level):
    weight = np.random.default_rng(0).normal(size=(6, 8))

    def model(comm, inputs):
        grid = eb.Grid(comm, weight.shape, periodic=True)

        def step(old, n):
            def update(h):
                return (old + (n > 1) * weight[grid.tile] + beside(grid, h) / 8) / 1.5

            def is_far(h):
                return NORMS[norm](comm, update(h) - h) > 1e-11

            return eb.while_loop(is_far, update, old, most=50)

        eb.add_misfit(weight[grid.tile] * eb.time_loop(step, grid.read(inputs["h"]), 3))

    given = {"h": np.full(weight.shape, level)}
    found = gradient(model, given, wrt="h", ranks=ranks, plain_ranks=plain_ranks).gradient["h"]
    waves = np.add.outer(*(np.cos(2 * np.pi * np.fft.fftfreq(n)) for n in weight.shape))
    wanted = np.fft.ifft2(np.fft.fft2(weight) / (1.5 - waves / 4) ** 3).real
    np.testing.assert_allclose(found, wanted, atol=1e-9)


def test_cells_that_a_turn_leaves_alone_have_their_slopes(products):
    def roots(comm, k):
        def is_off(x):
            return abs(x * x - 2 * k) > 1e-12

        def turn(x):
            return np.where(is_off(x), x / 2 + k / x, x)

        return eb.while_loop(lambda x: is_off(x).any(), turn, np.array([[1.0, 3]]), most=20)

    only_the_gradient(products(roots), 1)


def test_a_cold_start_may_settle_its_value_in_one_turn(products):
    def mixed(comm, k):
        def residual(x):
            return k - x + (x[:, ::-1] - x) / 4

        def is_far(x):
            return abs(residual(x)).max() > 1e-10

        x = eb.while_loop(is_far, lambda x: x + residual(x), eb.zeros(k.shape), most=99)
        return 2 * x[0, 0]

    only_the_gradient(products(lambda comm, k: mixed(comm, k * [1, 0] + [0, 0.5])), 5 / 6)


def test_walls_may_be_all_that_a_steady_run_remembers(products):
    def levels(comm, k):
        def update(h):
            return np.where([True, False], h, (h + h[:, ::-1] + k) / 3)

        def step(h, n):
            return eb.while_loop(lambda h: abs(update(h) - h).max() > 1e-12, update, h, most=99)

        return 2 * eb.time_loop(step, eb.ones(k.shape), 40)

    assert [product() for product in products(levels)] == pytest.approx([0.5, 0.5, 0])


def test_a_turn_that_is_not_taken_fails_no_check(products):
    def guarded(comm, k):
        def turn(x):
            eb.check(x > 1, "only a large value may be cut")
            return (x + 1) / 2

        return eb.while_loop(lambda x: ((x > 1) * abs(x - 1)).max() > 1e-9, turn, k, most=9)

    with pytest.raises(eb.RunError, match=ROUGH):
        products(guarded)[0]()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a turn that may fail is not tried")
def test_implicit_steps_with_an_inner_solver_may_begin_in_balance(products):
    def levels(comm, k):
        def step(old, n):
            def residual(h):
                return old + 1 + n - (1 + k) * h

            def turn(h):
                return h + eb.conjugate_gradient(comm, lambda x: (1 + k) * x, residual(h))

            return eb.while_loop(lambda h: abs(residual(h)).max() > 1e-9, turn, old, most=9)

        return eb.time_loop(step, 2 * eb.ones(k.shape), 2)

    assert products(levels)[0]() == pytest.approx(-8 / 3)


@pytest.mark.xfail(strict=True, raises=eb.RunError, reason="that tolerance may be a limit")
def test_a_tide_may_start_from_rest_with_a_loose_tolerance(products):
    def levels(comm, k):
        rest = eb.ones(k.shape)
        return eb.time_loop(lambda total, n: total + heron(1 + 6 * k * n, rest, 1e-5), rest, 2)

    assert products(levels)[0]() == pytest.approx(1.5, 1e-4)
