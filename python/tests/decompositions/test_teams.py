"""Ensembles of teams, whose ranks add copies of their team's total, or shares of it."""

import numpy as np
import pytest
from divided import INPUTS, assert_refused, share

import ebbtide as eb

pytestmark = pytest.mark.filterwarnings("ignore:.*not compared")

K = INPUTS["k"]
ROWS = np.random.default_rng(1).random((3, 24))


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
}
# The ranks, each one's member, and each member's cells.
LAYOUTS = {
    "in_turn": (4, lambda rank: rank % 2, [24, 12]),
    "in_pairs": (4, lambda rank: rank // 2, [24, 12]),
    "first_alone": (4, lambda rank: min(rank, 1), [24, 12]),
    "one_cell_each": (4, lambda rank: rank % 2, [24, 2]),
}
NO_REFERENCE = (6, lambda rank: rank // 2, [24, 12, 6])


def ensemble(term, member, cells, step=1):
    """It runs on multiples of `step` ranks."""

    def model(comm, inputs):
        assert comm.size % step == 0
        team, n = comm.split(member(comm.rank)), cells[member(comm.rank)]
        x = inputs["e"][member(comm.rank), share(team, n)]
        eb.add_misfit(term(team, x, inputs["k"][()], n))

    return model, {"e": ROWS[: len(cells)], "k": K}


def assert_counts_once(gradient, term, layout, compare=True):
    ranks, member, cells = layout
    model, inputs = ensemble(term, member, cells)
    program = eb.trace(model, inputs, ranks=ranks, compare=compare)
    found = gradient(program, inputs, wrt="e", interpret=True).gradient["e"]
    np.testing.assert_allclose(found, 1.0 * np.greater.outer(cells, np.arange(24)), rtol=1e-14)


@pytest.mark.parametrize("layout", LAYOUTS)
@pytest.mark.parametrize("term", COPIES | SHARES)
def test_a_members_total_counts_once(gradient, term, layout):
    for compare in True, False:
        assert_counts_once(gradient, (COPIES | SHARES)[term], LAYOUTS[layout], compare)


@pytest.mark.parametrize("term", sorted(COPIES.keys() - {"weighted_means", "mean_step"}))
def test_copies_count_once_in_an_ensemble_that_has_no_reference(gradient, term):
    assert_counts_once(gradient, COPIES[term], NO_REFERENCE)


@pytest.mark.parametrize("term", SHARES)
def test_a_share_that_no_comparison_would_check_is_not_taken_for_a_copy(forward, term):
    model, inputs = ensemble(SHARES[term], *NO_REFERENCE[1:])
    assert_refused(forward, model, ranks=6, inputs=inputs, saying="add it alike")


@pytest.mark.xfail(strict=True, raises=eb.TraceError, reason="it may be a mean of means")
def test_members_that_have_no_reference_may_share_out_their_totals(gradient):
    assert_counts_once(gradient, SHARES["by_its_size"], NO_REFERENCE)


def test_a_members_count_that_grows_with_its_team_is_found(forward):
    def with_halos(team, x, k, n):
        return team.sum(x) / team.allreduce(len(x) + 2)

    model, inputs = ensemble(with_halos, *NO_REFERENCE[1:])
    assert_refused(forward, model, ranks=6, inputs=inputs)


@pytest.mark.parametrize("reads_whole", [False, True])
@pytest.mark.parametrize("power", [1, 2])
def test_a_mean_across_the_members_is_no_share(forward, power, reads_whole):
    def model(comm, inputs):
        team = comm.split(comm.rank % 2)
        across = comm.split(team.rank)
        x = (inputs["e"][...] if reads_whole else inputs["e"])[comm.rank % 2, share(team)]
        eb.add_misfit((across.allreduce(x) / across.size) ** power)

    inputs = {"e": ROWS[:2]}
    misfit = forward(eb.trace(model, inputs, ranks=4, compare=False), inputs, interpret=True).misfit
    assert misfit == pytest.approx(np.sum(ROWS[:2].mean(0) ** power), rel=1e-14)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it looks like their mean")
def test_a_team_across_the_members_may_share_out_its_total(forward):
    def model(comm, inputs):
        team = comm.split(comm.rank % 2)
        across = comm.split(team.rank)
        eb.add_misfit(across.allreduce(inputs["e"][comm.rank % 2, share(team)]) ** 2 / across.size)

    misfit = forward(model, {"e": ROWS[:2]}, ranks=4, interpret=True).misfit
    assert misfit == pytest.approx(np.sum(ROWS[:2].sum(0) ** 2), rel=1e-14)


OF_TWO = pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="it may be a half")


@pytest.mark.parametrize("size", [pytest.param(2, marks=OF_TWO), 3])
def test_a_share_is_not_taken_for_a_copy_in_teams_of_one_size(forward, size):
    model, inputs = ensemble(SHARES["by_its_size"], lambda rank: rank // size, [24] * 3, size)
    assert_refused(forward, model, ranks=3 * size, inputs=inputs, saying="add it alike")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="one rank has no such call")
def test_a_member_may_leave_out_its_sum_on_one_rank(gradient):
    def term(team, x, k, n):
        return (team.sum(x * n) if team.size > 1 else (x * n).sum()) / n

    assert_counts_once(gradient, term, LAYOUTS["in_turn"], compare=False)


def in_a_loop_over_cells(team, x, n):
    part = team.sum(x) / n
    return eb.for_loop(lambda total, i: total + part, 0.0, len(x))


def cell_by_cell(team, x, n):
    part = team.sum(x) / n
    return sum(0.0 * x[i] + part for i in range(len(x)))


# No plain number on the way from the total to the term shows that these are shares.
QUIET_SHARES = {
    "cell_by_cell": cell_by_cell,
    "in_a_loop": in_a_loop_over_cells,
    "before_the_sum": lambda team, x, n: team.sum(x / team.size),
}


@pytest.mark.parametrize("term", QUIET_SHARES)
def test_a_share_may_be_made_by_repeating_a_term_or_before_a_sum(forward, term):
    def weighted(team, x, k, n):
        return n / 10 * QUIET_SHARES[term](team, x, n)

    model, inputs = ensemble(weighted, *NO_REFERENCE[1:])
    assert_refused(forward, model, ranks=6, inputs=inputs, saying="add it alike")


def test_a_total_may_be_added_for_each_cell(gradient):
    def term(team, x, k, n):
        return cell_by_cell(team, x, n)

    for compare in True, False:
        assert_counts_once(gradient, term, (4, lambda rank: rank % 2, [24, 24]), compare)


MEANS = {
    "stacked": lambda x: np.stack([x.mean(), (x**2).mean()]),
    "some_levels": lambda x: (x[:, None] * np.arange(3.0)).mean(0)[1:],
    "less_a_number": lambda x: x.mean() - 0.3,
}


@pytest.mark.parametrize("compare", [True, False])
@pytest.mark.parametrize("means", MEANS)
def test_means_that_cannot_be_followed_make_no_share(forward, means, compare):
    def term(team, x, k, n):
        return (team.allreduce(MEANS[means](x)) / team.size) ** 2

    model, inputs = ensemble(term, lambda rank: rank % 2, [24, 24])
    program = eb.trace(model, inputs, ranks=4, compare=compare)
    expected = sum(np.sum(MEANS[means](row) ** 2) for row in ROWS[:2])
    assert forward(program, inputs, interpret=True).misfit == pytest.approx(expected, rel=1e-14)


def by_a_call_for_each_cell(team, x, k, n):
    part = team.sum(x / n)
    for _ in range(len(x)):
        eb.add_misfit(part)
    return 0.0


def by_both_ends(team, x, k, n):
    half = team.sum(x / 2)
    return half if team.rank in (0, team.size - 1) else 0.0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="they pass for copies")
@pytest.mark.parametrize(
    ("term", "size", "step"),
    [
        (by_a_call_for_each_cell, 2, 1),
        (by_both_ends, 2, 1),
        (lambda team, x, k, n: len(x) * team.sum(x / n), 4, 4),
    ],
    ids=["each_cell", "both_ends", "teams_of_four"],
)
def test_with_no_reference_a_total_counts_for_each_cell_or_end(forward, term, size, step):
    model, inputs = ensemble(term, lambda rank: rank // size, [24] * 3, step)
    misfit = forward(model, inputs, ranks=3 * size, interpret=True).misfit
    assert misfit == pytest.approx(ROWS.sum(), rel=1e-14)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it is judged by its look")
def test_a_mean_that_cannot_be_followed_counts_once_with_no_comparison(gradient):
    def term(team, x, k, n):
        return team.allreduce(np.stack([x.mean(), n * x.mean()]))[1] / team.size

    assert_counts_once(gradient, term, (4, lambda rank: rank % 2, [24, 24]), compare=False)


@pytest.mark.xfail(strict=True, raises=eb.TraceError, reason="it may be a share")
def test_teams_of_one_size_may_take_a_mean_of_means(forward):
    model, inputs = ensemble(COPIES["mean_of_means"], lambda rank: rank // 4, [24] * 3, 4)
    misfit = forward(model, inputs, ranks=12, interpret=True).misfit
    assert misfit == pytest.approx(ROWS.sum(), rel=1e-14)


@pytest.mark.xfail(strict=True, raises=eb.TraceError, reason="it passes for a team's size")
def test_a_total_may_be_divided_by_the_number_of_members(forward):
    def model(comm, inputs):
        team = comm.split(comm.rank // 2)
        total = team.sum(inputs["e"][comm.rank // 2, share(team)])
        eb.add_misfit(total / (comm.size // team.size * inputs["k"][()]))

    misfit = forward(model, {"e": ROWS, "k": K}, ranks=6, interpret=True).misfit
    assert misfit == pytest.approx(ROWS.sum() / (3 * K), rel=1e-14)
