"""Products with the Jacobian and the Hessian, and adjoint fields."""

import numpy as np
import pytest
import xarray

import ebbtide as eb

RNG = np.random.default_rng(0)


@pytest.fixture
def linearize(cluster):
    defaults = {"cluster": cluster, "threads": 2, "progress": False, "interpret": True}
    return lambda model, inputs, **options: eb.linearize(model, inputs, **defaults | options)


def close(found, wanted, tolerance=1e-12):
    scale = np.nanmax(np.abs(wanted), initial=0)
    np.testing.assert_allclose(found, wanted, rtol=0, atol=tolerance * scale)


def mine(comm, size):
    return slice(size * comm.rank // comm.size, size * (comm.rank + 1) // comm.size)


def of(function):
    return lambda comm, inputs: eb.add_misfit(function(inputs["x"][...]))


@pytest.mark.parametrize("ranks", [1, 3])
def test_a_seed_on_one_rank_reaches_the_misfit(linearize, ranks):
    def model(comm, inputs):
        x = inputs["x"][mine(comm, 3)]
        eb.add_misfit(comm.sum(x) ** 2 / 2 + comm.sum(x**3) / 3)

    lin = linearize(model, {"x": [1.0, 2, 3]}, wrt="x", ranks=ranks)
    assert lin.result.misfit == 30
    assert lin.jvp({"x": [1, 0, 0]}) == {"misfit": 7}
    close(lin.hvp({"x": [1, 0, 0]})["x"], [3, 1, 1])
    close(lin.vjp({"misfit": 2})["x"], [14, 20, 30])


@pytest.mark.parametrize("interpret", [True, False])
def test_an_infinite_diagonal_hides_no_slope(linearize, interpret):
    model = of(lambda x: eb.tridiagonal(-eb.ones(3), 3 + 1 / x, -eb.ones(3), eb.ones(3)))
    lin = linearize(model, {"x": [0.0, 1, 1]}, wrt="x", interpret=interpret)
    with pytest.raises(eb.RunError, match="not finite"):
        lin.jvp({"x": [1, 0, 0]})
    close(lin.jvp({"x": [0, 1, 0]})["misfit"], 1 / 9)


@pytest.mark.parametrize("terms", [np.exp, lambda x: x + np.log(1 - x)])
def test_a_misfit_that_is_not_finite_has_no_tangent(linearize, terms):
    with pytest.raises(eb.RunError, match="misfit is not finite"):
        linearize(of(terms), {"x": 750.0}, wrt="x").jvp({"x": 1})


SQUARES = {
    "abs": lambda r: abs(r) ** 2,
    "opposite signs": lambda r: abs(r) * abs(-r),
    "two halves": lambda r: np.maximum(r, 0) ** 2 + np.minimum(r, 0) ** 2,
    "a reduction": lambda r: np.stack([r, -r]).min(0) ** 2,
    "norm": lambda r: np.linalg.norm(r) ** 2,
    "hypot": lambda r: (np.hypot(3 * r[0], 3 * r[1]) / 3) ** 2,
}


@pytest.mark.parametrize("interpret", [True, False])
@pytest.mark.parametrize("square", SQUARES)
def test_a_squared_size_has_its_curvature_at_zero(linearize, square, interpret):
    lin = linearize(of(SQUARES[square]), {"x": [0.0, 0]}, wrt="x", interpret=interpret)
    for direction in np.array([[1.0, -3], [0, 1e-9]]):
        product = lin.hvp({"x": direction})
        close(product["x"], 2 * direction)


@pytest.mark.parametrize("interpret", [True, False])
@pytest.mark.parametrize(
    "function",
    [
        lambda r: np.linalg.norm(r) * np.linalg.norm(2 * r),
        lambda r: np.cos(np.linalg.norm(r)),
        lambda r: np.sqrt(r**4),
        lambda r: np.cbrt(r**3) ** 2,
        lambda r: (r**6) ** (1 / 3),
        lambda r: r @ r * np.cos(np.arctan2(r[1], r[0])) ** 2,
    ],
)
def test_any_other_curvature_behind_a_root_is_refused_by_its_line(linearize, function, interpret):
    lin = linearize(of(function), {"x": [0.0, 0]}, wrt="x", interpret=interpret)
    line = function.__code__.co_firstlineno
    with pytest.raises(
        eb.RunError, match=rf"(?s)not finite.*test_products\.py:{line}.*a root of 0"
    ):
        lin.hvp({"x": [1, 2]})


@pytest.mark.parametrize(
    ("function", "curvature"),
    [
        (lambda r: np.maximum(r * r, 0), 1),
        (lambda r: np.sqrt(np.maximum(r * r, 0)) ** 2, 1),
        (lambda r: abs(2 * np.cos(r) - 2), 0),
    ],
)
def test_a_tie_that_the_tangent_leaves_has_the_gradients_convention(linearize, function, curvature):
    product = linearize(of(function), {"x": [0.0, 0]}, wrt="x").hvp({"x": [1, -3]})
    assert ([*product["x"]], product.result.kinks) == ([curvature, -3 * curvature], 2)


def test_a_true_kink_has_the_curvature_of_the_side_that_is_asked_for(linearize):
    lin = linearize(of(lambda r: r * abs(r)), {"x": [0.0, 0, 1]}, wrt="x")
    product = lin.hvp({"x": [1, -3, -1]})
    assert ([*product["x"]], product.result.kinks) == ([2, 6, -2], 2)


@pytest.mark.parametrize("plain_ranks", [True, False])
def test_a_drag_that_starts_at_rest_has_its_hessian(linearize, plain_ranks):
    def model(comm, inputs):
        grid = eb.Grid(comm, (6, 8))
        drag, push = grid.read(inputs["drag"]), grid.read(inputs["push"])

        def step(u, n):
            eb.add_residuals(u - 1)
            return (u + push - drag * u * abs(u)) / (1 + drag * np.sqrt(u * u + (u / 2) ** 2))

        eb.time_loop(step, 0 * push, 5)

    drag, v, push = np.random.default_rng(1).uniform(0.1, 0.2, (3, 6, 8))
    push[:2] = 0
    options = {"wrt": "drag", "ranks": 2, "plain_ranks": plain_ranks, "interpret": False}
    lin = linearize(model, {"drag": drag, "push": push}, **options)
    above, below = (lin.at({"drag": drag + h * v}).vjp({"misfit": 1}) for h in (1e-5, -1e-5))
    product = lin.hvp({"drag": v})
    close(product["drag"], (above["drag"] - below["drag"]) / 2e-5, 1e-8)
    assert product.result.kinks


@pytest.mark.parametrize("interpret", [True, False])
def test_a_zero_tangent_passes_an_infinite_slope(linearize, interpret):
    lin = linearize(of(np.sqrt), {"x": [0.0, 4]}, wrt="x", interpret=interpret)
    with pytest.raises(eb.RunError, match=r"not finite.*test_products\.py:\d+"):
        lin.jvp({"x": [1, 0]})
    assert lin.jvp({"x": [0, 1]})["misfit"] == 0.25


def test_an_infinite_tangent_of_an_output_is_reported(linearize):
    lin = linearize(lambda _, given: eb.record("y", given["x"][...] ** 0.5), {"x": 0.0}, wrt="x")
    with pytest.raises(eb.RunError, match="the tangent of `y` is not finite"):
        lin.jvp({"x": 1})


@pytest.mark.parametrize("interpret", [True, False])
def test_a_slope_behind_an_infinity_is_not_taken_for_zero(linearize, interpret):
    lin = linearize(of(lambda x: 2 / (1 / x + 1)), {"x": [0.0, 1]}, wrt="x", interpret=interpret)
    for product in lin.jvp, lin.hvp:
        with pytest.raises(eb.RunError, match="not finite"):
            product({"x": [1, 0]})
    assert lin.jvp({"x": [0, 1]})["misfit"] == 0.5


def test_a_sigmoid_is_level_where_it_overflows(linearize):
    lin = linearize(of(lambda x: 1 / (1 + np.exp(-x))), {"x": [-800.0, 0]}, wrt="x")
    assert lin.jvp({"x": 1})["misfit"] == 0.25


@pytest.mark.parametrize(
    ("function", "x", "wanted"),
    [
        (np.sinc, 0.0, -(np.pi**2) / 3),
        (np.sinc, 1e-11, -(np.pi**2) / 3),
        (lambda x: x ** np.arange(3.0), 0.0, 2),
        (lambda x: np.logaddexp(x, 0), 0.0, 0.25),
        (lambda x: np.cosh(x) + np.tanh(x) + np.arcsinh(x), 0.0, 1),
        (lambda x: np.prod(x + np.array([0, 3, 0])), 0.0, 6),
    ],
)
def test_a_second_derivative_has_no_special_case_at_zero(linearize, function, x, wanted):
    close(linearize(of(function), {"x": x}, wrt="x").hvp({"x": 1})["x"], wanted)


@pytest.mark.parametrize("ranks", [1, 3])
@pytest.mark.parametrize("columns", [1, 5000])
def test_an_extreme_over_the_ranks_has_every_product(linearize, ranks, columns):
    def model(comm, inputs):
        greatest = comm.allreduce((inputs["x"][mine(comm, 4)] ** 2).max(0), eb.MAX)
        if comm.rank == 0:
            eb.add_residuals(greatest)

    x, v = np.array([[1.0, 2, 3, 1], [1, 2, 4, 8]])[..., None] * np.ones(columns)
    lin = linearize(model, {"x": x}, wrt="x", ranks=ranks)
    close(lin.jvp({"x": v})["misfit"], 54 * 4 * columns)
    close(lin.gauss_newton({"x": v})["x"], 36 * v * (x == 3))
    close(lin.hvp({"x": v})["x"], 54 * v * (x == 3))

    x = np.where(x == 1, 3, x)
    tied = lin.at({"x": x})
    close(tied.jvp({"x": v})["misfit"], 54 * 13 / 3 * columns)
    close(tied.hvp({"x": 0.1})["x"], 1.8 * (x == 3))
    if ranks > 1:
        with pytest.raises(eb.RunError, match="the direction parts them"):
            tied.hvp({"x": 1.0 * (v > 1)})


def decay(comm, inputs):
    eb.add_misfit(eb.time_loop(lambda u, n: u / (1 + u), inputs["x"][...], 9))


def test_a_hessian_has_the_same_bits_on_any_schedule_and_follows_the_point(linearize, cluster):
    given, found = {"x": np.ones(100_000)}, []
    for memory in ["1GiB", "24MiB"]:
        lin = linearize(decay, given, wrt="x", memory=memory, max_recompute=9, disk=0, fresh=True)
        found.append(lin.hvp({"x": 1}).result)
    assert found[0].stats.recomputed_steps < found[1].stats.recomputed_steps
    assert found[0].checksum == found[1].checksum
    first, second = (linearize(decay, {"x": x}, wrt="x") for x in (1.0, 2.0))
    eb.check_gradient(decay, {"x": 1.0}, wrt="x", cluster=cluster, interpret=True, progress=False)
    close(first.hvp({"x": 1})["x"], -0.018)
    close(second.hvp({"x": 1})["x"], -18 / 6859)


def two_rows(comm, inputs):
    p, own = inputs["p"][...], mine(comm, 2)
    first = np.array([1.0, 0])

    def apply(x):
        return np.array([[2.0, -1], [-1, 2]])[own] @ comm.allgather(x).ravel() + p * first[own] * x

    x = eb.conjugate_gradient(comm, apply, inputs["b"][...] * first[own])
    eb.add_misfit(first[own] * x)


@pytest.mark.parametrize("ranks", [1, 2])
@pytest.mark.parametrize("b", [1.0, 0.0])
def test_a_solve_has_second_derivatives(linearize, b, ranks):
    lin = linearize(two_rows, {"p": 1.0, "b": b}, wrt=["p", "b"], ranks=ranks)
    close([lin.jvp({name: 1})["misfit"] for name in "pb"], [-0.16 * b, 0.4])
    rows = [lin.hvp({name: 1}) for name in "pb"]
    close([[row["p"], row["b"]] for row in rows], [[0.128 * b, -0.16], [-0.16, 0]])


def own_solver(comm, k):
    return eb.linear_solve(lambda x: k * k * x, k, lambda b: b / k**2, lambda b: b / k**2)


def nested(comm, k):
    def apply(x):
        return k**3 * eb.conjugate_gradient(comm, lambda y: k * y, x)

    return eb.conjugate_gradient(comm, apply, k)


def newton(comm, k):
    return eb.fixed_point(comm, lambda x: x - (k * k * x**2 - 1) / (2 * k * k * x), 1 + 0 * k)


def relaxed_pair(comm, k):
    return eb.fixed_point(comm, lambda x: (x[0] + 0.3 * (1 - x[1]), k * x[0]), (0 * k, 0 * k))[0]


def newton_with_a_solver(comm, k):
    def update(x):
        return x - eb.conjugate_gradient(comm, lambda d: 2 * k * k * x * d, k * k * x**2 - 1)

    return eb.fixed_point(comm, update, 1 + 0 * k)


@pytest.mark.parametrize("ranks", [1, 2])
@pytest.mark.parametrize("invert", [own_solver, nested, newton, relaxed_pair, newton_with_a_solver])
def test_every_solver_has_every_product(linearize, invert, ranks):
    def model(comm, inputs):
        k = inputs["k"][mine(comm, 4)]
        eb.add_residuals(eb.time_loop(lambda x, n: x + invert(comm, k), 0 * k, 2))

    k, v = RNG.uniform(0.8, 1.2, (2, 4))
    lin = linearize(model, {"k": k}, wrt="k", ranks=ranks)
    close(lin.jvp({"k": v})["misfit"], -4 / k**3 @ v, 1e-8)
    close(lin.gauss_newton({"k": v})["k"], 4 / k**4 * v, 1e-8)
    close(lin.hvp({"k": v})["k"], 12 / k**4 * v, 1e-8)


@pytest.mark.parametrize(
    "memory",
    ["6GiB", pytest.param("1GiB", marks=pytest.mark.xfail(strict=True, raises=eb.Refused))],
)
def test_nested_solvers_fit_in_little_memory(linearize, memory):
    def model(comm, inputs):
        eb.add_misfit(eb.time_loop(lambda x, n: x + nested(comm, inputs["k"][...]), eb.zeros(1), 2))

    lin = linearize(model, {"k": [1.0]}, wrt="k", ranks=1, memory=memory, fresh=True)
    close(lin.hvp({"k": 1})["k"], 4)


def test_a_loop_that_starts_at_its_answer_is_named(linearize):
    def root(k):
        return eb.while_loop(
            lambda x: x * x > k, lambda x: (x + k / x) / 2, 2.0, most=9, slopes="turns"
        )

    with pytest.warns(UserWarning, match="never took a turn"):
        assert linearize(of(root), {"x": 5.0}, wrt="x").jvp({"x": 1}).result.kinks == 1


def test_a_free_level_has_no_tangent_unless_it_is_declared(linearize):
    def model(comm, inputs):
        def apply(p):
            return inputs["k"][...] * (2 * p - np.roll(p, 1) - np.roll(p, -1))

        eb.record("p", eb.conjugate_gradient(comm, apply, np.array([1.0, 0, -1, 0])))

    with pytest.raises(eb.RunError, match="seems singular"):
        linearize(model, {"k": 1.0}, wrt="k").jvp({"k": 1})


def test_what_has_no_tangent_is_refused_by_its_line(linearize):
    damped = eb.custom_gradient(lambda x, y, g: (g / 2,))(lambda x: x * x)

    def model(comm, inputs):
        x = inputs["x"][...]
        eb.record("damped", damped(x))
        eb.record("deaf", eb.linear_solve(lambda y: y, x, lambda _: x, lambda b: b))
        eb.add_residuals(x)
        eb.add_misfit(inputs["y"][...] ** 2)

    lin, line = linearize(model, {"x": 3.0, "y": 1.0}, wrt="x,y"), r"test_products\.py:\d+: "
    with pytest.raises(eb.InputError, match=line + "this function has a custom rule"):
        lin.jvp({"x": 1})
    with pytest.raises(eb.InputError, match=line + "this solver does not use the right side"):
        lin.jvp({"x": 1}, outputs="deaf")
    with pytest.raises(eb.InputError, match=line + "this term of the misfit is no residual"):
        lin.gauss_newton({"x": 1, "y": 1})
    assert lin.jvp({"x": 1}, outputs=["misfit"]) == {"misfit": 3}
    assert lin.vjp({"damped": 1})["x"] == 0.5


@pytest.mark.parametrize(
    ("call", "message"),
    [
        (lambda lin: lin.jvp({"z": 1}), "`z` is not among the inputs of `wrt`"),
        (lambda lin: lin.jvp({"x": [1, 2, 3]}), "does not fit `x`"),
        (lambda lin: lin.hvp(np.ones(2)), "takes a dict"),
        (lambda lin: lin.vjp({}), "the vector is empty"),
        (lambda lin: lin.vjp({"z": 1}), "no output `z`. It gives: misfit, u"),
        (lambda lin: lin.vjp({"u": np.ones((4, 2))}), r"must have shape \(3, 2\), not \(4, 2\)"),
    ],
)
def test_a_vector_that_does_not_fit_is_refused(linearize, call, message):
    def model(comm, inputs):
        eb.time_loop(lambda u, n: eb.record("u", u) or u, inputs["x"][...], 3)

    with pytest.raises(eb.InputError, match=message):
        call(linearize(model, {"x": np.ones(2)}, wrt="x"))


def test_only_the_write_that_stands_has_a_weight(linearize):
    def model(comm, inputs):
        x = inputs["x"][...]

        def step(u, n):
            def write():
                eb.for_loop(lambda _, turn: eb.record("u", turn * u) or (), (), 3)
                eb.when(u > 20, lambda: eb.record("u", -u))

            eb.when(u > 5, write)
            return u * x

        eb.time_loop(step, x, 100, until=lambda u: u > 50)
        at = [0, 1] if comm.rank == 0 else [1]
        eb.record("parts", np.ones(len(at)) * x * (1 + 6 * comm.rank), shape=2, at=at)

    lin = linearize(model, {"x": 3.0}, wrt="x", ranks=2)
    close(lin.result.outputs["u"], [18, -27])
    close(lin.jvp({"x": 1})["u"], [12, -27])
    assert lin.vjp({"u": [100, 1], "parts": [0, 0.5]})["x"] == 1200 - 27 + 0.5


@pytest.mark.parametrize("has_misfit", [False, True])
def test_an_output_that_changes_with_the_ranks_has_no_product(linearize, has_misfit):
    def model(comm, inputs):
        grid = eb.Grid(comm, (4, 4))
        x = grid.read(inputs["x"])
        grid.record("right", x * x)
        grid.record("wrong", np.roll(x, (1, 1), (0, 1)))
        if has_misfit:
            eb.add_residuals(x)

    x, v = RNG.normal(size=(2, 4, 4))
    lin = linearize(model, {"x": x}, wrt="x", ranks=2)
    with pytest.raises(eb.RunError, match="the output `wrong` changes with the rank count"):
        lin.jvp({"x": v})
    with pytest.raises(eb.RunError, match="changes with the rank count"):
        lin.vjp({"wrong": v})
    close(lin.jvp({"x": v}, outputs="right")["right"], 2 * x * v)
    assert not has_misfit or lin.hvp({"x": v}).result.rank_check.startswith("compared")
    with pytest.raises(eb.RunError, match="changes with the rank count"):
        linearize(eb.trace(model, {"x": x}, ranks=2), {"x": x}, wrt="x").vjp({"wrong": v})


def doubling(every):
    def model(comm, inputs):
        def step(u, n):
            u = eb.record_adjoint("u", u, every=every)
            eb.when(n > 0, lambda: eb.add_residuals(u))
            return 2 * u

        eb.time_loop(step, eb.record_adjoint("start", inputs["x"][...]), 4)

    return model


@pytest.mark.parametrize("ranks", [1, 3])
@pytest.mark.parametrize("every", [1, 2, 3])
def test_an_adjoint_field_has_the_sensitivity_before_each_step(gradient, forward, every, ranks):
    result = gradient(doubling(every), {"x": 1.0}, wrt="x", ranks=ranks, interpret=True)
    assert (result.misfit, result.gradient) == (42, {"x": 84})
    assert result.outputs["adjoint_start"] == 84
    assert [*result.outputs["adjoint_u"]] == [84, 42, 20, 8][::every]
    assert not forward(doubling(every), {"x": 1.0}, ranks=ranks, interpret=True).outputs


def test_the_adjoints_of_shares_are_not_added_up(gradient):
    def model(comm, inputs, **place):
        x = inputs["x"][mine(comm, 4)]
        eb.add_residuals(eb.record_adjoint("x", x, **place))

    def placed(comm, inputs):
        model(comm, inputs, shape=4, at=mine(comm, 4))

    given = {"x": np.arange(4.0)}
    with pytest.raises(eb.Error, match="several ranks write all of `adjoint_x`"):
        gradient(model, given, wrt="x", ranks=2)
    close(gradient(placed, given, wrt="x", ranks=2).outputs["adjoint_x"], given["x"])


def test_two_adjoint_fields_cannot_share_a_name():
    model = of(lambda x: eb.record_adjoint("x", 2 * eb.record_adjoint("x", x)))
    with pytest.raises(eb.Error, match="another call records `adjoint_x` too"):
        eb.trace(model, {"x": 1.0})


@pytest.mark.parametrize("spin_up", [2, 3])
def test_a_spin_up_is_asked_for_an_adjoint_field_of_its_own(spin_up):
    def step(x, n):
        return 2 * eb.record_adjoint("x", x)

    model = of(lambda x: eb.time_loop(step, eb.stop_gradient(eb.time_loop(step, x, spin_up)), 3))
    with pytest.raises(eb.Error, match=r"another call records `adjoint_x` too.* a spin-up"):
        eb.trace(model, {"x": 1.0}, ranks=1)


def test_a_sum_near_the_limit_on_totals_has_every_product(linearize):
    def model(comm, inputs):
        eb.add_residuals(comm.allreduce(inputs["x"][mine(comm, 2)].sum(0)))

    x, v = np.random.default_rng(1).normal(size=(2, 2, 2**19 + 1))
    lin = linearize(model, {"x": x}, wrt="x", ranks=2)
    close(lin.jvp({"x": v})["misfit"], x.sum(0) @ v.sum(0), 1e-10)
    for product in lin.hvp, lin.gauss_newton:
        close(product({"x": v})["x"], [v.sum(0)] * 2)


def test_adjoint_fields_keep_their_places_among_other_arrays(gradient):
    def model(comm, inputs):
        x = inputs["x"][...]
        eb.record("a", 2 * x)
        eb.record("z", 3 * x)
        eb.add_misfit(5 * eb.record_adjoint("y", 4 * x))

    result = gradient(model, {"x": 1.0}, wrt="x", ranks=1)
    assert result.outputs | result.gradient == {"a": 2, "z": 3, "adjoint_y": 5, "x": 20}


def test_a_mesh_has_adjoint_fields(gradient):
    def model(comm, inputs):
        mesh = eb.Mesh(comm, 12, inputs["elements"])
        x = mesh.record_adjoint("x", mesh.exchange(mesh.read(inputs["x"])))
        a, b, c = mesh.at_corners(x)
        eb.add_residuals(mesh.assemble(b * c, a * c, a * b))

    given = {"x": RNG.normal(size=12), "elements": np.arange(10)[:, None] + [0, 1, 2]}
    result = gradient(model, given, wrt="x", ranks=3, interpret=True)
    close(result.outputs["adjoint_x"], result.gradient["x"])


SHAPE, STEPS = (20, 24), 11
WET = np.add.outer(np.arange(20), np.arange(24)) > 9
SEA = {"k": RNG.uniform(0.1, 0.2, SHAPE), "start": RNG.uniform(1, 2, SHAPE), "mask": 1.0 * WET}
GAUGES = [3, 12, 19], [20, 2, 23]


def advance(xp, shift, h, k, wet):
    around = shift(h, 0, 1) + shift(h, 0, -1) + shift(h, 1, 0) + shift(h, -1, 0)
    return xp.where(wet, h + k * (around - 4 * h) / xp.sqrt(1 + h * h), 0.0)


def sea(exchange_every=None, adjoint_every=None):
    def model(comm, inputs):
        grid = eb.Grid(comm, SHAPE, wet=inputs["mask"], exchange_every=exchange_every)
        k, start, mask = (grid.read_padded(inputs[name]) for name in SEA)
        gauges = grid.gauges(*GAUGES)

        def step(h, n):
            if adjoint_every:
                h = grid.record_adjoint("h", h, every=adjoint_every)
            h = grid.exchange(advance(np, eb.shift, h, k, mask > 0))
            gauges.record("level", gauges.sample(h))
            eb.when(n % 4 == 1, lambda: grid.record("map", h))
            eb.add_residuals(gauges.sample(h) - 1)
            return h

        last = eb.time_loop(step, np.where(mask > 0, start, 0.0), STEPS)
        eb.record("total", grid.sum(last))
        eb.add_residuals(grid.sum(last) / 99)

    return model


@pytest.fixture(scope="module")
def serial_sea():
    import jax

    jax.config.update("jax_enable_x64", True)
    xp = jax.numpy

    def shift(h, y, x):
        return xp.pad(h, 1)[1 + y : 21 + y, 1 + x : 25 + x]

    def results(x, nudges=(0,) * STEPS):
        h, maps = xp.where(WET, x["start"], 0.0), []
        for nudge in nudges:
            maps.append(h := advance(xp, shift, h + nudge, x["k"], WET))
        level = xp.stack(maps)[:, *GAUGES]
        return {"level": level, "map": xp.stack(maps[1::4]), "total": h.sum()}

    def residuals(*args):
        found = results(*args)
        return xp.append(found["level"] - 1, found["total"] / 99)

    def misfit(*args):
        return 0.5 * xp.sum(residuals(*args) ** 2)

    def outputs(x):
        return results(x) | {"misfit": misfit(x)}

    x = {name: SEA[name] for name in ("k", "start")}
    v = {name: RNG.normal(size=SHAPE) for name in x}
    jvp = jax.jvp(outputs, [x], [v])[1]
    w = {name: RNG.normal(size=np.shape(y)) for name, y in jvp.items()}
    return {
        "jvp": (v, jvp | {"map": np.where(WET, jvp["map"], np.nan)}),
        "vjp": (w, jax.vjp(outputs, x)[1](w)[0]),
        "gauss_newton": (v, jax.vjp(residuals, x)[1](jax.jvp(residuals, [x], [v])[1])[0]),
        "hvp": (v, jax.jvp(jax.grad(misfit), [x], [v])[1]),
        "adjoint": jax.grad(misfit, 1)(x, np.zeros((STEPS, *SHAPE))),
    }


WAYS = {
    "one rank": (None, {"ranks": 1, "plain_ranks": True}),
    "grouped steps": (3, {"ranks": 4, "plain_ranks": True}),
    "a block": (None, {"ranks": 4}),
    "two blocks": (None, {"ranks": 4, "ranks_per_process": 2}),
}


@pytest.mark.parametrize("way", WAYS)
@pytest.mark.parametrize("product", ["jvp", "vjp", "gauss_newton", "hvp"])
def test_a_grid_model_has_the_products_of_jax(linearize, serial_sea, product, way):
    (every, options), (vector, wanted) = WAYS[way], serial_sea[product]
    lins = [
        linearize(sea(every), SEA, wrt="k,start", interpret=x, **options) for x in (False, True)
    ]
    found, plain = (getattr(lin, product)(vector) for lin in lins)
    assert found.keys() == wanted.keys()
    for name, x in wanted.items():
        close(found[name], x)
        assert np.asarray(found[name]).tobytes() == np.asarray(plain[name]).tobytes()


@pytest.mark.parametrize("way", WAYS)
@pytest.mark.parametrize("every", [1, 4])
def test_a_grid_has_adjoint_fields(gradient, serial_sea, every, way):
    model, options = sea(WAYS[way][0], every), WAYS[way][1]
    assert "block" not in way or not eb.trace(model, SEA, ranks=4).blocks.startswith("none")
    result = gradient(model, SEA, wrt="k", **options)
    assert way == "one rank" or result.rank_check == "proved to be that of one rank"
    found = result.outputs["adjoint_h"].values
    close(found[:, WET], serial_sea["adjoint"][::every, WET])


def test_vectors_have_the_layout_of_the_users_file(linearize):
    def model(comm, inputs):
        eb.axes_rise()
        grid = eb.Grid(comm, inputs["x"].shape)
        x = grid.read_padded(inputs["x"])
        eb.time_loop(lambda x, n: grid.record("north", n * grid.at(x, y=1)) or x, x, 2)

    x = xarray.DataArray(RNG.normal(size=(4, 3)), {"lon": [1.0, 2, 3, 4], "lat": [9.0, 8, 7]})
    lin = linearize(model, xarray.Dataset({"x": x}), wrt="x", ranks=2)
    for direction in x, x.values, x.T.sortby("lat"):
        north = lin.jvp({"x": direction})["north"]
        close(north[1], x.shift(lat=1, fill_value=0))
    for weights in north, north.values, north.T.sortby("lat"):
        close(lin.vjp({"north": weights})["x"], x.where(x.lat > 7, 0))


FLAT_AT_ZERO = {
    "an infinite tangent": (lambda x: 1 / (1 + (0.5 / x) ** 3), lambda lin: lin.jvp({"x": 1})),
    "a root that moves": (lambda u: u * u * np.sqrt(u * u), lambda lin: lin.hvp({"x": 1})),
}


@pytest.mark.xfail(strict=True, raises=eb.RunError, reason="tangents carry no orders")
@pytest.mark.parametrize("case", FLAT_AT_ZERO)
def test_a_product_finds_a_zero_that_the_gradient_does(linearize, case):
    function, product = FLAT_AT_ZERO[case]
    (found,) = product(linearize(of(function), {"x": 0.0}, wrt="x", ranks=1)).values()
    assert found == 0
