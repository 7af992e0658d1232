"""Masked maps and tables of gauges are proved, and run on blocks. Mere likenesses are not."""

import numpy as np
import pytest

import ebbtide as eb

SHAPE, RANKS = (24, 32), (1, 2, 4, 9, 30)
RNG = np.random.default_rng(0)
WET = np.ones(SHAPE)
WET[6:20, 10:22] = WET[:9, 26:] = 0
INPUTS = {
    "wet": WET,
    "bed": np.where(WET, 1 + RNG.random(SHAPE), -1.0),
    "other": np.roll(WET, 5, axis=1),
    "map": np.where(WET, RNG.random(SHAPE), np.nan),
    "start": RNG.random((2, *SHAPE)),
    "seen": RNG.random((3, 5)),
    "layers": RNG.random((3, 2, 5)),
    "sigma": 1 + RNG.random(5),
    "k": 0.1,
}


class Case:
    def __init__(self, comm, inputs, mask):
        self.comm, self.inputs = comm, inputs
        self.grid = grid = eb.Grid(comm, SHAPE, wet=inputs[mask])
        self.wet, self.map = grid.read(inputs[mask]), grid.read(inputs["map"])
        self.padded = grid.read_padded(inputs[mask])
        self.gauges = grid.gauges([1, 22, 20, 2, 12], [3, 30, 4, 5, 30])
        self.others = grid.gauges([22, 1, 2, 20, 12], [30, 3, 5, 4, 2])
        self.own = self.gauges.own


def scoring(term, mask="wet"):
    def model(comm, inputs):
        c = Case(comm, inputs, mask)

        def step(u, n):
            eb.add_residuals(term(c, u, n))
            return u + inputs["k"] * (c.grid.at(c.grid.exchange(u), x=1) - u)

        eb.time_loop(step, c.grid.read(inputs["start"]), 3)

    return model


def at_gauges(seen):
    return lambda c, u, n: c.gauges.sample(u) - seen(c, c.inputs, n)


RIGHT = {
    "map": lambda c, u, n: np.where(c.wet > 0, u - c.map, 0),
    "half": lambda c, u, n: np.where(c.wet > 0.5, u - c.map, 0.0) / 0.3 * c.inputs["k"],
    "land_first": lambda c, u, n: np.where(~(c.wet > 0), 0, u - c.map).sum(0),
    "gaps": lambda c, u, n: np.where((c.wet > 0) & (c.map < 0.7), u - c.map, 0),
    "padded": lambda c, u, n: np.where(c.grid.interior(c.padded > 0), u - c.map, 0),
    "plain": lambda c, u, n: 2 * np.where(WET[c.grid.tile] > 0, u - c.map, 0),
    "record": at_gauges(lambda c, i, n: i["seen"][n][c.own]),
    "read": at_gauges(lambda c, i, n: i["seen"][n, c.own]),
    "layers": at_gauges(lambda c, i, n: i["layers"][n][:, c.own]),
    "scaled": at_gauges(lambda c, i, n: 2 * i["seen"][n][c.own] / np.exp(i["sigma"][c.own])),
}
WRONG = {
    "a_test_of_a_weighted_map": lambda c, u, n: np.where(
        np.where(c.wet > 0, u, 0) * (1 / n) != 0, u, 0
    ),
    "another_mask": lambda c, u, n: np.where(c.grid.read(c.inputs["other"]) > 0, u, 0),
    "a_low_limit": lambda c, u, n: np.where(c.wet > -2, u, 0),
    "land": lambda c, u, n: np.where(c.wet > 0, 0, u),
    "not_zero": lambda c, u, n: np.where(c.wet > 0, u, 1),
    "an_offset": lambda c, u, n: np.where(c.wet > 0, u, 0) + 1,
    "either": lambda c, u, n: np.where((c.wet > 0) | (u > 0.5), u, 0),
    "a_shifted_mask": lambda c, u, n: np.where(c.grid.at(c.padded, x=1) > 0, u, 0),
    "a_product": lambda c, u, n: np.where(c.wet > 0, u, 0) * c.map,
    "a_tiles_mean": lambda c, u, n: np.where(c.wet > 0, u - u.mean(), 0),
    "the_first": at_gauges(lambda c, i, n: i["seen"][n][np.arange(len(c.own))]),
    "the_first_read": at_gauges(lambda c, i, n: i["seen"][n, : len(c.own)]),
    "reversed": at_gauges(lambda c, i, n: i["seen"][n][c.own[::-1]]),
    "reversed_read": at_gauges(lambda c, i, n: i["seen"][n, c.own[::-1]]),
    "by_rank": at_gauges(lambda c, i, n: i["seen"][(n + c.comm.rank) % 3, c.own]),
    "by_size": at_gauges(lambda c, i, n: i["seen"][n][c.own] / c.comm.size),
    "summed": at_gauges(lambda c, i, n: np.cumsum(i["seen"][n][c.own])),
    "others": at_gauges(lambda c, i, n: i["sigma"][np.resize(c.others.own, len(c.own))]),
}


@pytest.mark.parametrize("name", RIGHT)
def test_a_natural_misfit_is_proved_and_runs_on_blocks(gradient, name):
    model = scoring(RIGHT[name], "bed" if name in ("map", "gaps") else "wet")
    options = {"wrt": ["k", "start"], "interpret": True}
    wanted = gradient(model, INPUTS, ranks=1, plain_ranks=True, **options)
    for ranks in RANKS:
        assert eb.trace(model, INPUTS, ranks=ranks).blocks == "yes", ranks
    for plain_ranks in (False, True):
        found = gradient(model, INPUTS, ranks=9, plain_ranks=plain_ranks, **options)
        assert found.rank_check.startswith("proved")
        assert found.misfit == pytest.approx(wanted.misfit, rel=1e-13)
        for key in options["wrt"]:
            np.testing.assert_allclose(found.gradient[key], wanted.gradient[key], atol=1e-10)


def standing(model, ranks):
    try:
        return eb.trace(model, INPUTS, ranks=ranks).rank_check
    except eb.Error as error:
        return f"refused: {error}"


@pytest.mark.parametrize("name", WRONG)
def test_what_only_resembles_one_is_not(name):
    assert not standing(scoring(WRONG[name]), 4).startswith("proved")


def test_a_bed_is_not_zero_on_land():
    for term in (lambda c, u, n: c.wet, lambda c, u, n: np.where(c.wet != 0, u, 0)):
        assert standing(scoring(term, "wet"), 4).startswith("proved")
        assert not standing(scoring(term, "bed"), 4).startswith("proved")
