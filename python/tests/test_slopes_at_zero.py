"""Powers, roots, signs and limiters at zero have their true derivatives, or fail by their line."""

import numpy as np
import pytest

import ebbtide as eb

BY_ITS_LINE = r"not finite.*test_slopes_at_zero\.py:\d+"


@pytest.fixture
def linearize(cluster):
    def run(model, x, **options):
        defaults = {"cluster": cluster, "threads": 2, "progress": False, "interpret": True}
        return eb.linearize(model, {"x": x}, wrt="x", **defaults | {"ranks": 1} | options)

    return run


def of(function):
    return lambda comm, inputs: eb.add_misfit(function(inputs["x"][...]))


def slopes(lin):
    return lin.vjp({"misfit": 1})["x"].values


WAYS = {
    "a plain sum": lambda comm, x: x.sum(),
    "an exact sum": lambda comm, x: comm.sum(x),
    "the state": lambda comm, x: eb.time_loop(lambda x, n: x, x, 2).sum(),
    "a branch": lambda comm, x: eb.when(x[1] >= 0, x.sum, x.min),
}


@pytest.mark.parametrize("way", WAYS)
@pytest.mark.parametrize("power", [16, 40])
def test_a_high_power_of_zero_adds_no_curvature(linearize, power, way):
    def model(comm, inputs):
        eb.add_misfit(WAYS[way](comm, inputs["x"][...] ** power) ** (1 / power))

    x, v = np.array([0, 1e-3, 0.9e-3, 0.5e-3]), np.array([1, 1, -1, 0.5])
    size, lin = np.linalg.norm(x, power), linearize(model, x)
    first = (x / size) ** (power - 1)
    wanted = (power - 1) / size * ((x / size) ** (power - 2) * v - first * (first @ v))
    for length in 1e-12, 1, 1e12:
        np.testing.assert_allclose(lin.hvp({"x": length * v})["x"], length * wanted, 1e-9)


@pytest.mark.parametrize("way", WAYS)
def test_a_zero_that_moves_slowly_leaves_a_tie_and_fails_a_root(linearize, way):
    def model(last):
        return lambda comm, given: eb.add_misfit(last(WAYS[way](comm, given["x"][...] ** 2)))

    # The tangents tie too, so the two sides share the slope, as they do in a gradient.
    clipped = linearize(model(lambda x: 1e30 * np.maximum(1e-30 * x, 0)), np.zeros(2))
    product = clipped.hvp({"x": [1, -3]})
    np.testing.assert_allclose(product["x"], [1, -3])
    assert product.result.kinks
    with pytest.raises(eb.RunError, match="a root of 0"):
        linearize(model(lambda x: np.cos(np.sqrt(x))), np.zeros(2)).hvp({"x": 1})


LIMITED = {
    "clipped": lambda x: np.sign(x) * np.minimum(abs(x), 1),
    "from another value": lambda x: abs(x) * -np.sign(-2 * x),
    "minmod": lambda x: (np.sign(x) + np.sign(2 * x)) / 2 * np.minimum(abs(x), abs(2 * x)),
    "weighted": lambda x: np.exp(x) * np.sign(x) * abs(x) / np.exp(x),
    "two signs": lambda x: np.sign(x) * np.sign(x) * x,
}


@pytest.mark.parametrize("form", LIMITED)
def test_a_sign_takes_the_side_of_the_direction(linearize, form):
    lin = linearize(of(lambda x: LIMITED[form](x) ** 2), np.array([0, 0, 0.5]))
    np.testing.assert_allclose(lin.hvp({"x": [1, -1, 1]})["x"], [2, -2, 2])


def test_a_sign_that_is_added_keeps_its_value(linearize):
    lin = linearize(of(lambda x: (1 + x - np.sign(x)) ** 3), 0.0)
    assert lin.hvp({"x": 1})["x"] == 6


SQUARES = {
    "a wave speed": lambda h: np.sqrt(9.8 * h) ** 2 / 9.8,
    "scaled": lambda h: (np.sqrt(h) / 2) ** 2 * 4,
    "weighted": lambda h: (1 + h) * np.sqrt(h) * np.sqrt(h) - h * h,
    "two calls": lambda h: np.sqrt(2 * h) * np.sqrt(2 * h) / 2,
    "shifted": lambda h: eb.shift(np.sqrt(h), 1) ** 2 + eb.shift(np.sqrt(h), -1) ** 2,
}
HIDDEN = {
    "two waves": lambda h: (np.sqrt(h) + 1) * (np.sqrt(h) - 1),
    "a size": lambda h: abs(np.sqrt(h)) ** 2,
    "a root of a cube": lambda h: np.cbrt(h**3),
    "a weir's critical depth": lambda h: (h * np.sqrt(h)) ** (2 / 3),
    "two roots": lambda h: np.sqrt(h) * np.sqrt(4 * h) / 2,
    "a cube": lambda h: np.cbrt(h) ** 3,
    "a fifth power": lambda h: (h**0.2) ** 5,
    "moved": lambda h: np.sqrt(h)[::-1] * np.sqrt(h[::-1]),
}


@pytest.mark.parametrize("interpret", [True, False])
@pytest.mark.parametrize("form", SQUARES)
def test_the_square_of_a_root_has_its_slope_at_zero(linearize, form, interpret):
    lin = linearize(of(SQUARES[form]), np.array([0.0, 4]), interpret=interpret)
    np.testing.assert_allclose(slopes(lin), 1)
    assert lin.jvp({"x": 1})["misfit"] == pytest.approx(2)


@pytest.mark.parametrize("interpret", [True, False])
@pytest.mark.parametrize("power", [lambda h, s: s * s, lambda h, s: h * s, lambda h, s: s * h * s])
def test_a_product_of_roots_keeps_every_bit_of_its_value(gradient, power, interpret):
    h = np.array([0.0, -0.0, -1, 2, 5e-324, np.inf, np.nan])

    def model(comm, inputs):
        x = inputs["h"][...]
        eb.record("y", y := power(x, np.sqrt(x)))
        eb.add_misfit(np.where(np.isfinite(y), y, 0))

    found = gradient(model, {"h": h}, wrt="h", ranks=1, interpret=interpret).outputs["y"].values
    with np.errstate(invalid="ignore"):
        wanted = power(h, np.sqrt(h))
    np.testing.assert_array_equal(found, wanted)
    np.testing.assert_array_equal(np.signbit(found[:2]), np.signbit(wanted[:2]))


@pytest.mark.parametrize("form", HIDDEN)
def test_other_roots_of_zero_hide_no_slope(linearize, form):
    lin = linearize(of(HIDDEN[form]), np.array([0.0, 4]))
    for product in lambda: slopes(lin), lambda: lin.jvp({"x": 1}):
        with pytest.raises(eb.RunError, match=BY_ITS_LINE):
            product()
    dry = linearize(of(lambda h: HIDDEN[form](np.maximum(h, 0))), np.array([-1.0, 4]))
    np.testing.assert_allclose(slopes(dry), [0, 1])


@pytest.mark.parametrize(
    "flat",
    [
        lambda u: u * np.sqrt(u**2),
        lambda h: h * np.sqrt(h),
        lambda h: (2 + h) * h * np.sqrt(19.6 * h),
        lambda h: h * h * np.cbrt(h),
        lambda u: u * np.cbrt(u * u),
        lambda h: np.sqrt(h) ** 3,
        lambda h: np.sqrt(h) ** 5,
        lambda h: (h * np.sqrt(h)) ** 2,
        lambda h: (h * np.sqrt(h))[::-1] ** 2,
        lambda u: (u * np.sqrt(u + 1)).sum() ** 2,
        lambda u: np.hypot(u, 2 * u) * np.sqrt(u * u),
    ],
)
def test_a_root_that_is_outweighed_keeps_its_slope_of_zero(linearize, flat):
    lin = linearize(of(flat), np.zeros(2))
    assert not slopes(lin).any()
    assert lin.jvp({"x": 1})["misfit"] == 0


@pytest.mark.parametrize(
    "flux",
    [
        lambda h: h * np.sqrt(9 * np.maximum(h, 0)) / 3,
        lambda h: np.sqrt(np.maximum(0, h)) * h,
        lambda h: (h + 1 - 1) * np.sqrt(np.clip(h + 1 - 1, 0, None)),
    ],
)
def test_a_depth_outweighs_its_clipped_root(linearize, flux):
    lin = linearize(of(flux), np.array([-1.0, 0, 4]))
    np.testing.assert_allclose(slopes(lin), [0, 0, 3])
    assert lin.jvp({"x": 1})["misfit"] == pytest.approx(3)
    curved = linearize(of(flux), np.array([-1.0, 4]))
    np.testing.assert_allclose(curved.hvp({"x": 1})["x"], [0, 3 / 8])


WET = np.array([0.0, 1])


@pytest.mark.parametrize("interpret", [True, False])
@pytest.mark.parametrize(
    ("level", "slope"),
    [
        (lambda h: np.maximum(np.sqrt(h), 0.3), 1 / 4),
        (lambda h: np.minimum(-0.3, -np.sqrt(h)), -1 / 4),
        (lambda h: np.sqrt(9 * h).max(), 3 / 4),
        (lambda h: (1 - np.sqrt(h)).min(), -1 / 4),
        (lambda h: WET * np.sqrt(h), 1 / 4),
    ],
)
def test_a_root_that_cannot_matter_fails_no_gradient(linearize, level, slope, interpret):
    lin = linearize(of(level), np.array([0.0, 4]), interpret=interpret)
    np.testing.assert_allclose(slopes(lin), [0, slope])
    assert lin.jvp({"x": 1})["misfit"] == pytest.approx(slope)


def test_a_branch_that_is_not_taken_keeps_its_root(linearize):
    def level(h):
        def step(x, n):
            return x + eb.when(n > 9, lambda: np.sqrt(h), lambda: h)

        return eb.time_loop(step, h, 2)

    np.testing.assert_allclose(slopes(linearize(of(level), np.array([0.0, 4]))), 3)


def test_a_mask_may_be_a_test_that_is_clear_of_its_tie(linearize):
    lin = linearize(of(lambda h: (h > 0.01) * np.sqrt(h)), np.array([0.0, 4]))
    np.testing.assert_allclose(slopes(lin), [0, 1 / 4])


def test_a_mask_may_be_one_of_several_factors(linearize):
    lin = linearize(of(lambda h: (h + 1) * WET / 2 * np.sqrt(h)), np.array([0.0, 4]))
    np.testing.assert_allclose(slopes(lin), [0, 1 + 5 / 8])


@pytest.mark.parametrize(
    "level",
    [
        lambda h: np.maximum(np.sqrt(h), 0.0) ** 2,
        lambda h: np.sqrt(h).min() ** 2,
        lambda h: np.maximum(np.sqrt(h), 0.3) + np.sin(np.sqrt(h)) ** 2,
        lambda h: np.sin(np.sqrt(h)) * np.tanh(np.sqrt(h)) * (1 + WET),
        lambda h: (1 - WET) * np.sqrt(h),
        lambda h: ((h != 0) * np.cbrt(h)) ** 3,
        lambda h: (np.sign(h) * abs(np.cbrt(h))) ** 3,
    ],
)
def test_one_that_ties_or_meets_a_moving_zero_fails_it(linearize, level):
    lin = linearize(of(level), np.array([0.0, 4]))
    for product in lambda: slopes(lin), lambda: lin.jvp({"x": 1}):
        with pytest.raises(eb.RunError, match="not finite"):
            product()


@pytest.mark.xfail(strict=True, raises=eb.RunError, reason="the root passes through a message")
def test_an_extreme_over_ranks_may_pass_over_a_root(linearize):
    def model(comm, inputs):
        grid = eb.Grid(comm, (1, 2))
        eb.add_misfit(grid.max(np.sqrt(grid.read(inputs["x"]))))

    lin = linearize(model, np.array([[0.0, 4]]), ranks=2, plain_ranks=True)
    np.testing.assert_allclose(slopes(lin), [[0, 1 / 4]])


@pytest.mark.xfail(strict=True, raises=eb.RunError, reason="a moving zero discards no root")
def test_a_root_may_be_outweighed_by_a_sum(linearize):
    assert slopes(linearize(of(lambda h: (h + h * h) * np.sqrt(h)), np.array([0.0, 4])))[0] == 0


@pytest.mark.parametrize(
    "curved", [lambda s: 1 / np.cosh(s), lambda s: s / (1 + s) - s, lambda s: np.log(1 + s) - s]
)
def test_no_curve_hides_the_slope_of_a_root(linearize, curved):
    with pytest.raises(eb.RunError, match=BY_ITS_LINE):
        slopes(linearize(of(lambda h: curved(np.sqrt(h))), 0.0))


def a_step_later(h):
    return eb.time_loop(lambda s, n: (np.sqrt(h), s[1] + s[0] * s[0] / 2), (0 * h, 0 * h), 3)[1]


def carried(x):
    return eb.time_loop(lambda x, n: -x, x, 2)


def in_a_halo(comm, h):
    grid = eb.Grid(comm, (1, 2), periodic=True)
    return (grid.at(grid.exchange(np.sqrt(h) + 1e-40), x=1) - 1e-40) ** 2


FAR = {
    "a step later": lambda comm, h: a_step_later(h),
    "in a branch": lambda comm, h: eb.when(comm.sum(h) < 1, lambda: np.sqrt(h), lambda: h) ** 2,
    "in a halo": in_a_halo,
    "beside a level": lambda comm, h: (carried(np.sqrt(h) + 1) - 1) ** 2,
    "times a level from the state": lambda comm, h: (
        carried(np.sqrt(h) * carried(1 + np.sqrt(h))) ** 2
    ),
    "added to a zero": lambda comm, h: carried((h + np.sqrt(h)) * (1 + np.sqrt(h))) ** 2,
    "times a mask": lambda comm, h: (h > 0) * np.sqrt(h),
    "a weir's total": lambda comm, h: eb.time_loop(lambda v, n: v + np.sqrt(h), 0 * h, 3) ** 2,
    "a sum over ranks": lambda comm, h: comm.sum(np.sqrt(h)) ** 2,
    "two roots": lambda comm, h: carried(np.sqrt(h)) * carried(np.sqrt(2 * h)),
    "a cube root": lambda comm, h: carried(np.cbrt(h)) ** 2,
    "a cosine": lambda comm, h: np.cos(carried(np.sqrt(h))),
    "a cube": lambda comm, h: carried(np.cbrt(h)) ** 3,
    "a fifth power": lambda comm, h: carried(h**0.2) ** 5,
    "a root of a root": lambda comm, h: carried(np.sqrt(np.sqrt(h))) ** 4,
    "a drag": lambda comm, h: (c := carried(np.sqrt(h))) * np.sqrt(c * c),
    "a drag on a sum": lambda comm, h: (u := carried(np.sqrt(h) + h)) * np.sqrt(u * u + h * h),
    "a sum with other terms": lambda comm, h: comm.sum(np.sqrt(h) + h) ** 2,
    "a root times a sum": lambda comm, h: carried(np.sqrt(h)) * carried(np.sqrt(h) + h),
    "a root times a level": lambda comm, h: carried((c := np.sqrt(h)) * (1 + c)) ** 2,
    "a root over a level": lambda comm, h: carried((c := np.sqrt(h)) / (1 + c)) ** 2,
    "a root that decays": lambda comm, h: carried(np.exp(-(c := np.sqrt(h))) * c) ** 2,
    "conjugate_gradient": lambda comm, h: (
        eb.conjugate_gradient(comm, lambda x: 2 * x, np.sqrt(h)) ** 2
    ),
    "fixed_point": lambda comm, h: eb.fixed_point(comm, lambda x: x / 2 + np.sqrt(h), 0 * h) ** 2,
    "linear_solve": lambda comm, h: (
        eb.linear_solve(np.negative, np.sqrt(h), np.negative, np.negative) ** 2
    ),
}


@pytest.mark.parametrize("ranks", [1, 2])
@pytest.mark.parametrize("form", FAR)
def test_a_root_of_zero_that_moves_fails_wherever_it_goes(linearize, form, ranks):
    def model(comm, inputs):
        eb.add_misfit(FAR[form](comm, np.maximum(eb.Grid(comm, (1, 2)).read(inputs["x"]), 0)))

    lin = linearize(model, np.zeros((1, 2)), ranks=ranks)
    with pytest.raises(eb.RunError, match=BY_ITS_LINE):
        slopes(lin)
    with pytest.raises(eb.RunError, match=r"finite|converge"):
        lin.jvp({"x": 1})
    assert not slopes(linearize(model, -np.ones((1, 2)), ranks=ranks)).any()


STEPS = {
    "a drag at rest": lambda h, k: (u := k * h) - 0.1 * u * np.sqrt(u * u + h * h),
    "a dry weir": lambda h, k: k * np.sqrt(np.maximum(h - 0.3, 0)),
    "a weir's power": lambda h, k: k * h * np.sqrt(2 * h),
    "a wave speed's square": lambda h, k: np.sqrt(k * h) ** 2,
    "a guard under the root": lambda h, k: k * np.sqrt(np.where(h > 0, h, 0)),
    "a guard round it": lambda h, k: np.where(h > 0, k * np.sqrt(h) / (1 + h), 0),
    "a steady root in a guard": lambda h, k: np.where(h > 0.1, h * np.sqrt(k), 0),
}


@pytest.mark.parametrize("interpret", [True, False])
@pytest.mark.parametrize("plain_ranks", [True, False])
@pytest.mark.parametrize("form", STEPS)
def test_a_sea_with_dry_cells_has_its_slopes(linearize, form, plain_ranks, interpret):
    def advance(h, k, west):
        flux = STEPS[form](h, k)
        return h - 0.1 * (flux - west(flux))

    def model(comm, inputs):
        grid = eb.Grid(comm, start.shape, periodic=True)
        k = grid.read(inputs["x"])

        def step(h, n):
            return advance(h, k, lambda flux: grid.at(grid.exchange(flux), x=-1))

        eb.add_misfit(eb.time_loop(step, k * k, 3) ** 2)

    def misfit(k):
        h = k * k
        for _ in range(3):
            h = advance(h, k, lambda flux: np.roll(flux, 1, 1))
        return np.sum(h * h)

    start, way = np.random.default_rng(0).uniform(1, 2, (2, 4, 8))
    start[::2] = 0
    wanted = (misfit(start + 1e-7 * way) - misfit(start)) / 1e-7
    lin = linearize(model, start, ranks=2, plain_ranks=plain_ranks, interpret=interpret)
    assert np.sum(slopes(lin) * way) == pytest.approx(wanted, rel=1e-5)
    assert lin.jvp({"x": way})["misfit"] == pytest.approx(wanted, rel=1e-5)


def test_a_residual_that_is_a_root_of_zero_has_no_gauss_newton_product(linearize):
    lin = linearize(lambda comm, inputs: eb.add_residuals(np.sqrt(inputs["x"][...])), np.zeros(2))
    np.testing.assert_allclose(slopes(lin), 0.5)
    with pytest.raises(eb.RunError, match="not finite"):
        lin.gauss_newton({"x": 1})


def test_a_power_has_no_curvature_where_the_direction_leaves_a_zero_at_rest(linearize):
    for power in lambda h: h**1.5, lambda h: h * np.sqrt(h):
        lin = linearize(of(power), np.array([0.0, 4]))
        np.testing.assert_allclose(lin.hvp({"x": [0, 1]})["x"], [0, 0.375])
        with pytest.raises(eb.RunError, match=BY_ITS_LINE):
            lin.hvp({"x": 1})


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="its quotient has the careful adjoint"
)
def test_a_weir_is_planned_within_five_forward_runs(cluster):
    def weir(comm, inputs):
        grid = eb.Grid(comm, (256, 256))
        k = grid.read(inputs["k"])

        def step(h, n):
            q = k * np.sqrt(np.maximum(h - 0.3, 0)) / (1 + h)
            return h - 0.1 * (q - grid.at(grid.exchange(q), x=-1))

        eb.add_misfit(eb.time_loop(step, k, 400) ** 2)

    plan = eb.plan(weir, {"k": np.ones((256, 256))}, wrt="k", ranks=1, cluster=cluster)
    assert plan.reverse_estimate <= 5


SOLVED = {
    "conjugate_gradient": lambda comm, apply, b: eb.conjugate_gradient(comm, apply, b),
    "fixed_point": lambda comm, apply, b: eb.fixed_point(
        comm, lambda x: x + (b - apply(x)) / 3, eb.zeros(b.shape)
    ),
}


@pytest.mark.parametrize("ranks", [1, 2])
@pytest.mark.parametrize("solver", SOLVED)
def test_a_solver_hides_no_root_of_zero_from_a_distant_gauge(linearize, solver, ranks):
    source, gauge = np.eye(8)[[0, 7], None]

    def model(comm, inputs):
        grid = eb.Grid(comm, (1, 8))

        def apply(x):
            padded = grid.exchange(x)
            return 3 * x - grid.at(padded, x=1) - grid.at(padded, x=-1)

        inflow = np.where(source[grid.tile] > 0, np.sqrt(grid.read(inputs["x"])), 0)
        eb.add_misfit(gauge[grid.tile] * SOLVED[solver](comm, apply, inflow) ** 2)

    with pytest.raises(eb.RunError, match=BY_ITS_LINE):
        slopes(linearize(model, 0 * source, ranks=ranks))
    inverse = np.linalg.inv(3 * np.eye(8) - np.eye(8, k=1) - np.eye(8, k=-1))
    found = slopes(linearize(model, source, ranks=ranks))
    np.testing.assert_allclose(found, source * inverse[7, 0] ** 2, rtol=1e-6)


LIMITERS = {
    "van Leer": lambda r: (r + abs(r)) / (1 + abs(r)),
    "its right half": lambda r: 2 * r / (1 + r),
    "clipped": lambda r: 2 * np.maximum(r, 0) / (np.maximum(r, 0) + 1),
}


@pytest.mark.parametrize("interpret", [True, False])
@pytest.mark.parametrize("form", LIMITERS)
def test_a_limiter_has_its_slopes_at_a_steep_front(linearize, form, interpret):
    ahead = np.array([0.5, 1e-79, 1e-81, 1e-160, 1e-300])
    model = of(lambda x: LIMITERS[form](x[0] / x[1]) * x[1])
    lin = linearize(model, np.stack([np.ones(5), ahead]), interpret=interpret)
    wanted = 2 * np.stack([ahead**2, np.ones(5)]) / (1 + ahead) ** 2
    np.testing.assert_allclose(slopes(lin), wanted, atol=1e-15)


@pytest.mark.parametrize(("every", "plain_ranks"), [(1, True), (2, True), (None, False)])
def test_each_kink_is_counted_once_in_any_product(linearize, every, plain_ranks):
    u = np.ones((12, 12))
    u[5, 5] = u[6, 6] = u[0, 0] = 0

    def model(comm, inputs):
        grid = eb.Grid(comm, u.shape, exchange_every=every)
        start = grid.read(inputs["x"])
        is_inside = grid.at(grid.exchange(1 + 0 * start), y=-1) > 0

        def step(u, n):
            padded = grid.exchange(u)
            around = sum(grid.at(padded, x=k) + grid.at(padded, y=k) for k in (-1, 1))
            return u * (1 - np.where(is_inside, 0.01 * np.sqrt(u**2), 0) + 0.01 * around)

        eb.add_misfit(eb.time_loop(step, start, 4))

    lin = linearize(model, u, ranks=4, plain_ranks=plain_ranks)
    assert lin.vjp({"misfit": 1}).result.kinks == lin.jvp({"x": 1}).result.kinks == 8
