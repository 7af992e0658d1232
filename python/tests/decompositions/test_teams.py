"""Ensembles of teams, whose ranks add copies of their team's total, or shares of it."""

import numpy as np
import pytest
from divided import INPUTS, add, assert_needs_a_word, share

import ebbtide as eb

pytestmark = pytest.mark.filterwarnings("ignore:.*not compared")

K = INPUTS["k"]
ROWS = np.random.default_rng(1).random((3, 24))


def cell_by_cell(team, x, k, n):
    part = team.sum(x) / n
    return sum(0.0 * x[i] + part for i in range(len(x)))


def in_a_loop_over_cells(team, x, k, n):
    part = team.sum(x) / n
    return eb.for_loop(lambda total, i: total + part, 0.0, len(x))


def twice(term):
    return eb.for_loop(lambda total, i: total + term / 2, 0.0, 2)


# Each is the sum of a member's `x`, where `n` is its number of cells.
COPIES = {
    "by_its_own_number": lambda team, x, k, n: team.sum(x * n) / n,
    "by_a_count": lambda team, x, k, n: team.sum(x * n) / team.allreduce(len(x)),
    "mean_of_means": lambda team, x, k, n: n * team.allreduce(x.mean()) / team.size,
    "gathered_means": lambda team, x, k, n: n * team.allgather(x.mean()).mean(),
    "means_in_a_loop": lambda team, x, k, n: twice(n * team.allreduce(x.mean()) / team.size),
    "weighted_means": lambda team, x, k, n: (
        team.allreduce(n * k * np.average(x, weights=0 * x + 1)) / (team.size * k)
    ),
    "mean_step": lambda team, x, k, n: team.sum(x) * (team.allreduce(k) / team.size) / K,
    "stacked_means": lambda team, x, k, n: (
        team.allreduce(np.stack([x.mean(), n * x.mean()]))[1] / team.size
    ),
    "with_no_sum_on_one_rank": lambda team, x, k, n: (
        (team.sum(x * n) if team.size > 1 else (x * n).sum()) / n
    ),
}
SHARES = {
    "by_its_size": lambda team, x, k, n: team.sum(x * k) / (team.size * k),
    "by_its_cells": lambda team, x, k, n: team.sum(x) * len(x) / team.allreduce(len(x)),
    "by_a_sum": lambda team, x, k, n: team.sum(x * k) / team.allreduce(k),
    "by_halves": lambda team, x, k, n: team.sum(x / 2) / team.allreduce(0.5),
    "field": lambda team, x, k, n: team.allgather(x) / team.size,
    "in_a_loop": lambda team, x, k, n: twice(team.sum(x) / team.size),
    "in_a_choice": lambda team, x, k, n: np.where(k > 0, team.sum(x) / team.size, 0.0),
    "spread": lambda team, x, k, n: team.sum(x) * np.ones(len(x)) / n,
    "by_its_ranks": lambda team, x, k, n: team.sum(x) / team.allreduce(1.0),
    "by_its_length": lambda team, x, k, n: len(x) * team.sum(x / n),
    "before_the_sum": lambda team, x, k, n: team.sum(x / team.size),
    "cell_by_cell": cell_by_cell,
    "in_a_loop_over_cells": in_a_loop_over_cells,
}
# The ranks, each one's member, each member's cells, and the fewest ranks that have all the members.
LAYOUTS = {
    "in_turn": (4, lambda rank: rank % 2, [24, 12], 2),
    "in_pairs": (4, lambda rank: rank // 2, [24, 12], 3),
    "first_alone": (4, lambda rank: min(rank, 1), [24, 12], 2),
    "one_cell_each": (4, lambda rank: rank % 2, [24, 2], 2),
    "no_reference": (6, lambda rank: rank // 2, [24, 12, 6], 5),
    "always_two": (6, lambda rank: rank // 2, [24] * 3, 6),
    "always_three": (9, lambda rank: rank // 3, [24] * 3, 9),
    "always_four": (12, lambda rank: rank // 4, [24] * 3, 12),
}


def ensemble(term, layout, word=None):
    """The model, its rank count and its inputs."""
    ranks, member, cells, fewest = LAYOUTS[layout]

    def model(comm, inputs):
        assert comm.size >= fewest
        team, n = comm.split(member(comm.rank)), cells[member(comm.rank)]
        x = inputs["e"][member(comm.rank), share(team, n)]
        add(term(team, x, inputs["k"][()], n), word, team)

    return model, ranks, {"e": ROWS[: len(cells)], "k": K}


def assert_counts_once(gradient, term, layout, word=None):
    model, ranks, inputs = ensemble(term, layout, word)
    expected = 1.0 * np.greater.outer(LAYOUTS[layout][2], np.arange(24))
    for compare in True, False:
        program = eb.trace(model, inputs, ranks=ranks, compare=compare)
        found = gradient(program, inputs, wrt="e", interpret=True).gradient["e"]
        np.testing.assert_allclose(found, expected, rtol=1e-14)


@pytest.mark.parametrize("layout", LAYOUTS)
@pytest.mark.parametrize("term", COPIES | SHARES)
def test_a_members_total_counts_once_with_its_word(gradient, forward, term, layout):
    word, term = "shared" if term in COPIES else "own", (COPIES | SHARES)[term]
    assert_needs_a_word(forward, *ensemble(term, layout))
    assert_counts_once(gradient, term, layout, word)


UNTOUCHED = {
    "on_every_rank": lambda team, x, k, n: team.sum(x),
    "on_the_first": lambda team, x, k, n: (team.sum(x * n) / n, 0.0)[team.rank > 0],
}


@pytest.mark.parametrize("layout", LAYOUTS)
@pytest.mark.parametrize("term", UNTOUCHED)
def test_a_total_needs_no_word_if_it_is_untouched_or_on_one_rank(gradient, term, layout):
    assert_counts_once(gradient, UNTOUCHED[term], layout)


def test_a_members_count_that_grows_with_its_team_is_found(forward):
    def with_halos(team, x, k, n):
        return team.sum(x) / team.allreduce(len(x) + 2)

    model, ranks, inputs = ensemble(with_halos, "in_turn", "shared")
    with pytest.raises(eb.RunError, match="changes with the rank count"):
        forward(model, inputs, ranks=ranks, interpret=True)


def across_the_members(term, reads_whole, word):
    def model(comm, inputs):
        assert comm.size > 1
        team = comm.split(comm.rank % 2)
        across = comm.split(team.rank)
        x = (inputs["e"][...] if reads_whole else inputs["e"])[comm.rank % 2, share(team)]
        add(term(across.allreduce(x), across.size), word, across)

    return model


ACROSS = {
    "mean": ("shared", lambda total, size: total / size, ROWS[:2].mean(0)),
    "square": ("shared", lambda total, size: (total / size) ** 2, ROWS[:2].mean(0) ** 2),
    "share": ("own", lambda total, size: total**2 / size, ROWS[:2].sum(0) ** 2),
}


@pytest.mark.parametrize("reads_whole", [False, True])
@pytest.mark.parametrize("way", ACROSS)
def test_a_team_may_lie_across_the_members(forward, way, reads_whole):
    (word, term, expected), inputs = ACROSS[way], {"e": ROWS[:2]}
    assert_needs_a_word(forward, across_the_members(term, reads_whole, None), 4, inputs)
    model = across_the_members(term, reads_whole, word)
    misfit = forward(model, inputs, ranks=4, interpret=True).misfit
    assert misfit == pytest.approx(expected.sum(), rel=1e-14)


@pytest.mark.parametrize("word", [None, "own", "shared"])
def test_a_row_of_tiles_says_whether_it_shares_out_a_total_that_its_size_weighs(forward, word):
    def model(comm, inputs):
        rows = min(comm.size, 2)
        row = comm.split(comm.rank % rows)
        x = inputs["e"][:, share(row)][comm.rank % rows :: rows]
        totals = row.allreduce(x.sum(1) * (row.size if word == "shared" else 1))
        add(totals / row.size, word, row)

    inputs = {"e": np.concatenate([ROWS[:2], ROWS[:2]])}
    if word is None:
        assert_needs_a_word(forward, model, 4, inputs)
    else:
        misfit = forward(model, inputs, ranks=4, interpret=True).misfit
        assert misfit == pytest.approx(2 * ROWS[:2].sum(), rel=1e-14)


MEANS = {
    "stacked": lambda x: np.stack([x.mean(), (x**2).mean()]),
    "some_levels": lambda x: (x[:, None] * np.arange(3.0)).mean(0)[1:],
    "less_a_number": lambda x: x.mean() - 0.3,
}


@pytest.mark.parametrize("means", MEANS)
def test_a_team_may_take_a_mean_of_any_means(forward, means):
    def term(team, x, k, n):
        return (team.allreduce(MEANS[means](x)) / team.size) ** 2

    model, ranks, inputs = ensemble(term, "always_two", "shared")
    expected = sum(np.sum(MEANS[means](row) ** 2) for row in ROWS)
    misfit = forward(model, inputs, ranks=ranks, interpret=True).misfit
    assert misfit == pytest.approx(expected, rel=1e-14)


def by_a_call_for_each_cell(team, x, n, word):
    part = team.sum(x / n)
    for _ in range(len(x)):
        add(part, word, team)


def by_a_turn_for_each_cell(team, x, n, word):
    part = team.sum(x / n)
    eb.for_loop(lambda _, i: add(part, word, team), None, len(x))


def by_both_ends(team, x, n, word):
    half = team.sum(x / 2)
    if team.rank in (0, team.size - 1):
        add(half, word, team)


@pytest.mark.parametrize("layout", ["always_two", "always_three"])
@pytest.mark.parametrize("way", [by_a_call_for_each_cell, by_a_turn_for_each_cell, by_both_ends])
def test_a_total_may_count_for_each_cell_or_end(forward, gradient, way, layout):
    def term(word):
        return lambda team, x, k, n: way(team, x, n, word) or 0.0

    assert_needs_a_word(forward, *ensemble(term(None), layout))
    assert_counts_once(gradient, term("own"), layout, "own")


def test_a_total_may_be_divided_by_the_number_of_members(forward):
    def model(comm, inputs):
        assert comm.size == 6
        team = comm.split(comm.rank // 2)
        total = team.sum(inputs["e"][comm.rank // 2, share(team)])
        eb.add_misfit(total / (comm.size // team.size * inputs["k"][()]), shared=team)

    misfit = forward(model, {"e": ROWS, "k": K}, ranks=6, interpret=True).misfit
    assert misfit == pytest.approx(ROWS.sum() / (3 * K), rel=1e-14)


def counted(team, number):
    return team.allgather(number).sum()


CELLS = {
    "by_a_helper": lambda team, x: (counted(team, len(x)), counted(team, 1.0))[0],
    "gathered": lambda team, x: team.allgather(len(x)).sum(),
    "in_an_array": lambda team, x: team.allreduce(np.array([len(x)]))[0],
    "summed": lambda team, x: team.allreduce(len(x)),
}


@pytest.mark.parametrize("layout", ["in_turn", "one_cell_each"])
@pytest.mark.parametrize("cells", CELLS)
def test_each_member_of_an_ensemble_may_count_its_cells(gradient, cells, layout):
    def term(team, x, k, n):
        return team.sum(x * n) / CELLS[cells](team, x)

    assert_counts_once(gradient, term, layout, "shared")


CHAIN = np.stack([np.arange(5), np.arange(1, 6)], 1)
OVER_ELEMENTS = {
    "by_an_index": lambda mesh, area, x: area[mesh.elements] * x**2,
    "of_a_bay": lambda mesh, area, x: x[mesh.elements > 0] ** 2,
}


@pytest.mark.parametrize("term", OVER_ELEMENTS)
def test_an_element_that_two_ranks_of_a_member_hold_does_not_count_twice(forward, term):
    def model(comm, inputs):
        assert comm.size == 6
        mesh = eb.Mesh(comm.split(comm.rank // 3), 6, CHAIN)
        x = sum(mesh.at_corners(mesh.exchange(mesh.read(inputs["e"], comm.rank // 3))))
        eb.add_misfit(OVER_ELEMENTS[term](mesh, inputs["area"], x))

    with pytest.raises(eb.Error, match="owns_element"):
        forward(model, {"e": ROWS[:2, :6], "area": ROWS[2, :5]}, ranks=6, interpret=True)
