"""Ahead of a wave or a plume, values fall through the least numbers."""

import numpy as np
import pytest

import ebbtide as eb

TAIL = np.array([1.0, -1e-100, 1e-150, -1e-170, 1e-300, -1e-312, 0.0])

SPEEDS = {
    "a root": lambda u, v, k: np.sqrt(u * u + v * v),
    "a power": lambda u, v, k: (u**2 + v**2) ** 0.5,
    "a norm": lambda u, v, k: np.linalg.norm(np.stack([u, v]), axis=0),
    "weighted": lambda u, v, k: np.sqrt(1e-3 * k * (u**2 + v**2)) / np.sqrt(1e-3),
    "weighted by parts": lambda u, v, k: np.sqrt(k * u * u + k * v * v),
    "from a branch": lambda u, v, k: np.sqrt(eb.when(k > 0, lambda: u * u + v * v, lambda: u)),
}


def run(gradient, terms, interpret, **inputs):
    def model(comm, given):
        eb.add_misfit(terms(*(given[name][...] for name in inputs)))

    return gradient(model, inputs, wrt=[*inputs], ranks=1, interpret=interpret)


@pytest.mark.parametrize("interpret", [True, False])
@pytest.mark.parametrize("name", SPEEDS)
def test_drag_has_a_slope_where_squares_underflow(gradient, name, interpret):
    def terms(u, v, k):
        return u + u * SPEEDS[name](u, v, k)

    found = run(gradient, terms, interpret, u=3 * TAIL, v=4 * TAIL, k=1.0).gradient
    np.testing.assert_allclose(found["u"], 1 + 6.8 * abs(TAIL), rtol=1e-12)
    np.testing.assert_allclose(found["v"], 2.4 * abs(TAIL), rtol=1e-12, atol=1e-160)


def test_a_speed_that_underflows_is_at_rest(gradient):
    result = run(gradient, lambda u: np.sqrt(u * u), True, u=TAIL)
    assert result.kinks == 4
    np.testing.assert_allclose(result.gradient["u"], [1, -1, 1, 0, 0, 0, 0])


def test_a_weight_of_zero_still_fails(gradient):
    with pytest.raises(eb.RunError, match="gradient for `k` is not finite"):
        run(gradient, lambda u, k: np.sqrt(k * u**2), True, u=1.0, k=0.0)


def limited(upwind, local):
    ratio = np.where(local != 0, upwind / local, 0.0)
    return local * 2 * ratio / (1 + ratio)


@pytest.mark.xfail(strict=True, raises=eb.RunError, reason="its cotangents have lost their digits")
def test_a_limiter_may_divide_by_a_subnormal_number(gradient):
    found = run(gradient, limited, True, upwind=3 * TAIL, local=TAIL).gradient
    np.testing.assert_allclose(found["upwind"], 0.125 * (TAIL != 0), rtol=1e-12)


SIZES = 10.0 ** -np.array([0, 40, 79, 81, 100, 140, 155, 160, 200, 250, 300])

# Each has the same slope at any small size of `x`.
BEHIND_HUGE = {
    "Monod": (lambda x: 1 / (1e-20 + 0.5 / x), 2),
    "a harmonic mean": (lambda x: 2 / (1 / x + 1 / (3 * x)), 1.5),
    "by powers": (lambda x: 2 * (x**-1.0 + (3 * x) ** -1.0) ** -1.0, 1.5),
    "under a mask": (lambda x: np.where(x > 0, 2 / np.where(x > 0, 4 / x, 0.0), 0.0), 0.5),
    "of a column": (lambda x: 2 / np.sum(1 / np.stack([x, 3 * x]), axis=0), 1.5),
    "of neighbours": (lambda x: 1 / np.roll(1 / x, 1), 1),
    "a continued fraction": (lambda x: 1 / (1 / x + 2 / (1 / (1 / x + 1 / x))), 0.2),
    "an angle": (lambda x: np.arctan(1e20 / x), -1e-20),
    "an exponential": (lambda x: 1 / (1e-20 + np.exp(-np.log(x))), 1),
    "a power of ten": (lambda x: 1 / (1e-20 + 10 ** -np.log10(x)), 1),
    "an exponent in the state": (
        lambda x: eb.time_loop(lambda z, n: 1 / (1e-20 + np.exp(-z)), np.log(x), 1),
        1,
    ),
    "in a loop": (lambda x: eb.time_loop(lambda c, n: 1 / (0.5 / c), x, 2), 4),
}


@pytest.mark.parametrize("interpret", [True, False])
@pytest.mark.parametrize("name", BEHIND_HUGE)
def test_a_slope_may_lie_behind_a_huge_number(gradient, name, interpret):
    terms, slope = BEHIND_HUGE[name]
    found = run(gradient, terms, interpret, x=SIZES[:-1] if "angle" in name else SIZES).gradient
    np.testing.assert_allclose(found["x"], slope, rtol=1e-13)


def test_a_slope_may_lie_behind_the_root_of_a_huge_number(gradient):
    x = SIZES[:6]
    found = run(gradient, lambda a, b: 1 / np.sqrt(1 / a**2 + 1 / b**2), True, a=3 * x, b=4 * x)
    np.testing.assert_allclose(found.gradient["a"], 0.8**3, rtol=1e-13)


def test_the_constant_of_a_huge_quotient_has_its_slope(gradient):
    found = run(gradient, lambda x, k: 1 / (1 + k / x), True, x=SIZES, k=0.5 + 0 * SIZES).gradient
    np.testing.assert_allclose(found["k"], -SIZES / (SIZES + 0.5) ** 2, rtol=1e-13)


def test_a_huge_cotangent_is_not_lifted(gradient):
    found = run(gradient, lambda x: 1e200 / (1 + 0.5 / x), True, x=1e-200).gradient
    assert found["x"] == pytest.approx(2e200)


def test_a_faint_cotangent_counts_as_zero_at_a_kink(gradient):
    def terms(x, u):
        return 1 / (1 / x + np.sqrt(u * u / (1 + x)))

    found = run(gradient, terms, True, x=1e-200, u=1e-200).gradient
    assert found["x"] == pytest.approx(1) and found["u"] == 0


TOO_HUGE = r"(?=.*test_tails\.py:\d+).*divisor above 1e150.*where\(abs\(x\) > 1e-100"


def test_a_limiter_fails_where_its_faint_cotangents_are_lost(gradient):
    found = run(gradient, limited, True, upwind=1.0, local=1e-149).gradient
    assert found["local"] == pytest.approx(2)
    with pytest.raises(eb.RunError, match=TOO_HUGE):
        run(gradient, limited, True, upwind=1.0, local=1e-200)


def test_an_angle_has_its_slope_at_huge_sides(gradient):
    found = run(gradient, np.arctan2, True, v=4 / SIZES, u=3 / SIZES).gradient
    np.testing.assert_allclose(found["v"], 0.12 * SIZES, rtol=1e-13)


def monod(ratio):
    return 1 / (1 + ratio)


def from_before_the_loop(x):
    ratio = 0.5 / x
    return eb.time_loop(lambda total, n: total + monod(ratio) / 3, 0 * x, 3)


def from_the_last_step(x):
    def step(state, n):
        return 0.5 / x, state[1] + monod(state[0]) / 3

    return eb.time_loop(step, (0.5 / x, 0 * x), 3)[1]


def in_an_inner_loop(x):
    ratio = eb.for_loop(lambda r, n: 2 * r, 0.125 / x, 2)
    return eb.for_loop(lambda total, n: total + monod(ratio) / 3, 0 * x, 3)


# Each is `monod(0.5 / x)`, and takes the quotient to it by another way.
WAYS = {
    "in the state": lambda x: eb.time_loop(lambda r, n: monod(r), 0.5 / x, 1),
    "from the last step": from_the_last_step,
    "from before the loop": from_before_the_loop,
    "out of a loop": lambda x: monod(eb.time_loop(lambda r, n: 2 * r, 0.125 / x, 2)),
    "in an inner loop": in_an_inner_loop,
    "out of a branch": lambda x: monod(eb.when(x[0] > 0, lambda: 0.5 / x, lambda: x)),
    "into a branch": lambda x: (r := 0.5 / x, eb.when(x[0] > 0, lambda: monod(r), lambda: x))[1],
}


@pytest.mark.parametrize("interpret", [True, False])
@pytest.mark.parametrize("way", WAYS)
def test_a_slope_may_lie_behind_a_huge_number_from_elsewhere(gradient, way, interpret):
    found = run(gradient, WAYS[way], interpret, x=SIZES).gradient["x"]
    np.testing.assert_allclose(found, 0.5 / (SIZES + 0.5) ** 2, rtol=1e-13)


def used_twice(x, use=monod):
    ratio = 0.5 / x
    return use(ratio) + np.exp(-ratio)


def from_loop_to_loop(x):
    ratio = eb.time_loop(lambda r, n: 2 * r, 0.125 / x, 2)
    _, total = eb.time_loop(lambda s, n: (0.5 / x, s[1] + monod(s[0]) / 2), (ratio, 0 * x), 2)
    return total + np.exp(-ratio)


def beside_another_in_a_branch(x):
    return used_twice(x, lambda r: monod(eb.when(x.sum() > 0, lambda: r, lambda: 0.5 / x)))


@eb.custom_gradient(lambda arguments, result, cotangent: (cotangent,))
def unchanged(x):
    return x


def disguised(x):
    ratio = np.exp(-np.log(2 * x))
    return monod(ratio) + np.exp(-ratio)


# No faint cotangent can be carried along these. Each is `monod(0.5 / x)` for a small `x`.
DEAD_ENDS = {
    "used twice": used_twice,
    "beside one that is used once": lambda x: used_twice(x, lambda r: monod(r / 2 + 0.25 / x)),
    "divided again": lambda x: monod(0.5 / x / (1 + x)),
    "by a power": lambda x: used_twice(x, lambda r: (1 + r) ** -1.0),
    "by an angle": lambda x: used_twice(x, lambda r: -np.arctan(r)),
    "by an angle's side": lambda x: np.arctan2(1.0, 0.5 / x),
    "by a diagonal": lambda x: eb.tridiagonal(0.0, 0.5 / x[None], 0.0, np.ones((1, *x.shape))),
    "by a power from data": lambda x: (1 + 0.5 / x) ** eb.stop_gradient(0 * x - 1),
    "an exponential that is used twice": disguised,
    "from loop to loop": from_loop_to_loop,
    "beside another in a branch": beside_another_in_a_branch,
    "by a rule": lambda x: monod(unchanged(0.5 / x)),
    "in the state": lambda x: used_twice(x, lambda r: eb.time_loop(lambda r, n: monod(r), r, 1)),
}


@pytest.mark.parametrize("interpret", [True, False])
@pytest.mark.parametrize("name", DEAD_ENDS)
def test_no_slope_is_lost_behind_a_huge_number(gradient, name, interpret):
    terms = DEAD_ENDS[name]
    assert run(gradient, terms, interpret, x=1e-149).gradient["x"] == pytest.approx(2)
    with pytest.raises(eb.RunError, match=TOO_HUGE):
        run(gradient, terms, interpret, x=np.array([1, 1e-200]))


def test_a_guard_keeps_a_divisor_small_enough(gradient):
    def guarded(x):
        return np.where(abs(x) > 1e-100, used_twice(x), 2 * x)

    found = run(gradient, guarded, False, x=SIZES[1:]).gradient["x"]
    np.testing.assert_allclose(found, 2, rtol=1e-13)


@pytest.mark.parametrize("width", [1.0, 1e-200])
def test_the_tail_of_a_sigmoid_has_its_slope(gradient, width):
    def terms(x, width):
        return 1 / (1 + np.exp(x / width))

    found = run(gradient, terms, False, x=width * np.array([0, 400, 800]), width=width).gradient
    np.testing.assert_allclose(width * found["x"], [-0.25, -np.exp(-400), 0], rtol=1e-12)


@pytest.mark.parametrize("sigmoid", [monod, lambda e: 1 - e / (1 + e)])
def test_a_sigmoid_of_a_logarithm_may_saturate(gradient, sigmoid):
    found = run(gradient, lambda x: sigmoid(np.exp(100 * np.log(x))), False, x=np.exp([0, 4, 7]))
    np.testing.assert_allclose(found.gradient["x"], [-25, 0, 0], atol=1e-14)


@pytest.mark.parametrize("interpret", [True, False])
@pytest.mark.parametrize("ranks", [1, 4])
def test_a_faint_slope_does_not_depend_on_the_ranks(gradient, ranks, interpret):
    def model(comm, inputs):
        grid = eb.Grid(comm, c.shape, periodic=True)
        padded = grid.exchange(1 / grid.read(inputs["c"]))
        eb.add_misfit(2 / (grid.at(padded) + grid.at(padded, x=1)))

    c = SIZES[:, None] * np.linspace(1, 2, 12)
    found = gradient(model, {"c": c}, wrt="c", ranks=ranks, interpret=interpret).gradient["c"]
    wanted = sum(2 / (1 + c / np.roll(c, by, 1)) ** 2 for by in (-1, 1))
    np.testing.assert_allclose(found, wanted, rtol=1e-13)


def over_all_ranks(gradient, total, size):
    def model(comm, inputs):
        own = slice(2 * comm.rank // comm.size, 2 * (comm.rank + 1) // comm.size)
        mean = 1 / total(comm, 1 / inputs["c"][own])
        if comm.rank == 0:
            eb.add_misfit(mean)

    given = {"c": size * np.array([1, 4])}
    return gradient(model, given, wrt="c", ranks=2, interpret=True).gradient["c"]


TOTALS = {
    "a sum": lambda comm, r: comm.sum(r),
    "sums of ranks": lambda comm, r: comm.allreduce(r.sum()),
    "a gathering": lambda comm, r: comm.allgather(r).sum(),
}


@pytest.mark.parametrize("size", [1.0, 1e-100, 1e-200, 1e-300])
@pytest.mark.parametrize("name", TOTALS)
def test_a_huge_number_may_come_from_all_ranks(gradient, name, size):
    found = over_all_ranks(gradient, TOTALS[name], size)
    np.testing.assert_allclose(found, [0.64, 0.04], rtol=1e-13)


def test_the_greatest_of_all_ranks_may_not_be_too_huge(gradient):
    def greatest(comm, r):
        return comm.allreduce(r.max(), eb.MAX)

    np.testing.assert_allclose(over_all_ranks(gradient, greatest, 1e-149), [1, 0], rtol=1e-13)
    with pytest.raises(eb.RunError, match=TOO_HUGE):
        over_all_ranks(gradient, greatest, 1e-200)


def test_a_speed_may_underflow_on_another_rank(gradient):
    def model(comm, inputs):
        other = 1 - comm.rank
        energy = comm.sendrecv(inputs["u"][comm.rank] ** 2, dest=other, source=other)
        eb.add_misfit(np.sqrt(energy), own=True)

    found = gradient(model, {"u": np.array([1.0, 1e-170])}, wrt="u", ranks=2, interpret=True)
    assert found.gradient["u"][0] == 1


def test_an_angle_has_its_slope_at_any_size(gradient):
    u = TAIL[:-2]
    found = run(gradient, np.arctan2, True, v=4 * u, u=3 * u).gradient
    np.testing.assert_allclose(found["v"], 0.12 / u, rtol=1e-12)
    np.testing.assert_allclose(found["u"], -0.16 / u, rtol=1e-12)


def test_a_drag_may_take_its_speed_by_an_angle(gradient):
    def terms(u, v):
        return u + u * (u * np.cos(angle := np.arctan2(v, u)) + v * np.sin(angle))

    found = run(gradient, terms, True, u=3 * TAIL, v=4 * TAIL).gradient
    np.testing.assert_allclose(found["u"], 1 + 6.8 * abs(TAIL), rtol=1e-12)


@pytest.mark.xfail(strict=True, raises=eb.RunError, reason="the reciprocal overflows")
def test_an_entropy_has_its_slope_at_a_subnormal_number(gradient):
    c = abs(TAIL[:-1])
    found = run(gradient, lambda c: c * np.log(c), True, c=c).gradient
    np.testing.assert_allclose(found["c"], 1 + np.log(c), rtol=1e-12)


@pytest.mark.xfail(strict=True, raises=eb.RunError, reason="a lifted cotangent overflows")
def test_a_tiny_number_may_grow_into_a_huge_divisor(gradient):
    def terms(p):
        return eb.time_loop(lambda r, n: 2 * r, p / (1 - p), 500) ** -1.0

    found = run(gradient, terms, True, p=1e-60).gradient["p"]
    assert found == pytest.approx(-(2.0**-500) / 1e-120, rel=1e-12, abs=0)
