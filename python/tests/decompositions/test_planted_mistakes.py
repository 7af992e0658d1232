"""A random model with a mistake in a halo, an index or a term gives the serial answer, or fails.

No mistake acts on one rank. The serial answer is NumPy's, with complex steps for its gradient.
"""

import random
from dataclasses import dataclass

import numpy as np
import pytest

import ebbtide as eb

MISTAKES = {
    "halo": ["forgotten", "wrong_end", "slightly_off", "no_slope", "late", "joined_ends"],
    "index": ["edge_of_each", "every_second", "weights_from_0", "gauge_unmoved", "rows_from_0"],
    "term": ["last_left_out", "own_mean", "prior_in_total", "row_twice", "slope_left_out"],
}
UNITS = [1e-18, 1e-6, 1.0, 1e9, 1e21]


@dataclass
class Case:
    """A tracer that spreads between rows, from a source that is sought in some unit."""

    seed: int

    def __post_init__(self):
        dice, rng = random.Random(self.seed), np.random.default_rng(self.seed)
        self.ranks, self.steps = dice.randint(2, 5), dice.randint(3, 6)
        rows = dice.choice([2 * self.ranks, self.ranks**2, 11, 12])
        self.shape = rows, dice.choice([1, 2, self.ranks, self.steps, rows])
        self.is_on_grid, self.is_ring = dice.random() < 0.4, dice.random() < 0.4
        self.source_unit, self.unit, self.misfit_unit = (dice.choice(UNITS) for _ in range(3))
        self.constant = dice.choice([0.0, 0.0, 1e6, 1e18])
        self.mean = dice.choice([None, "exact", "rounded"])
        self.adds = dice.choice(["cells", "own", "subtotal", "total", "rounded total"])
        self.records = dice.random() < 0.5
        # From rest, only the gradient shows most mistakes.
        size = dice.choice([0.0, 1e-9, 1.0])
        start, source, edge, seen = rng.random((4, *self.shape))
        self.weights = 1 + rng.random(self.shape)
        self.inputs = {
            "source": size * self.source_unit * source,
            "start": size * self.unit * start,
            "edge": size * self.unit * edge,
            "seen": self.unit * seen,
        }

    def stepped(self, t, before, after, source, mean):
        growth = self.unit * (source / self.source_unit + 0.1 * np.sin(t / self.unit))
        return 0.5 * t + 0.3 * before + 0.1 * after + 0.1 * mean + growth

    def serial(self, source):
        t, edge, seen = (self.inputs[name] + 0j for name in ("start", "edge", "seen"))
        for _ in range(self.steps):
            p = np.pad(t, ((1, 1), (0, 0)), "wrap" if self.is_ring else "constant")
            t = self.stepped(t, p[:-2], p[2:], source, t.mean() if self.mean else 0.0)
            t[0] = edge[0]
        errors = (t - seen) / self.unit
        misfit = (self.weights * errors**2)[::2].sum() + errors[-1, 0] ** 2
        prior = (source[1, 0] / self.source_unit - 1) ** 2
        return self.misfit_unit * (misfit + prior + self.constant), t

    def answer(self):
        source, step = self.inputs["source"], 1e-40 * self.source_unit
        ways = np.eye(source.size).reshape(-1, *self.shape)
        slopes = [self.serial(source + 1j * step * way)[0].imag / step for way in ways]
        misfit, t = self.serial(source)
        return misfit.real, t.real, slopes

    def model(self, mistake):
        return lambda comm, inputs: Port(self, mistake, comm).run(inputs)


class Port:
    """The same model on one of several ranks."""

    def __init__(self, case, mistake, comm):
        self.case, self.comm, self.mistake = case, comm, mistake if comm.size > 1 else None
        if case.is_on_grid:
            is_ring = case.is_ring or self.mistake == "joined_ends"
            self.grid = eb.Grid(comm, case.shape, periodic=(is_ring, False))
            self.tile = tuple(self.grid.tile)
        else:
            ends = (case.shape[0] * (comm.rank + i) // comm.size for i in (0, 1))
            self.tile = slice(*ends), slice(0, case.shape[1])

    def halos(self, t):
        if self.case.is_on_grid:
            p = self.grid.exchange(t[::-1] if self.mistake == "wrong_end" else t)
            return p[:1, 1:-1], p[-1:, 1:-1]
        comm, is_ring = self.comm, self.case.is_ring or self.mistake == "joined_ends"
        up, down = (
            rank % comm.size if is_ring or 0 <= rank < comm.size else eb.PROC_NULL
            for rank in (comm.rank - 1, comm.rank + 1)
        )
        first, last = (t[-1:], t[:1]) if self.mistake == "wrong_end" else (t[:1], t[-1:])
        return comm.sendrecv(last, down, up), comm.sendrecv(first, up, down)

    def neighbours(self, t, n):
        if self.case.is_on_grid and self.mistake not in MISTAKES["halo"][:-1]:
            p = self.grid.exchange(t)
            return self.grid.at(p, y=-1), self.grid.at(p, y=1)
        spoil = {
            "forgotten": lambda halo: 0 * halo,
            "slightly_off": lambda halo: 1.0001 * halo,
            "no_slope": eb.stop_gradient,
            "late": lambda halo: np.where(n == self.case.steps - 1, 0.0, halo),
        }.get(self.mistake, lambda halo: halo)
        before, after = map(spoil, self.halos(t))
        return np.concatenate([before, t[:-1]]), np.concatenate([t[1:], after])

    def run(self, inputs):
        case, comm, mistake, (y, x) = self.case, self.comm, self.mistake, self.tile
        rows = np.indices(case.shape)[0][y, x]
        own_rows = rows - y.start

        def step(t, n):
            total = comm.sum(t) if case.mean == "exact" else comm.allreduce(t.sum())
            mean = t.mean() if mistake == "own_mean" else total / np.prod(case.shape)
            source = inputs["source"][y, x]
            t = case.stepped(t, *self.neighbours(t, n), source, mean if case.mean else 0.0)
            if mistake == "edge_of_each":
                return t.at[0].set(inputs["edge"][y.start, x])
            if case.is_on_grid:
                return np.where(rows == 0, inputs["edge"][y, x], t)
            return t if y.start else t.at[0].set(inputs["edge"][0, x])

        t = eb.time_loop(step, inputs["start"][y, x], case.steps)
        from_0 = slice(0, len(t)), x
        if case.records:
            eb.record("t", t, shape=case.shape, at=from_0 if mistake == "rows_from_0" else (y, x))
        errors = (t - inputs["seen"][y, x]) / case.unit
        weights = case.weights[from_0 if mistake == "weights_from_0" else (y, x)]
        weights = weights * ((own_rows if mistake == "every_second" else rows) % 2 == 0)
        is_gauged = (own_rows if mistake == "gauge_unmoved" else rows) == case.shape[0] - 1
        weights = weights + (is_gauged & (np.indices(case.shape)[1][y, x] == 0))
        if mistake == "row_twice" and y.start:
            weights[0] *= 2
        prior = (inputs["source"][1, 0] / case.source_unit - 1) ** 2
        self.add(case.misfit_unit * weights * errors**2, case.misfit_unit * prior)
        eb.add_misfit(case.misfit_unit * case.constant)

    def add(self, terms, prior):
        comm, adds = self.comm, self.case.adds
        if comm.rank == comm.size - 1 and self.mistake == "last_left_out":
            terms = 0 * terms
        if comm.rank == comm.size - 1 and self.mistake == "slope_left_out":
            terms = eb.stop_gradient(terms)
        if self.mistake == "prior_in_total":
            return eb.add_misfit(comm.sum(terms.sum() + prior))
        if adds in ("subtotal", "rounded total"):
            terms = terms.sum()
        eb.add_misfit(
            comm.sum(terms) if adds in ("total", "rounded total") else terms, own=adds == "own"
        )
        eb.add_misfit(prior)


def assert_serial(result, misfit, t, slopes):
    pairs = [(result.misfit, misfit), (result.gradient["source"].values.ravel(), slopes)]
    for found, wanted in pairs + [(output.values, t) for output in result.outputs.values()]:
        assert np.linalg.norm(np.subtract(found, wanted)) <= 1e-8 * np.linalg.norm(wanted)


@pytest.mark.parametrize("seed", range(40))
def test_a_model_gives_the_serial_answer_or_fails_by_its_mistake(gradient, seed):
    case, failed = Case(seed), set()
    answer, options = case.answer(), {"wrt": "source", "ranks": case.ranks, "interpret": True}
    assert_serial(gradient(case.model(None), case.inputs, **options), *answer)
    for kind, mistakes in MISTAKES.items():
        for mistake in mistakes:
            print(mistake)
            try:
                assert_serial(gradient(case.model(mistake), case.inputs, **options), *answer)
            except eb.RunError as error:
                assert "changes with the rank count" in str(error)
                failed.add(kind)
    # A grid may be cut only between its columns, where most of these do nothing.
    assert failed >= ({"term"} if case.is_on_grid else set(MISTAKES))
