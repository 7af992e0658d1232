"""Each solver's gradient and products against dense linear algebra, in seeded systems whose single
unknowns, inputs and misfit are scaled by up to 1e12 either way. The answer must only scale."""

import os

import numpy as np
import pytest

import ebbtide as eb

SHAPE = 4, 6
CELLS = SHAPE[0] * SHAPE[1]
SIDES = (0, 1), (0, -1), (1, 0), (-1, 0)
STARTS = {"cold": 0.0, "warm": 1 + 1e-7, "at the answer": 1.0}


class Case:
    """`(leak + laplacian) x = load` on a grid, whose land may part a slow basin from a fast one."""

    def __init__(self, seed):
        rng = self.rng = np.random.default_rng(seed)
        self.ranks, start = [1, 2, 4][seed % 3], [*STARTS.values()][seed // 2 % 3]
        self.wet = np.ones(SHAPE, bool)
        self.wet[:, 2] = seed % 2
        leak = rng.uniform(1, 2, SHAPE) * np.where(np.arange(SHAPE[1]) < 2, 0.2, 5)
        load = rng.normal(size=SHAPE)
        load[:, : [0, 0, 0, 2, SHAPE[1]][seed % 5]] = 0
        self.at, self.seen = np.stack([leak, load]), rng.normal(size=SHAPE)
        self.unit, *self.units = (self.scales() for _ in range(3))
        self.weight = 10.0 ** rng.choice([-6, 0, 6])

        cells = np.argwhere(np.ones(SHAPE))
        wet = self.wet.ravel()
        joined = (abs(cells[:, None] - cells).sum(2) == 1) & wet & wet[:, None]
        self.neighbours = joined.sum(1).reshape(SHAPE).astype(float)
        self.inverse = np.linalg.inv(np.diag(leak.ravel() + joined.sum(1)) - joined) * wet
        self.x = self.inverse @ load.ravel()
        self.inputs = self.scaled(self.at) | {
            "guess": start * self.x.reshape(SHAPE) * self.unit,
            **{name: getattr(self, name) for name in ("unit", "seen", "neighbours")},
            "units": np.stack(self.units),
        }

    def scales(self):
        scales = np.ones(CELLS)
        scales[self.rng.choice(CELLS, 3)] = 10.0 ** self.rng.choice([-12, -6, 6, 12], 3)
        return scales.reshape(SHAPE)

    def scaled(self, both):
        return dict(zip(("leak", "load"), both * self.units, strict=True))

    def model(self, solver):
        def model(comm, inputs):
            grid = eb.Grid(comm, SHAPE, wet=self.wet)
            names = "leak", "load", "guess", "unit", "units", "seen", "neighbours"
            leak, load, guess, unit, units, seen, neighbours = (grid.read(inputs[k]) for k in names)
            wet = self.wet[grid.tile]

            def around(x):
                padded = grid.exchange(np.where(wet, x, 0))
                return np.where(wet, sum(grid.at(padded, y=y, x=x) for y, x in SIDES), 0)

            system = leak / units[0] + neighbours, around, np.where(wet, load / units[1], 0)
            x = solver(comm, *system, unit, guess, wet) / unit
            eb.add_residuals(self.weight * np.where(wet, x - seen, 0))

        return model

    def products(self, v):
        """In plain units, and with no weight."""
        residuals = (self.x - self.seen.ravel()) * self.wet.ravel()
        jacobian = np.hstack([-self.inverse * self.x, self.inverse])
        dx, adjoint = jacobian @ v.ravel(), self.inverse @ residuals
        moved = self.inverse @ (dx - v[0].ravel() * adjoint)
        return {
            "misfit": residuals @ residuals / 2,
            "jvp": residuals @ dx,
            "vjp": jacobian.T @ residuals,
            "gauss_newton": jacobian.T @ dx,
            "hvp": np.hstack([-moved * self.x - adjoint * dx, moved]),
        }


def fixed_point(comm, diagonal, around, load, unit, guess, wet):
    def jacobi(x):
        return np.where(wet, unit * (load + around(x / unit)) / diagonal, np.nan)

    return eb.fixed_point(comm, jacobi, guess)


def conjugate_gradient(comm, diagonal, around, load, unit, guess, wet):
    def apply(x):
        return (diagonal * (x / unit) - around(x / unit)) / unit

    options = {"guess": guess, "precondition": lambda r: r * unit**2 / diagonal}
    return eb.conjugate_gradient(comm, apply, load / unit, **options)


def linear_solve(comm, diagonal, around, load, unit, guess, wet):
    def sweeps(b):
        return eb.for_loop(lambda x, _: (b + around(x)) / diagonal, 0 * b, 400)

    def apply(x):
        return diagonal * x - unit * around(x / unit)

    solvers = (lambda b: unit * sweeps(b / unit)), (lambda b: sweeps(b * unit) / unit)
    return eb.linear_solve(apply, unit * load, *solvers)


@pytest.mark.parametrize("seed", range(int(os.environ.get("EBBTIDE_SOLVER_SEEDS", "10"))))
@pytest.mark.parametrize("solver", [fixed_point, conjugate_gradient, linear_solve])
def test_a_solvers_products_only_scale(cluster, solver, seed):
    case = Case(seed)
    v, length = case.rng.normal(size=(2, *SHAPE)), 10.0 ** case.rng.choice([-12, 0, 12])
    options = {"cluster": cluster, "threads": 2, "progress": False, "interpret": True}
    wrt, direction = ["leak", "load"], case.scaled(length * v)
    lin = eb.linearize(case.model(solver), case.inputs, wrt=wrt, ranks=case.ranks, **options)

    def plain(product):
        return (np.stack([product[name] for name in wrt]) * case.units).ravel()

    found = {
        "misfit": lambda: lin.result.misfit,
        "jvp": lambda: lin.jvp(direction)["misfit"] / length,
        "vjp": lambda: plain(lin.vjp({"misfit": 1})),
        "gauss_newton": lambda: plain(lin.gauss_newton(direction)) / length,
        "hvp": lambda: plain(lin.hvp(direction)) / length,
    }
    for name, wanted in case.products(v).items():
        slack = 1e-8 * np.abs(wanted).max()
        np.testing.assert_allclose(found[name]() / case.weight**2, wanted, 0, slack, err_msg=name)
