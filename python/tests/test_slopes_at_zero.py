"""Powers, roots, signs and limiters at zero have their true derivatives, or fail by their line."""

import numpy as np
import pytest

import ebbtide as eb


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
def test_a_zero_that_moves_slowly_is_known_for_one_further_on(linearize, way):
    def model(last):
        return lambda comm, given: eb.add_misfit(last(WAYS[way](comm, given["x"][...] ** 2)))

    clipped = linearize(model(lambda x: 1e30 * np.maximum(1e-30 * x, 0)), np.zeros(2))
    np.testing.assert_allclose(clipped.hvp({"x": [1, -3]})["x"], [2, -6])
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
    "two waves": lambda h: (np.sqrt(h) + 1) * (np.sqrt(h) - 1),
    "a decay": lambda h: (1 - np.exp(-np.sqrt(h))) * np.sqrt(h) * (h == 0) + h * (h > 0),
}
HIDDEN = {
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
    if form in ("a wave speed", "scaled"):
        assert lin.jvp({"x": 1})["misfit"] == pytest.approx(2)
    else:
        with pytest.raises(eb.RunError, match="not finite"):
            lin.jvp({"x": 1})


@pytest.mark.parametrize("form", HIDDEN)
def test_other_roots_of_zero_hide_no_slope(linearize, form):
    lin = linearize(of(HIDDEN[form]), np.array([0.0, 4]))
    for product in lambda: slopes(lin), lambda: lin.jvp({"x": 1}):
        with pytest.raises(eb.RunError, match=r"not finite.*test_slopes_at_zero\.py:\d+"):
            product()
    dry = linearize(of(lambda h: HIDDEN[form](np.maximum(h, 0))), np.array([-1.0, 4]))
    np.testing.assert_allclose(slopes(dry), [0, 1])


@pytest.mark.parametrize(
    "flat",
    [
        lambda u: u * np.sqrt(u**2),
        lambda h: h * np.sqrt(h),
        lambda h: h * h / (1 + np.sqrt(h)),
        lambda h: h * h * np.exp(np.sqrt(h)),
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


@pytest.mark.parametrize(
    "curved", [lambda s: 1 / np.cosh(s), lambda s: s / (1 + s) - s, lambda s: np.log(1 + s) - s]
)
def test_no_curve_hides_the_slope_of_a_root(linearize, curved):
    with pytest.raises(eb.RunError, match=r"not finite.*test_slopes_at_zero\.py:\d+"):
        slopes(linearize(of(lambda h: curved(np.sqrt(h))), 0.0))


def test_a_root_of_zero_may_be_squared_in_a_later_step(linearize):
    lin = linearize(of(lambda h: eb.time_loop(lambda c, n: np.sqrt(h + c), 0.0, 1) ** 2), 0.0)
    assert slopes(lin) == 1


def a_step_later(h):
    return eb.time_loop(lambda s, n: (np.sqrt(h), s[1] + s[0] * s[0] / 2), (0 * h, 0 * h), 3)[1]


def carried(x):
    return eb.time_loop(lambda x, n: -x, x, 2)


FAR = {
    "a step later": a_step_later,
    "in a branch": lambda h: eb.when(h[1] > 0, lambda: np.sqrt(h), lambda: h) ** 2,
    "scaled in a loop": lambda h: eb.for_loop(lambda c, n: c[::-1] / 2, 4 * np.sqrt(h), 2) ** 2,
    "weighted": lambda h: (c := carried(np.sqrt(h) * np.array([3, 1]))) / np.array([9, 1]) * c,
    "beside a level": lambda h: (carried(np.sqrt(h) + 1) - 1) ** 2,
}


@pytest.mark.parametrize("interpret", [True, False])
@pytest.mark.parametrize("form", FAR)
def test_the_square_of_a_far_root_has_its_slope_at_zero(linearize, form, interpret):
    lin = linearize(of(FAR[form]), np.array([0.0, 4]), interpret=interpret)
    np.testing.assert_allclose(slopes(lin), 1)


@pytest.mark.parametrize(("ranks", "plain_ranks"), [(1, True), (4, True), (4, False)])
@pytest.mark.parametrize("level", [0, 1])
def test_so_has_that_of_a_root_in_a_halo(linearize, ranks, plain_ranks, level):
    depth, weight = np.random.default_rng(0).uniform(1, 2, (2, 4, 8))
    depth[::2] = 0

    def model(comm, inputs):
        grid = eb.Grid(comm, depth.shape, periodic=True)
        speed = grid.exchange(np.sqrt(9.8 * grid.read(inputs["x"])) + level)
        eb.add_misfit(weight[grid.tile] * (grid.at(speed, x=1) - level) ** 2)

    lin = linearize(model, depth, ranks=ranks, plain_ranks=plain_ranks)
    np.testing.assert_allclose(slopes(lin), 9.8 * np.roll(weight, 1, 1))


MIXED = {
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
@pytest.mark.parametrize("form", MIXED)
def test_other_far_roots_hide_no_slope(linearize, form, ranks):
    def model(comm, inputs):
        eb.add_misfit(MIXED[form](comm, np.maximum(eb.Grid(comm, (1, 2)).read(inputs["x"]), 0)))

    with pytest.raises(eb.RunError, match=r"not finite.*test_slopes_at_zero\.py:\d+"):
        slopes(linearize(model, np.zeros((1, 2)), ranks=ranks))
    assert not slopes(linearize(model, -np.ones((1, 2)), ranks=ranks)).any()


@pytest.mark.parametrize("ranks", [1, 2])
def test_a_sea_at_rest_with_dry_cells_keeps_its_slope_of_zero(linearize, ranks):
    def model(comm, inputs):
        grid = eb.Grid(comm, (1, 4), periodic=True)
        depth = grid.read(inputs["x"])

        def step(level, n):
            speed, padded = grid.exchange(np.sqrt(depth + level)), grid.exchange(level)
            eb.add_misfit(grid.at(speed, x=1) ** 3 * level**2)
            return level + 0.1 * grid.at(speed, x=1) * (grid.at(padded, x=1) - level)

        eb.add_misfit(eb.time_loop(step, 0 * depth, 3) ** 2)

    assert not slopes(linearize(model, np.array([[0.0, 1, 0, 2]]), ranks=ranks)).any()


FLAT = {
    "a cube root to the fourth": lambda comm, h: carried(np.cbrt(h)) ** 4,
    "a masked cube": lambda comm, h: (h > 0) * (c := carried(np.cbrt(h))) * c * c,
    "a drag at rest": lambda comm, h: (u := carried(h + (h > 0) * np.sqrt(h))) * np.hypot(u, h),
    "two waves": lambda comm, h: (carried((1 - (c := np.sqrt(h))) * (1 + c)) - 1) ** 2,
    "a level that is dry": lambda comm, h: carried((c := np.sqrt(h)) * (h + c * c)) ** 2,
    "a masked total": lambda comm, h: comm.sum(h + (h > 0) * np.sqrt(h)) ** 2,
    "still water in a solver": lambda comm, h: (
        eb.conjugate_gradient(comm, lambda x: (1 + np.sqrt(h)) * x, h) ** 2
    ),
    "still water at a fixed point": lambda comm, h: (
        eb.fixed_point(comm, lambda x: h - np.sqrt(h) * x, 0 * h) ** 2
    ),
    "land in a solver": lambda comm, h: (
        (h > 0) * eb.conjugate_gradient(comm, lambda x: 2 * x, np.sqrt(h)) ** 2
    ),
}


@pytest.mark.parametrize("ranks", [1, 2])
@pytest.mark.parametrize("form", FLAT)
def test_a_far_root_that_is_outweighed_keeps_its_slope_of_zero(linearize, form, ranks):
    def model(comm, inputs):
        eb.add_misfit(FLAT[form](comm, eb.Grid(comm, (1, 2)).read(inputs["x"])))

    assert not slopes(linearize(model, np.zeros((1, 2)), ranks=ranks)).any()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="such a product is not followed")
def test_a_root_of_zero_may_be_squared_after_a_product(linearize):
    model = of(lambda h: carried(np.sqrt(h) * carried(1 + np.sqrt(h))) ** 2)
    assert slopes(linearize(model, 0.0)) == 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="both factors seem to have a level")
def test_a_root_of_zero_may_be_added_to_a_zero_before_a_product(linearize):
    model = of(lambda h: carried((h + np.sqrt(h)) * (1 + np.sqrt(h))) ** 2)
    assert slopes(linearize(model, 0.0)) == 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its root has a second cotangent")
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


@pytest.mark.xfail(strict=True, raises=eb.RunError, reason="the slope is seen, but not found")
def test_a_root_of_zero_has_its_slope_after_a_level(linearize):
    model = of(lambda h: carried(np.sqrt(h) * (1 + np.sqrt(h))) ** 2)
    assert slopes(linearize(model, 0.0)) == 1


@pytest.mark.xfail(strict=True, raises=eb.RunError, reason="a message has no room for its slope")
def test_a_root_in_a_halo_may_lie_on_a_tiny_level(linearize):
    def model(comm, inputs):
        grid = eb.Grid(comm, (1, 4), periodic=True)
        speed = grid.exchange(np.sqrt(grid.read(inputs["x"])) + 1e-40)
        eb.add_misfit((grid.at(speed, x=1) - 1e-40) ** 2)

    np.testing.assert_allclose(slopes(linearize(model, np.zeros((1, 4)), ranks=2)), 1)


@pytest.mark.parametrize("level", [1e-40, 1e40])
def test_an_extreme_level_in_a_halo_hides_no_root(linearize, level):
    def model(comm, inputs):
        grid = eb.Grid(comm, (1, 4), periodic=True)
        speed = grid.exchange(np.sqrt(np.maximum(grid.read(inputs["x"]), 0)) + level)
        eb.add_misfit((grid.at(speed, x=1) - level) ** 2)

    with pytest.raises(eb.RunError, match=r"not finite.*test_slopes_at_zero\.py:\d+"):
        slopes(linearize(model, np.zeros((1, 4)), ranks=2))
    assert not slopes(linearize(model, -np.ones((1, 4)), ranks=2)).any()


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

        inflow = source[grid.tile] * np.sqrt(grid.read(inputs["x"]))
        eb.add_misfit(gauge[grid.tile] * SOLVED[solver](comm, apply, inflow) ** 2)

    with pytest.raises(eb.RunError, match=r"not finite.*test_slopes_at_zero\.py:\d+"):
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
