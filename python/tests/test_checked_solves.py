"""Every solve is held to its equation: forward, in the adjoint and in the tangent."""

import numpy as np
import pytest

import ebbtide as eb


@pytest.fixture
def linearize(cluster):
    """Of the sum of `function(comm, p)`."""

    def run(function, p, ranks=1):
        def model(comm, inputs):
            eb.add_misfit(function(comm, inputs["p"]))

        options = {"cluster": cluster, "threads": 2, "progress": False, "interpret": True}
        return eb.linearize(model, {"p": p}, wrt="p", ranks=ranks, **options)

    return run


def slopes(lin):
    return lin.vjp({"misfit": 1})["p"].values


def agrees(lin, misfit, gradient, rtol=1e-8):
    gradient = np.broadcast_to(gradient, slopes(lin).shape)
    v = np.random.default_rng(0).uniform(1, 2, gradient.shape)
    assert lin.result.misfit == pytest.approx(misfit, rel=rtol, abs=0)
    np.testing.assert_allclose(slopes(lin), gradient, rtol, 1e-14 * abs(gradient).max())
    assert lin.jvp({"p": v})["misfit"] == pytest.approx((gradient * v).sum(), rel=rtol, abs=0)


def around(x):
    return eb.shift(x, 1) + eb.shift(x, -1)


def inverse(diagonal, cells):
    return np.linalg.inv(diagonal * np.eye(cells) - np.eye(cells, k=1) - np.eye(cells, k=-1))


@pytest.mark.parametrize("kept", [0.9, -0.9])
def test_a_small_term_may_carry_the_whole_gradient(linearize, kept):
    def chlorophyll(comm, p):
        def update(x):
            return np.stack([kept * x[0] + p[...], 1e-12 * x[0]])

        return eb.fixed_point(comm, update, np.zeros(2))[1]

    agrees(linearize(chlorophyll, 1e9), 1e-3 / (1 - kept), 1e-12 / (1 - kept))


@pytest.mark.parametrize("angle", [0, 0.05, 1, 2.5, np.pi])
def test_a_large_and_fast_element_excuses_no_other(linearize, angle):
    c, s = 0.97 * np.cos(angle), 0.97 * np.sin(angle)

    def small(comm, p):
        def update(x):
            turned = c * x[0] - s * x[1] + 1e-12 * p[...], s * x[0] + c * x[1]
            return np.stack([*turned, 0.1 * x[2] + 1e12 * p[...]])

        return 1e12 * eb.fixed_point(comm, update, np.ones(3), most=1500)[0]

    slope = (1 - c) / ((1 - c) ** 2 + s**2)
    agrees(linearize(small, 1.0), slope, slope)


def test_a_small_element_that_never_settles_fails(linearize):
    def small(comm, p):
        def update(x):
            return np.stack([1e-12 * p[...] - x[0], 0.5 * x[1] + 1])

        return eb.fixed_point(comm, update, np.zeros(2), most=100)[0]

    with pytest.raises(eb.RunError, match="the fixed point did not converge"):
        slopes(linearize(small, 1.0))


@pytest.mark.parametrize("start", [0, 0.99, 1])
def test_a_fixed_point_allows_for_a_slow_rate(linearize, start):
    steady = inverse(2, 40).sum(1)

    def rod(comm, p):
        def jacobi(t):
            return (around(t) + p[...]) / 2

        return eb.fixed_point(comm, jacobi, start * steady, tolerance=1e-4, most=3000)

    agrees(linearize(rod, 1.0), steady.sum(), steady.sum(), 3e-4)


@pytest.mark.parametrize("growth", [1.0, -1.0])
def test_terms_that_never_shrink_fail_at_any_tolerance(linearize, growth):
    def at_rest(comm, p):
        return eb.fixed_point(comm, lambda x: p[...] + growth * (x - p[...]), 2.0, tolerance=0.01)

    with pytest.raises(eb.RunError, match="the adjoint of the fixed point did not converge"):
        slopes(linearize(at_rest, 2.0))


def test_the_far_tail_of_a_plume_needs_no_larger_most(linearize):
    def plume(comm, p):
        return eb.fixed_point(comm, lambda x: (around(x) + p[...]) / 4, np.zeros(900), most=40)[3]

    decay, cell = 2 - np.sqrt(3), np.arange(900)
    wanted = (decay ** abs(cell - 3) - decay ** (cell + 5)) / np.sqrt(12)
    agrees(linearize(plume, 1.0 * (cell == 0)), wanted[0], wanted)


@pytest.mark.parametrize("method", ["jacobi", "newton", "picard"])
def test_a_node_of_a_solution_may_be_all_rounding(linearize, method):
    load = np.sin(np.arange(1, 42) * 2 * np.pi / 14)

    def wave(comm, p):
        def solve(b):
            return eb.conjugate_gradient(comm, lambda x: 3 * x - around(x), b)

        updates = {
            "jacobi": lambda x: (around(x) + p[...]) / 2.7,
            "newton": lambda x: x + solve(p[...] + around(x) - 2.7 * x),
            "picard": lambda x: solve(p[...] + 0.3 * x),
        }
        first = eb.fixed_point(comm, updates[method], np.zeros(41), most=100)
        return eb.fixed_point(comm, updates[method], first, most=100) ** 2 / 2

    x = inverse(2.7, 41) @ load
    lin = linearize(wave, load)
    assert lin.result.misfit == pytest.approx(x @ x / 2, rel=1e-8)
    np.testing.assert_allclose(slopes(lin), inverse(2.7, 41) @ x, atol=1e-8)
    assert lin.jvp({"p": load})["misfit"] == pytest.approx(x @ x, rel=1e-8)


@pytest.mark.parametrize("ranks", [2, 3])
def test_a_shared_unknown_may_be_found_by_newton(linearize, ranks):
    def level(comm, p):
        grid = eb.Grid(comm, p.shape)
        bed = grid.read(p)

        def newton(h):
            return h - (grid.sum((h - bed) ** 2) - 40) / grid.sum(2 * (h - bed))

        return eb.fixed_point(comm, newton, 3.0)

    bed, v = np.random.default_rng(0).random((2, 6, 8))
    h = np.roots([bed.size, -2 * bed.sum(), (bed**2).sum() - 40]).max()
    lin = linearize(level, bed, ranks)
    agrees(lin, h, (h - bed) / (h - bed).sum())
    np.testing.assert_allclose(lin.hvp({"p": v})["p"], linearize(level, bed).hvp({"p": v})["p"])


@pytest.mark.parametrize("ranks", [1, 4])
@pytest.mark.parametrize(("fill", "absolute"), [(0, 1e-30), (1, 0), (9.97e36, 0), (np.nan, 0)])
def test_land_changes_no_fixed_point(linearize, fill, absolute, ranks):
    load, wet = np.random.default_rng(0).random((12, 12)), np.ones((12, 12), bool)
    wet[:6, :6] = False

    def tracer(comm, p):
        grid = eb.Grid(comm, p.shape, wet=wet)
        source = 1e-12 * grid.read(p)

        def update(x):
            return np.where(wet[grid.tile], 0.5 * x + source, fill)

        return 1e12 * grid.sum(eb.fixed_point(comm, update, 0 * source, absolute=absolute))

    agrees(linearize(tracer, load, ranks), 2 * load[wet].sum(), 2.0 * wet)


LEVEL = inverse(3, 8).sum(1)


def aquifer(start=0.0, forward=200, back=200, **options):
    def level(comm, p):
        def sweeps(b, first, turns):
            return eb.for_loop(lambda u, _: (b + around(u)) / p[...], first, turns)

        solvers = (lambda b: sweeps(b, start * LEVEL, forward)), (lambda b: sweeps(b, 0 * b, back))
        return eb.linear_solve(lambda u: p[...] * u - around(u), np.ones(8), *solvers, **options)

    return level


def test_a_solver_of_the_models_own_must_converge_in_every_sweep(linearize):
    agrees(linearize(aquifer(), 3.0), LEVEL.sum(), -LEVEL @ LEVEL)
    with pytest.raises(eb.RunError, match="`solve` did not converge to 1e-6"):
        slopes(linearize(aquifer(forward=20), 3.0))
    with pytest.raises(eb.RunError, match="`solve_transposed` did not converge"):
        slopes(linearize(aquifer(back=20), 3.0))
    rough = aquifer(forward=20, back=20, tolerance=1e-3)
    agrees(linearize(rough, 3.0), LEVEL.sum(), -LEVEL @ LEVEL, 1e-3)


@pytest.mark.parametrize("length", [1e-200, 1.0, 1e200])
def test_a_warm_start_gives_no_wrong_tangent(linearize, length):
    lin = linearize(aquifer(start=1.0, forward=3), 3.0)
    assert slopes(lin) == pytest.approx(-LEVEL @ LEVEL)
    for product in lin.jvp, lin.hvp:
        with pytest.raises(eb.RunError, match="`solve` did not converge"):
            product({"p": length})


def test_a_matrix_is_not_taken_for_its_transpose(linearize):
    def downstream(comm, p):
        return eb.linear_solve(lambda x: x - eb.shift(x, -1), p[...], np.cumsum, np.cumsum)

    with pytest.raises(eb.RunError, match="`solve_transposed` did not converge"):
        slopes(linearize(downstream, np.zeros(5)))


def test_a_large_row_hides_no_unsolved_one(linearize):
    def levels(comm, p):
        rows = np.array([1e12, 1])
        return eb.linear_solve(
            lambda x: rows * x, rows * p[...], lambda b: b / [1e12, 2], lambda b: b / rows
        )

    with pytest.raises(eb.RunError, match="`solve` did not converge"):
        slopes(linearize(levels, np.ones(2)))


def test_a_solver_may_leave_out_walls_whose_values_have_no_slope(linearize):
    inside = np.arange(10) % 9 > 0

    def channel(comm, p, side):
        def solve(b):
            return eb.for_loop(lambda u, _: np.where(inside, b + around(u), 0) / 3, 0 * b, 100)

        def apply(u):
            return np.where(inside, 3 * u - around(u), u)

        return eb.linear_solve(apply, side(p[...]), solve, solve)

    lin = linearize(lambda comm, p: channel(comm, p, lambda p: inside * p), 1.0 * inside)
    agrees(lin, LEVEL.sum(), np.pad(LEVEL, 1))
    with pytest.raises(eb.RunError, match="not finite"):
        slopes(linearize(lambda comm, p: channel(comm, p, lambda p: p), 1.0 * inside))


def test_a_residual_is_held_against_the_right_side_of_all_ranks(linearize):
    def plume(comm, p):
        grid = eb.Grid(comm, p.shape)

        def beside(u):
            padded = grid.exchange(u)
            return grid.at(padded, x=1) + grid.at(padded, x=-1)

        def solve(b):
            return eb.for_loop(lambda u, _: (b + beside(u)) / 3, 0 * b, 50)

        return eb.linear_solve(lambda u: 3 * u - beside(u), grid.read(p), solve, solve)

    wanted = inverse(3, 24).sum(0)
    agrees(linearize(plume, np.eye(1, 24), ranks=3), wanted[0], wanted)


def test_one_rank_may_solve_a_system_by_itself(linearize):
    def first(comm, p):
        solvers = [lambda b: b / p[...]] * 2
        return 0.0 if comm.rank else eb.linear_solve(lambda x: p[...] * x, 1.0, *solvers)

    agrees(linearize(first, 2.0, ranks=2), 0.5, -0.25)


@pytest.mark.parametrize("observe", [eb.add_misfit, lambda x: eb.record("flux", x)])
def test_a_matrix_may_give_no_results(linearize, observe):
    def level(comm, p):
        solvers = [lambda b: b / p[...]] * 2
        return eb.linear_solve(lambda x: observe(x) or p[...] * x, 1.0, *solvers)

    with pytest.raises(eb.Error, match="cannot be in a custom"):
        _ = linearize(level, 2.0).result


def lid(comm, b, **options):
    def apply(x):
        return 2 * x - np.roll(x, 1) - np.roll(x, -1)

    return eb.conjugate_gradient(comm, apply, b, singular=True, **options) ** 2


@pytest.mark.parametrize("size", [1e-12, 1e12])
def test_a_closed_basin_needs_an_outlet(linearize, size):
    river = size * np.array([1, 0, -0.999, 0])
    with pytest.raises(eb.RunError, match=r"has no solution.*`remove_mean=True`"):
        _ = linearize(lambda comm, p: lid(comm, p[...]), river).result
    meant = linearize(lambda comm, p: lid(comm, p[...], remove_mean=True), river)
    balanced = linearize(lambda comm, p: lid(comm, p[...]), river - river.mean())
    agrees(balanced, meant.result.misfit, slopes(meant))


def test_a_right_side_may_be_all_rounding(linearize):
    def twice(comm, p):
        flux = p[...] / 3 + 0.7 - p[...] / 3
        return lid(comm, (flux + 0.1 * p[...] - np.roll(flux, 1) - 0.1 * p[...]) / 7)

    assert 0 < linearize(twice, np.random.default_rng(0).random(16)).result.misfit < 1e-28


def test_conjugate_gradients_never_pass_their_tolerance(linearize):
    def left(comm, p):
        def helmholtz(x):
            return 2.1 * x - np.roll(x, 1) - np.roll(x, -1)

        def apply(x):
            return x + eb.conjugate_gradient(comm, helmholtz, x, tolerance=1e-3)

        b = p[...]
        return np.linalg.norm(apply(eb.conjugate_gradient(comm, apply, b)) - b) / np.linalg.norm(b)

    with pytest.raises(eb.RunError, match=r"did not converge to 1e-12.*a smaller `tolerance`"):
        _ = linearize(left, np.random.default_rng(0).normal(size=200)).result


def test_a_free_pattern_is_found_wherever_its_one_positive_entry_is(gradient):
    def basins(comm, inputs):
        ends, leak = inputs["ends"][...], inputs["leak"][...] * np.eye(1, 80).reshape(2, 40)

        def apply(x):
            rings = sum(x - np.roll(x, k, 1) for k in (-3, -2, -1, 1, 2, 3))
            return rings + ends * (ends * x).sum() + leak * x

        b = np.sin(np.arange(80.0)).reshape(2, 40)
        b -= b.mean(1, keepdims=True)
        eb.add_misfit(eb.conjugate_gradient(comm, apply, b, tolerance=1e-10) ** 2)

    traced = eb.trace(basins, {"ends": np.zeros((2, 40)), "leak": 0.0}, ranks=1)
    for place in range(40):
        inputs = {"ends": np.eye(40)[[place, place]], "leak": 0.0}
        with pytest.raises(eb.RunError, match="found no solution"):
            gradient(traced, inputs, wrt="leak", interpret=True)


def test_a_residual_that_cancels_between_equal_tiles_is_seen(linearize):
    def channel(comm, p):
        grid = eb.Grid(comm, p.shape, periodic=(False, True))

        def near(x):
            return sum(grid.at(grid.exchange(x), x=side) for side in (1, -1))

        def sweeps(turns):
            return lambda b: eb.for_loop(lambda u, _: (b + near(u)) / 2.2, 0 * b, turns)

        x = eb.linear_solve(lambda x: 2.2 * x - near(x), grid.read(p), sweeps(300), sweeps(2))
        return np.cos(np.arange(16) * np.pi / 8)[None][grid.tile] * x

    with pytest.raises(eb.RunError, match="`solve_transposed` did not converge"):
        slopes(linearize(channel, np.ones((1, 16)), ranks=4))


def test_all_ranks_may_hold_the_unknown_of_their_own_solver(linearize):
    def level(comm, p):
        k = eb.Grid(comm, p.shape).read(p)
        solvers = [lambda b: b / comm.sum(k)] * 2
        return eb.linear_solve(lambda x: comm.sum(k * x), 1.0, *solvers)

    agrees(linearize(level, np.arange(1.0, 5)[None], ranks=2), 0.1, -0.01)


@pytest.mark.parametrize("coupling", [0, 1])
@pytest.mark.parametrize("size", [1e6, 1e9, 1e30])
def test_a_large_cotangent_hides_no_unsolved_one(linearize, size, coupling):
    matrix, unit = np.kron(np.eye(2), 3 * np.eye(2) - coupling), np.repeat([1, size], 2)

    def slope(part):
        def solve(b):
            return np.linalg.inv(matrix) @ b

        def levels(comm, p):
            solvers = solve, lambda b: np.repeat([1, part], 2) * solve(b)
            return eb.linear_solve(lambda x: matrix @ x, unit * p[...], *solvers) / unit

        return slopes(linearize(levels, 1.0))

    assert slope(1) == pytest.approx(4 / (3 - 2 * coupling))
    for part in 0, 0.5, 0.99:
        with pytest.raises(eb.RunError, match="`solve_transposed` did not converge"):
            slope(part)


def test_a_sound_solver_may_leave_the_tails_of_an_adjoint_rough(linearize):
    def solve(b):
        return eb.for_loop(lambda u, _: (b + around(u)) / 4, 0 * b, 24)

    def dye(comm, p):
        def step(x, n):
            return eb.linear_solve(lambda u: 4 * u - around(u), x, solve, solve)

        return eb.time_loop(step, p[...], 3)[0]

    wanted = np.linalg.matrix_power(inverse(4, 90), 3)[0]
    np.testing.assert_allclose(slopes(linearize(dye, np.ones(90))), wanted, atol=1e-8)


def test_ranks_may_share_the_unknowns_of_a_matrix_that_exchanges(linearize):
    def amplitude(comm, p):
        grid = eb.Grid(comm, p.shape)
        mode = grid.read(p)

        def apply(a):
            u = grid.exchange(a * mode)
            return comm.sum(mode * (3 * grid.interior(u) - grid.at(u, x=1) - grid.at(u, x=-1)))

        return eb.linear_solve(apply, 1.0, *2 * [lambda b: b / apply(1.0)])

    p, matrix = np.arange(1.0, 5), np.linalg.inv(inverse(3, 4))
    size = p @ matrix @ p
    agrees(linearize(amplitude, p[None], ranks=2), 1 / size, -2 * matrix @ p / size**2)


def test_a_masked_fill_value_excuses_no_river_without_an_outlet(linearize):
    def lid(comm, p):
        def outflow(u):
            flux = (1 - p[...]) * u
            return flux - np.roll(flux, -1)

        b = outflow(np.where(land, 1e20, 0.1)) + np.eye(8)[2]
        return eb.conjugate_gradient(comm, lambda x: outflow(x - np.roll(x, 1)), b, singular=True)

    land = np.eye(8)[0]
    with pytest.raises(eb.RunError, match="does not add up to zero"):
        slopes(linearize(lid, land))


def test_a_fixed_points_reverse_plans_no_room_for_the_messages_of_all_turns(gradient):
    def model(comm, inputs):
        grid = eb.Grid(comm, (32, 32), periodic=True)
        k = grid.read(inputs["k"])

        def step(b, n):
            return eb.fixed_point(comm, lambda x: (b + grid.at(grid.exchange(x), x=1)) / k, b)

        eb.add_misfit(eb.time_loop(step, 1 + 0 * k, 3))

    options = {"wrt": "k", "ranks": 4, "memory": "16MiB", "interpret": True}
    found = gradient(model, {"k": np.full((32, 32), 2.0)}, **options)
    np.testing.assert_allclose(found.gradient["k"], -3)


def test_walls_that_a_solver_leaves_out_spoil_no_earlier_step(linearize):
    inside = np.arange(10) % 9 > 0

    def cooling(comm, p):
        def solve(b):
            return eb.for_loop(lambda u, _: inside * (b + around(u)) / 3, 0 * b, 100)

        def step(x, n):
            return eb.linear_solve(lambda u: u + inside * (2 * u - around(u)), x, solve, solve)

        return eb.time_loop(step, inside * p[...], 2)

    agrees(linearize(cooling, 1.0), LEVEL @ LEVEL, LEVEL @ LEVEL)


def test_a_slow_tail_and_a_pond_that_empties_need_no_larger_most(linearize):
    def river(comm, p):
        def update(x):
            return 0.96 * np.stack([eb.shift(x[0], -1), x[1]]) + p[...] * source

        source = np.eye(1, 4000).reshape(2, -1)
        return eb.fixed_point(comm, update, source[::-1])

    agrees(linearize(river, 1.0), 25, 25)


def test_a_slow_mode_does_not_hide_behind_a_fast_one(linearize):
    mix, load = np.array([[0.55, 0.449], [0.449, 0.55]]), np.array([1, -1 + 1e-6])

    def boxes(comm, p):
        options = {"tolerance": 1e-5, "most": 20_000}
        return eb.fixed_point(comm, lambda x: mix @ x + load * p[...], np.zeros(2), **options)[0]

    wanted = np.linalg.solve(np.eye(2) - mix, load)[0]
    agrees(linearize(boxes, 1.0), wanted, wanted, 2e-5)


def test_a_state_may_keep_the_rounding_of_its_start_as_it_decays(linearize):
    def energy(comm, p, mean):
        def step(w, n):
            eb.add_misfit(lid(comm, w))
            return 0.6 * w + 0.2 * (np.roll(w, 1) + np.roll(w, -1))

        return 0 * eb.time_loop(step, p[...] - p[...].mean() + mean, 200)

    start = np.random.default_rng(0).random(8)
    lin = linearize(lambda comm, p: energy(comm, p, 1e-17), start)
    assert slopes(lin) @ start == pytest.approx(2 * lin.result.misfit)
    with pytest.raises(eb.RunError, match="has no solution"):
        _ = linearize(lambda comm, p: energy(comm, p, 1e-11), start).result
