"""Conjugate gradients may solve a matrix that is nearly symmetric, but not its transpose."""

import numpy as np
import pytest

import ebbtide as eb

SIDES = {"x": 1}, {"x": -1}, {"y": 1}, {"y": -1}


def diffusion(gradient, n, degrees, own, *, is_weighted=False, spot=1.0, tolerance=1e-12):
    """The mean of a dye on a grid of latitudes, whose rows are symmetric only if weighted."""

    def model(comm, inputs):
        grid = eb.Grid(comm, (n, n))
        inside, area = grid.exchange(eb.ones(grid.tile_shape)), grid.read(inputs["area"])
        weight = area if is_weighted else 1.0

        def apply(x):
            padded = grid.exchange(x)
            loss = sum(grid.at(inside, **side) * (x - grid.at(padded, **side)) for side in SIDES)
            return weight * (own * x + 3000 * loss / area)

        b = grid.read(inputs["dye"])
        b = b if own else b - grid.sum(area * b) / grid.sum(area)
        dye = eb.conjugate_gradient(
            comm, apply, weight * b, singular=not own, tolerance=tolerance, most=5000
        )
        eb.add_misfit(dye / n**2)

    y, x = np.indices((n, n)) / (n - 1)
    area = np.cos(np.radians(50 + degrees * y))
    dye = 1 + spot * np.exp(-((y - 0.15) ** 2 + (x - 0.4) ** 2) / 0.01)
    return gradient(model, {"area": area, "dye": dye}, wrt="dye", ranks=1, interpret=True)


@pytest.mark.parametrize(("degrees", "spot"), [(1, 1.0), (0.01, 1.0), (1, 0.0)])
def test_areas_that_vary_slowly_are_found_on_a_large_grid(gradient, degrees, spot):
    with pytest.raises(eb.RunError, match="need a symmetric matrix"):
        diffusion(gradient, 128, degrees, 1.0, spot=spot)


def test_a_faint_lack_of_symmetry_is_found_though_both_solutions_are_level(gradient):
    with pytest.raises(eb.RunError, match="need a symmetric matrix"):
        diffusion(gradient, 128, 0.001, 1.0, spot=0.0)


def test_a_loose_tolerance_excuses_no_lack_of_symmetry(gradient):
    with pytest.raises(eb.RunError, match="need a symmetric matrix"):
        diffusion(gradient, 128, 1, 1.0, spot=0.0, tolerance=1e-8)


def test_weighted_rows_pass(gradient):
    found = diffusion(gradient, 128, 1, 1.0, is_weighted=True).gradient["dye"]
    assert found.sum() == pytest.approx(1, rel=1e-9)


@pytest.mark.parametrize("degrees", [0, 0.001])
def test_weighted_rows_pass_though_both_solutions_are_level(gradient, degrees):
    found = diffusion(gradient, 128, degrees, 1.0, is_weighted=True, spot=0.0).gradient["dye"]
    assert found.sum() == pytest.approx(1, rel=1e-9)


def walled(gradient, wall, wrt, ranks=1):
    """Diffusion between walls whose rows are those of the identity, and whose cells count too."""
    n = 12
    edge = np.pad(np.zeros((n - 2, n - 2)), 1, constant_values=1.0)
    source, weight = np.random.default_rng(0).uniform(1, 2, (2, n, n))
    given = {"edge": edge, "wall": wall * edge, "source": source, "weight": weight}

    def model(comm, inputs):
        grid = eb.Grid(comm, (n, n))
        edge, wall, source, weight = (grid.read(inputs[name]) for name in given)

        def apply(x):
            padded = grid.exchange(x)
            return np.where(edge > 0, x, sum(x - grid.at(padded, **side) for side in SIDES))

        b = np.where(edge > 0, wall, source)
        eb.add_misfit(weight * eb.conjugate_gradient(comm, apply, b, most=200))

    line = 2 * np.eye(n) - np.eye(n, k=1) - np.eye(n, k=-1)
    matrix = np.kron(line, np.eye(n)) + np.kron(np.eye(n), line)
    matrix = np.where(edge.reshape(-1, 1), np.eye(n * n), matrix)
    wanted = np.linalg.solve(matrix.T, weight.ravel()).reshape(n, n)
    found = gradient(model, given, wrt=wrt, ranks=ranks, interpret=True).gradient[wrt]
    return found, wanted * (edge if wrt == "wall" else 1 - edge)


@pytest.mark.parametrize("ranks", [1, 4])
def test_a_misfit_may_read_the_cells_of_identity_rows(gradient, ranks):
    np.testing.assert_allclose(*walled(gradient, 0.0, "source", ranks), rtol=1e-10)


@pytest.mark.parametrize(("wall", "wrt"), [(1.0, "source"), (0.0, "wall")])
@pytest.mark.parametrize("ranks", [1, 4])
def test_identity_rows_may_hold_boundary_values(gradient, wall, wrt, ranks):
    np.testing.assert_allclose(*walled(gradient, wall, wrt, ranks), rtol=1e-10)


def test_such_rows_have_every_product_even_for_a_coupling_that_is_zero(cluster):
    def matrix(p):
        inside = np.diag([0, 1, 1, 1, 0]) @ (2 * np.eye(5) - np.eye(5, k=1) - np.eye(5, k=-1))
        return p[0] * inside + p[1] * np.diag([1, 0, 0, 0, 2]) + p[2] * np.outer(*np.eye(5)[:2])

    def model(comm, inputs):
        p = inputs["p"][...]
        eb.add_misfit(eb.conjugate_gradient(comm, lambda x: matrix(p) @ x, p[3] * side) ** 2)

    def slopes(p):
        steps = p + 1e-30j * np.eye(4)
        return 1e30 * np.imag([sum(np.linalg.solve(matrix(q), q[3] * side) ** 2) for q in steps])

    side, p, v = np.arange(1.0, 6), np.array([2, 3, 0, 0.5]), np.array([1, -2, 3, 1])
    options = {"cluster": cluster, "ranks": 1, "progress": False, "interpret": True}
    lin = eb.linearize(model, {"p": p}, wrt="p", **options)
    np.testing.assert_allclose(lin.vjp({"misfit": 1})["p"], slopes(p), 1e-10)
    assert lin.jvp({"p": v})["misfit"] == pytest.approx(slopes(p) @ v, 1e-10)
    curvature = (slopes(p + 1e-6 * v) - slopes(p - 1e-6 * v)) / 2e-6
    np.testing.assert_allclose(lin.hvp({"p": v})["p"], curvature, 1e-7)


def test_a_singular_matrix_must_be_symmetric_too(gradient):
    with pytest.raises(eb.RunError, match="symmetric"):
        diffusion(gradient, 16, 1, 0.0)


def test_several_ranks_may_have_no_rows(gradient):
    matrix = np.array([[3.0, 1], [1, 3]])

    def model(comm, inputs):
        mine = np.arange(2)[comm.rank :: comm.size]

        def apply(x):
            return matrix[mine] @ comm.allreduce(eb.zeros(2).at[mine].set(x))

        eb.add_misfit(eb.conjugate_gradient(comm, apply, inputs["b"][mine]))

    found = gradient(model, {"b": np.arange(2.0)}, wrt="b", ranks=4, interpret=True)
    np.testing.assert_allclose(found.gradient["b"], 0.25)


def test_a_matrix_may_be_applied_by_a_loose_solver(gradient):
    def model(comm, inputs):
        def diffuse(x):
            return 11 * x - 5 * (np.roll(x, 1) + np.roll(x, -1))

        def apply(x):
            return x + eb.conjugate_gradient(comm, diffuse, x, tolerance=1e-3)

        eb.add_misfit(eb.conjugate_gradient(comm, apply, inputs["b"][...], tolerance=1e-2)[7])

    b = np.linspace(0, 1, 64)
    found = gradient(model, {"b": b}, wrt="b", ranks=1, interpret=True).gradient["b"]
    assert found.sum() == pytest.approx(0.5, rel=0.05)


@pytest.mark.parametrize("inner", [1e-6, 1e-4])
def test_but_it_hides_no_lack_of_symmetry(gradient, inner):
    diffusion = 11 * np.eye(64) - 5 * (np.roll(np.eye(64), 1, 0) + np.roll(np.eye(64), -1, 0))

    def slope(drift):
        def model(comm, inputs):
            def apply(x):
                spread = eb.conjugate_gradient(comm, lambda x: diffusion @ x, x, tolerance=inner)
                return inputs["k"][...] * x + spread + drift * np.roll(x, 1)

            eb.add_misfit(eb.conjugate_gradient(comm, apply, b, tolerance=10 * inner)[7])

        return gradient(model, {"k": 1.0}, wrt="k", ranks=1, interpret=True).gradient["k"]

    b, inverse = np.linspace(0, 1, 64), np.linalg.inv(np.eye(64) + np.linalg.inv(diffusion))
    assert slope(0) == pytest.approx(-(inverse @ inverse @ b)[7], abs=10 * inner)
    with pytest.raises(eb.RunError, match="symmetric"):
        slope(100 * inner)


def decay_around_an_island(gradient, ranks, first):
    """No row reads the island, but some read a wall in row 0. The misfit begins in row `first`."""
    n = 32
    place = np.arange(n)
    wet, wall = 1.0 * (abs(place - 28) > 1), 1.0 * (place == 0)
    weight = 1.0 * (place >= first)

    def model(comm, inputs):
        grid = eb.Grid(comm, (n, 4))
        wet, wall, weight = (grid.read(inputs[name]) for name in ("wet", "wall", "weight"))
        is_open = grid.exchange(wet)

        def apply(x):
            padded = grid.exchange(x)
            loss = sum(grid.at(is_open, **side) * (x - grid.at(padded, **side)) for side in SIDES)
            return np.where(wall > 0, x, x + 0.2 * wet * loss)

        b = np.where(wall > 0, 0.0, 1 - inputs["decay"][...])
        eb.add_misfit(weight * eb.conjugate_gradient(comm, apply, b))

    rows = {"wet": wet, "wall": wall, "weight": weight}
    given = {name: np.outer(row, np.ones(4)) for name, row in rows.items()} | {"decay": 0.01}
    found = gradient(model, given, wrt="decay", ranks=ranks, interpret=True)
    assert found.gradient["decay"] == pytest.approx(-found.misfit / 0.99, rel=1e-10)


@pytest.mark.parametrize("ranks", [1, 4])
def test_a_far_wall_does_not_spoil_an_island(gradient, ranks):
    decay_around_an_island(gradient, ranks, 20)


def test_no_wall_spoils_an_island(gradient):
    decay_around_an_island(gradient, 1, 1)


def cost_of_a_mean(cluster, stiffness):
    """A gradient's products with the matrix, as a multiple of those of a forward run."""
    n = 32

    def loss(x, neighbours):
        return sum([x - neighbour for neighbour in neighbours])

    def model(comm, inputs):
        grid = eb.Grid(comm, (n, n), periodic=True)

        def apply(x):
            padded = grid.exchange(x)
            return x + stiffness * loss(x, [grid.at(padded, **side) for side in SIDES])

        dye = eb.conjugate_gradient(comm, apply, grid.read(inputs["dye"]), tolerance=1e-6)
        eb.add_misfit(dye / n**2)

    y, x = 2 * np.pi * np.indices((n, n)) / n
    given, stencil = {"dye": 2 + np.sin(x) * np.cos(y)}, f".py:{loss.__code__.co_firstlineno + 1}"

    def work(**options):
        run = eb.profile(model, given, ranks=1, cluster=cluster, progress=False, **options)
        return sum(
            kernel["calls"] * operations
            for kernel in run.kernels
            for line, operations in kernel["lines"]
            if line.endswith(stencil)
        )

    return work(wrt="dye") / work(forward=True)


def test_a_mean_of_mild_diffusion_has_a_gradient_within_five_forward_runs(cluster):
    assert 2 < cost_of_a_mean(cluster, 1.0) <= 5


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="noise takes more iterations")
def test_any_mean_has_a_gradient_within_five_forward_runs(cluster):
    assert cost_of_a_mean(cluster, 100.0) <= 5


def channel(gradient, cells, ranks, *, precondition=lambda r, *_: r / 2):
    """The slopes for a channel's diffusivities, between two walls with values."""
    inside = np.pad(np.ones(cells - 2), 1)
    b = (1 - inside) * np.linspace(1, 2, cells)
    given = {"k": 2 + np.sin(np.arange(cells))[None], "b": b[None], "inside": inside[None]}

    def model(comm, inputs):
        grid = eb.Grid(comm, (1, cells))
        k, b, inside = (grid.read(inputs[name]) for name in given)

        def apply(x):
            padded = grid.exchange(x)
            beside = grid.at(padded, x=1) + grid.at(padded, x=-1)
            return np.where(inside > 0, (2 + 0.1 / k) * x - beside, x)

        x = eb.conjugate_gradient(
            comm, apply, b, guess=b, precondition=lambda r: precondition(r, apply, inside), most=100
        )
        eb.add_misfit(x**2)

    return gradient(model, given, wrt="k", ranks=ranks, interpret=True).gradient["k"]


@pytest.mark.parametrize("ranks", [1, 2])
def test_a_preconditioner_may_leave_the_walls_out(gradient, ranks):
    found = channel(gradient, 12, ranks, precondition=lambda r, apply, inside: inside * r / 2)
    np.testing.assert_allclose(found, channel(gradient, 12, 1), rtol=1e-9)


def test_or_it_may_spread_them_inwards(gradient):
    def sweeps(r, apply, inside):
        return eb.for_loop(lambda z, n: z + 0.7 * (r - apply(z)) / (1 + inside), 0 * r, 4)

    found = channel(gradient, 40, 1, precondition=sweeps)
    np.testing.assert_allclose(found, channel(gradient, 40, 1), rtol=1e-8)


def test_walls_are_found_with_one_cell_on_each_rank(gradient):
    np.testing.assert_allclose(channel(gradient, 5, 5), channel(gradient, 5, 1), rtol=1e-9)


def test_a_dead_end_may_have_its_neighbours_place_in_another_tile(forward):
    def model(comm, inputs):
        grid = eb.Grid(comm, (7, 23))
        wet = grid.read_padded(inputs["wet"])

        def apply(x):
            padded = grid.exchange(x)
            flows = (grid.at(wet, x=i) * (x - grid.at(padded, x=i)) for i in (1, -1))
            return grid.at(wet) * sum(flows)

        b = apply(grid.read(inputs["level"]))
        eb.add_misfit(eb.conjugate_gradient(comm, apply, b, singular=True) ** 2)

    wet = np.zeros((7, 23))
    wet[6, 5:8] = 1
    given = {"wet": wet, "level": wet * np.arange(23)}
    assert forward(model, given, ranks=3, interpret=True).misfit == pytest.approx(2)
