"""With no serial run, a term that several ranks may repeat needs `own=True` or `shared=team`."""

from functools import partial

import numpy as np
import pytest
from divided import (
    INPUTS,
    add,
    along_a_rod,
    assert_needs_a_word,
    assert_refused,
    diffused,
    from_workers,
    share,
)

import ebbtide as eb

pytestmark = pytest.mark.filterwarnings("ignore:.*not compared")

X, K = INPUTS["x"], INPUTS["k"]


def assert_misfit(forward, model, expected, ranks=6, inputs=INPUTS):
    misfit = forward(model, inputs, ranks=ranks, interpret=True).misfit
    assert misfit == pytest.approx(expected, rel=1e-14)


def assert_is_settled_by(word, forward, model, expected, ranks=6, inputs=INPUTS):
    """`model` takes the word, and is refused with none."""
    assert_needs_a_word(forward, model(None), ranks, inputs)
    assert_misfit(forward, model(word), expected, ranks, inputs)


def on_six_ranks(terms, word=None):
    def model(comm, inputs):
        assert comm.size == 6
        add(terms(comm, inputs["x"][share(comm)], inputs["k"][()]), word, comm)

    return model


def in_a_fixed_team(count, terms, word=None):
    def model(comm, inputs):
        assert comm.size > count
        team = comm.split(int(comm.rank < count), comm.rank)
        x = inputs["x"][share(team)]
        if comm.rank < count:
            add(terms(team, x, inputs["k"][()]), word, team)
        else:
            eb.add_misfit(np.sin(x))

    return model


# Each with what the ranks outside the team add.
LAYOUTS = {
    "two": (partial(in_a_fixed_team, 2), np.sin(X).sum()),
    "three": (partial(in_a_fixed_team, 3), np.sin(X).sum()),
    "six": (on_six_ranks, 0.0),
}


def coupled(part, prior, word=None):
    def model(comm, inputs):
        assert comm.size >= part
        is_ocean = comm.rank >= comm.size // part
        x = inputs["x"][share(comm.split(int(is_ocean), comm.rank))]
        eb.add_misfit(np.sin(x) if is_ocean else x**2)
        add(prior(comm, inputs["k"][()] ** 2), word, comm)

    return model


def needs_two(prior, word=None):
    def model(comm, inputs):
        assert comm.size > 1
        x = inputs["x"][share(comm)]
        eb.add_misfit(np.sin(x) + x**2)
        add(prior(comm, inputs["k"][()] ** 2), word, comm)

    return model


PRIORS = {
    "bare": lambda comm, k: k,
    "shared_out": lambda comm, k: k / comm.size,
    "on_the_last": lambda comm, k: k if comm.rank == comm.size - 1 else 0.0,
}
WITH_PRIORS = {"halves": partial(coupled, 2), "quarter": partial(coupled, 4), "two": needs_two}
CELLS_OF_BOTH = np.sum(np.sin(X) + X**2)


@pytest.mark.parametrize(
    ("prior", "word"), [("bare", "shared"), ("shared_out", "own"), ("on_the_last", None)]
)
@pytest.mark.parametrize("model", WITH_PRIORS)
def test_a_model_that_needs_several_ranks_may_have_a_prior(forward, model, prior, word):
    if word:
        assert_needs_a_word(forward, WITH_PRIORS[model](PRIORS[prior]), 8)
    result = forward(WITH_PRIORS[model](PRIORS[prior], word), INPUTS, ranks=8, interpret=True)
    assert result.rank_check.endswith(f"with a run on {4 if model == 'quarter' else 2} ranks")
    assert result.misfit == pytest.approx(CELLS_OF_BOTH + K**2, rel=1e-14)


def test_a_model_on_its_fewest_ranks_may_have_a_prior(forward):
    model = partial(needs_two, PRIORS["bare"])
    assert_is_settled_by("shared", forward, model, CELLS_OF_BOTH + K**2, ranks=2)


def test_a_prior_that_grows_with_the_ranks_is_found(forward):
    assert_refused(forward, needs_two(lambda comm, k: k * comm.rank))
    assert_refused(forward, needs_two(lambda comm, k: k * comm.size))
    assert_refused(forward, needs_two(lambda comm, k: k * comm.size, "shared"))


def test_a_prior_on_the_first_two_ranks_is_not_taken_for_a_term_at_each_end(forward):
    assert_needs_a_word(forward, needs_two(lambda comm, k: k if comm.rank < 2 else 0.0))


def test_a_term_at_each_end_of_a_channel_may_count_twice(forward):
    model = partial(needs_two, lambda comm, k: k if comm.rank in (0, comm.size - 1) else 0.0)
    assert_is_settled_by("own", forward, model, CELLS_OF_BOTH + 2 * K**2, ranks=4)


def test_half_of_the_squares_of_a_gathered_field_may_count_once_on_two_ranks(forward):
    def model(word, comm, inputs):
        assert comm.size == 2
        add(0.5 * comm.allgather(inputs["x"][share(comm)]) ** 2, word, comm)

    assert_is_settled_by("shared", forward, partial(partial, model), np.sum(X**2) / 2, ranks=2)


@pytest.mark.parametrize("first", [0, 1])
def test_each_end_of_a_channel_may_add_half_of_a_total(forward, first):
    def model(word, comm, inputs):
        assert comm.size > first + 1
        team = comm.split(int(comm.rank >= first), comm.rank)
        if comm.rank >= first:
            total = team.sum(inputs["x"][share(team)])
            if team.rank in (0, team.size - 1):
                add(0.5 * total**2, word, team)

    assert_is_settled_by("own", forward, partial(partial, model), X.sum() ** 2, ranks=5)


def test_a_total_that_only_some_of_its_ranks_add_needs_a_word(forward):
    def model(word, comm, inputs):
        assert comm.size > 1
        total, pair = comm.sum(inputs["x"][share(comm)]), comm.split(int(comm.rank < 2))
        if comm.rank < 2:
            add(total, word, pair)

    assert_is_settled_by("shared", forward, partial(partial, model), X.sum(), ranks=4)


# Each with the sum of a team's terms.
SHARED_OUT = {
    "array": (lambda comm, x, k: comm.allgather(x) ** 2 / comm.size, np.sum(X**2)),
    "with_a_weight": (lambda comm, x, k: comm.sum(x) / (comm.size * k**2), X.sum() / K**2),
    "with_a_half": (lambda comm, x, k: comm.sum(x) / (2 * comm.size * k**2), X.sum() / 2 / K**2),
    "in_a_number": (lambda comm, x, k: comm.sum(x) / (0.1 * comm.size * k), X.sum() / (0.1 * K)),
    "by_a_product": (lambda comm, x, k: comm.sum(x) * (1 / comm.size * k), X.sum() * K),
    "by_a_weight": (lambda comm, x, k: comm.sum(x) * (k / comm.size), X.sum() * K),
    "in_a_loop": (
        lambda comm, x, k: eb.for_loop(lambda j, i: j + comm.sum(x) / comm.size, 0.0, 2),
        2 * X.sum(),
    ),
    "in_a_choice": (lambda comm, x, k: np.where(k > 0, comm.sum(x) / comm.size, 0.0), X.sum()),
    "before_the_sum": (lambda comm, x, k: comm.sum(x / comm.size), X.sum()),
    "prior": (lambda comm, x, k: (x**2).sum() + k**2 / comm.size, np.sum(X**2) + K**2),
}


@pytest.mark.parametrize("layout", LAYOUTS)
@pytest.mark.parametrize("term", SHARED_OUT)
def test_a_share_is_not_taken_for_a_copy(forward, layout, term):
    (model, others), (terms, expected) = LAYOUTS[layout], SHARED_OUT[term]
    assert_is_settled_by("own", forward, partial(model, terms), expected + others)


WHOLE_TOTALS = {
    "halved": lambda total, k: total / (2 * k**2),
    "mean": lambda total, k: total / (24 * k),
    "root": lambda total, k: np.sqrt(total / 6),
    "square": lambda total, k: (total / 6 - k) ** 2,
    "monthly": lambda total, k: total / (12 * k),
    "by_the_rank_count": lambda total, k: total / (6 * k),
    "multiple": lambda total, k: total * (6 * k),
}


@pytest.mark.parametrize("term", WHOLE_TOTALS)
def test_a_copy_is_not_taken_for_a_share(forward, term):
    model = partial(on_six_ranks, lambda comm, x, k: WHOLE_TOTALS[term](comm.sum(x), k))
    assert_is_settled_by("shared", forward, model, WHOLE_TOTALS[term](X.sum(), K))


def test_a_total_may_be_shared_out_by_an_input(forward):
    def model(word, comm, inputs):
        assert comm.size == 2
        add(comm.allreduce(inputs["x"][comm.rank]) / inputs["parts"], word, comm)

    inputs = {"x": np.ones(2), "parts": 2.0}
    assert_is_settled_by("own", forward, partial(partial, model), 2, 2, inputs)


def looped(term, start=0.0):
    return eb.for_loop(lambda total, i: total + term, start, 1)


# Each needs no word.
PLAIN = {
    "cells": (lambda comm, x, k: 0.5 * (x - k) ** 2 / k, np.sum(0.5 * (X - K) ** 2 / K)),
    "less_their_mean": (lambda comm, x, k: (x - comm.sum(x) / 24) ** 2, 24 * X.var()),
    "running": (lambda comm, x, k: looped(k * x.sum()), K * X.sum()),
    "total": (lambda comm, x, k: comm.sum(0.5 * (x - k) ** 2), np.sum(0.5 * (X - K) ** 2)),
    "gathered": (lambda comm, x, k: comm.allgather(x), X.sum()),
    "broadcast": (lambda comm, x, k: comm.bcast(comm.allreduce(x.max(), eb.MAX), root=0), X.max()),
    "on_one_rank": (
        lambda comm, x, k: (comm.sum(x) + k) ** 2 * (comm.rank == 3),
        (X.sum() + K) ** 2,
    ),
    "on_a_traced_root": (
        lambda comm, x, k: comm.reduce(x.sum(), root=(k > 0).astype(int)),
        X.sum(),
    ),
}


@pytest.mark.parametrize("term", PLAIN)
def test_a_ranks_own_term_and_an_untouched_total_need_no_word(forward, term):
    assert_misfit(forward, on_six_ranks(PLAIN[term][0]), PLAIN[term][1])


def test_a_field_with_halos_by_hand_needs_a_word_unless_it_meets_the_ranks_own_data(forward):
    def model(word, observed, comm, inputs):
        assert comm.size == 6
        t = eb.time_loop(lambda t, n: along_a_rod(comm, t, 0.0), inputs["x"][share(comm)], 3)
        add((t - observed(inputs, share(comm))) ** 2, word, comm)

    assert_is_settled_by(
        "own", forward, lambda word: partial(model, word, lambda *_: 1), np.sum((X - 1) ** 2)
    )
    for observed in lambda inputs, mine: inputs["y"][mine], lambda inputs, mine: 3 * X[mine]:
        assert_misfit(
            forward, partial(model, None, observed), 4 * np.sum(X**2), inputs=INPUTS | {"y": 3 * X}
        )


def test_a_grids_exchange_leaves_a_field_its_ranks_own(forward):
    def model(term, comm, inputs):
        assert comm.size in counts
        grid = eb.Grid(comm, (12, 12))
        eb.add_misfit(
            term(grid, eb.time_loop(lambda f, n: diffused(grid, f), grid.read(inputs["f"]), 3))
        )

    counts, squares = [1], partial(model, lambda grid, f: f**2)
    expected = forward(squares, INPUTS, ranks=1, interpret=True).misfit
    counts = [6]
    assert_misfit(forward, squares, expected)
    with pytest.raises(eb.RunError, match="in a halo"):
        forward(
            partial(model, lambda grid, f: grid.exchange(f) ** 2), INPUTS, ranks=6, interpret=True
        )
    assert_needs_a_word(forward, partial(model, lambda grid, f: grid.exchange(f).sum()), 6)


def test_ranks_with_no_share_add_nothing_alike(forward):
    def model(on_all, comm, inputs):
        x = inputs["x"][np.flatnonzero(np.asarray(inputs["district"]) == comm.rank)]
        bias = comm.allreduce(x.sum()) / 24
        total = comm.allreduce(eb.time_loop(lambda j, n: j + np.sum((x - bias) ** 2), 0.0, 2))
        if on_all or comm.rank == 0:
            eb.add_misfit(total)

    inputs = {"x": X, "district": np.repeat(np.arange(6), [6, 0, 8, 0, 4, 6])}
    for on_all in True, False:
        assert_misfit(forward, partial(model, on_all), 48 * X.var(), inputs=inputs)


def test_a_total_that_the_ranks_add_in_turn_is_not_left_to_the_first(forward):
    def model(word, comm, inputs):
        assert comm.size == 6
        total = comm.sum(inputs["x"][share(comm)])
        eb.time_loop(lambda _, n: eb.when(n == comm.rank, lambda: add(total, word, comm)), None, 6)

    assert_is_settled_by("own", forward, partial(partial, model), 6 * X.sum())


JOINS = {
    "in_a_loop": lambda own, prior: eb.for_loop(lambda j, i: j + 0.5 * (own + prior), 0.0, 2),
    "halved": lambda own, prior: eb.for_loop(lambda j, i: j + own / 2 + 0.5 * prior, 0.0, 2),
    "over_a_weight": lambda own, prior: (
        np.stack([own, prior]).sum() / eb.for_loop(lambda j, i: j, 1.0, 1)
    ),
    "at_its_start": lambda own, prior: eb.for_loop(lambda j, i: j + own, prior, 1),
    "stacked": lambda own, prior: np.stack([own, prior]),
    "joined": lambda own, prior: np.concatenate([own[None], prior * np.array([0.3, 0.7])]).sum(),
}


@pytest.mark.parametrize("layout", LAYOUTS)
@pytest.mark.parametrize("join", JOINS)
def test_a_prior_that_is_joined_to_own_terms_is_found(forward, layout, join):
    def with_prior(weight, word=None):
        return model(lambda comm, x, k: JOINS[join]((x**2).sum(), weight(comm, k**2)), word)

    model, others = LAYOUTS[layout]
    assert_needs_a_word(forward, with_prior(PRIORS["bare"]), 6)
    wanted = (X**2).sum() + K**2 + others
    assert_is_settled_by("own", forward, partial(with_prior, PRIORS["shared_out"]), wanted)
    assert_misfit(forward, with_prior(lambda comm, k: k * (comm.rank == 0)), wanted)


HIDDEN_PRIORS = {
    "squared_stack": lambda comm, x, k: np.stack([x.sum(), k]) ** 2,
    "weights_of_an_input": lambda comm, x, k: np.stack([x.sum(), k**2]) * np.stack([k, 2 * k]),
    "array_in_a_loop": lambda comm, x, k: looped(np.stack([x.sum(), k**2]), eb.zeros(2)),
    "squared_sum": lambda comm, x, k: comm.sum(looped(x.sum() + k**2)) ** 2,
    "whole_weight": lambda comm, x, k: looped(x.sum() + 10 * k**2),
    "bare": lambda comm, x, k: (x**2).sum() + k**2,
    "in_a_choice": lambda comm, x, k: np.where(k > 0, x.sum() + k**2, 0.0),
    "on_the_root": lambda comm, x, k: 0.5 * comm.sum(looped(x.sum() + k**2)) * (comm.rank == 0),
    "in_a_total": lambda comm, x, k: comm.sum(x.sum() + k**2),
    "plain_weights": lambda comm, x, k: np.concatenate([x, k[None]]) * np.r_[X[share(comm)], 1],
    "plain_targets": lambda comm, x, k: (
        (np.concatenate([x, k[None]]) - np.r_[X[share(comm)], 1]) ** 2
    ),
    "uneven_shares": lambda comm, x, k: np.concatenate([k[None], x[: comm.rank + 1]]) ** 2,
    "beside_no_share": lambda comm, x, k: 0.5 * (k**2 + x.sum()) if comm.rank == 0 else 0.5 * k**2,
}


@pytest.mark.parametrize("layout", LAYOUTS)
@pytest.mark.parametrize("way", HIDDEN_PRIORS)
def test_any_joined_prior_is_found(forward, way, layout):
    assert_needs_a_word(forward, LAYOUTS[layout][0](HIDDEN_PRIORS[way]), 6)


@pytest.mark.parametrize("count", [2, 3])
def test_a_mistake_within_a_team_of_one_size_is_not_said_to_be_compared(forward, count):
    with pytest.warns(UserWarning, match="not compared .* another size of one of its teams"):
        forward(
            in_a_fixed_team(count, lambda team, x, k: np.diff(x) ** 2),
            INPUTS,
            ranks=6,
            interpret=True,
        )


@pytest.mark.parametrize("count", [2, 3])
def test_a_team_of_one_size_may_count_its_cells_and_add_a_prior_on_one_rank(forward, count):
    def terms(team, x, k):
        return (x**2).sum() / team.allreduce(len(x)) + (k**2 if team.rank == 0 else 0.0)

    assert_misfit(forward, in_a_fixed_team(count, terms), np.mean(X**2) + np.sin(X).sum() + K**2)


def sent_to_all(comm, total):
    for rank in range(1, comm.size * (comm.rank == 0)):
        comm.send(total, rank)
    return comm.recv((), 0) if comm.rank else total


def passed_up(comm, total):
    total = comm.recv((), comm.rank - 1) if comm.rank else total
    if comm.rank < comm.size - 1:
        comm.send(total, comm.rank + 1)
    return total


def by_hand(comm, own):
    if comm.rank:
        comm.send(own, 0)
    return own if comm.rank else from_workers(comm, own)


def from_all(comm, own):
    pairs = [((comm.rank + i) % 6, (comm.rank - i) % 6) for i in range(1, 6)]
    return sum((comm.sendrecv(own, *pair) for pair in pairs), own)


def scattered(spread):
    return lambda comm, own, n: comm.scatter(spread(comm.allreduce(own) / n, comm.size), root=0)


# Each gives every rank the sum of all ranks' `own`, over `n`.
HANDED_ROUND = {
    "sent": lambda comm, own, n: sent_to_all(comm, comm.allreduce(own) / n),
    "summed_by_hand": lambda comm, own, n: sent_to_all(comm, by_hand(comm, own) / n),
    "passed_up": lambda comm, own, n: passed_up(comm, by_hand(comm, own) / n),
    "scattered": scattered(lambda total, size: eb.full(size, total)),
    "times_ones": scattered(lambda total, size: total * np.ones(size)),
    "stacked": scattered(lambda total, size: np.stack([total] * size)),
    "alltoall": lambda comm, own, n: comm.alltoall(eb.full(comm.size, own / n)).sum(),
    "summed_by_each": lambda comm, own, n: from_all(comm, own) / n,
}


@pytest.mark.parametrize("is_in_a_loop", [False, True])
@pytest.mark.parametrize("way", HANDED_ROUND)
def test_a_total_that_is_sent_round_does_not_count_for_each_rank(forward, way, is_in_a_loop):
    def model(parts, weight, word=None):
        def terms(comm, x, k):
            def term():
                return weight(comm) * HANDED_ROUND[way](comm, x.sum(), parts)

            return eb.for_loop(lambda j, i: j + term(), 0.0, 1) if is_in_a_loop else term()

        return on_six_ranks(terms, word)

    assert_needs_a_word(forward, model(1, lambda comm: 1), 6)
    assert_refused(forward, model(1, lambda comm: 1, "shared"), 6, saying="on one rank only")
    assert_is_settled_by("own", forward, partial(model, 6, lambda comm: 1), X.sum())
    assert_misfit(forward, model(1, lambda comm: comm.rank == 2), X.sum())


@pytest.mark.parametrize(("factor", "ranks"), [(10, 6), (1 / 12, 6), (0.5, 2)])
def test_a_sent_total_with_a_factor_is_found(forward, factor, ranks):
    def model(comm, inputs):
        assert comm.size == ranks
        total = comm.reduce(inputs["x"][share(comm)].sum(), root=0)
        eb.add_misfit(factor * sent_to_all(comm, total) ** 2)

    assert_needs_a_word(forward, model, ranks)


def test_two_ranks_may_not_both_square_the_sum_of_what_they_trade(forward):
    def model(comm, inputs):
        assert comm.size == 2
        own = inputs["x"][share(comm)].sum()
        eb.add_misfit((own + comm.sendrecv(own, 1 - comm.rank, 1 - comm.rank)) ** 2)

    assert_needs_a_word(forward, model, 2)


def test_a_total_that_is_sent_round_an_ensemble_does_not_count_for_each_member(forward):
    def model(comm, inputs):
        assert comm.size == 8
        eb.add_misfit(sent_to_all(comm, by_hand(comm, inputs["e8"][comm.rank].sum())) ** 2)

    assert_needs_a_word(forward, model, 8)


def from_a_neighbour(comm, own):
    return comm.sendrecv(own, (comm.rank + 1) % 6, (comm.rank - 1) % 6)


def with_a_flux(comm, x):
    flux = x[0]
    return x.sum() + flux - from_a_neighbour(comm, flux)


def with_a_neighbour(comm, x):
    own = x.sum()
    return 0.5 * (own + from_a_neighbour(comm, own))


OWN_MAIL = {
    "scattered": lambda comm, x: comm.scatter(comm.allgather(x.sum()), root=0),
    "transposed": lambda comm, x: comm.alltoall(np.pad(x, (0, 2))).sum(),
    "from_a_neighbour": lambda comm, x: from_a_neighbour(comm, x.sum()),
    "flux": with_a_flux,
    "mean_of_two": with_a_neighbour,
    "prefixes": lambda comm, x: comm.scan(x.sum()) - comm.exscan(x.sum()),
}


@pytest.mark.parametrize("way", OWN_MAIL)
def test_ranks_may_add_what_is_sent_to_only_some(forward, way):
    model = partial(on_six_ranks, lambda comm, x, k: OWN_MAIL[way](comm, x))
    assert_is_settled_by("own", forward, model, X.sum())


SHARES_OF_PRIORS = {
    "by_a_product": lambda comm, x, prior: prior * (1 / comm.size),
    "with_a_half": lambda comm, x, prior: 2 * (prior / (2 * comm.size)),
    "for_each_cell": lambda comm, x, prior: len(x) * (prior / 24),
    "with_a_weight": lambda comm, x, prior: 0.1 / comm.size * prior / 0.1,
}


@pytest.mark.parametrize("way", SHARES_OF_PRIORS)
def test_a_loop_may_sum_shares_of_a_prior(forward, way):
    def terms(comm, x, k):
        return looped(x.sum() + SHARES_OF_PRIORS[way](comm, x, k**2))

    assert_is_settled_by("own", forward, partial(on_six_ranks, terms), X.sum() + K**2)


# Each weighs a rank's own sum by three, and a prior by one.
WEIGHED = {
    "stack": lambda comm, own, prior: np.stack([own, prior]) * np.array([3.0, 1.0]),
    "prior_first": lambda comm, own, prior: (np.stack([prior, own]) / np.array([1, 1 / 3])).sum(),
    "product": lambda comm, own, prior: np.array([3.0, 1.0]) @ np.stack([own, prior]),
    "summed_after_a_loop": lambda comm, own, prior: comm.sum(looped(3 * own + prior)),
}


@pytest.mark.parametrize("way", WEIGHED)
def test_a_prior_is_found_behind_weights_or_a_sum(forward, way):
    def with_prior(weight, word=None):
        return on_six_ranks(
            lambda comm, x, k: WEIGHED[way](comm, x.sum(), weight(comm, k**2)), word
        )

    word, wanted = "shared" if way == "summed_after_a_loop" else "own", 3 * X.sum() + K**2
    assert_needs_a_word(forward, with_prior(PRIORS["bare"]), 6)
    assert_is_settled_by(word, forward, partial(with_prior, PRIORS["shared_out"]), wanted)
    assert_misfit(forward, with_prior(PRIORS["on_the_last"]), wanted)


@pytest.mark.parametrize("weight", [lambda comm: 1 / comm.size, lambda comm: comm.rank == 0])
def test_the_weights_of_a_stack_may_share_out_its_prior(forward, weight):
    def terms(comm, x, k):
        return np.stack([x.sum(), k]) * np.array([3.0, weight(comm)])

    assert_is_settled_by("own", forward, partial(on_six_ranks, terms), 3 * X.sum() + K)


def test_an_ensemble_may_take_the_mean_of_states_that_share_a_start(forward):
    def model(word, comm, inputs):
        assert comm.size == 8
        target = inputs["e8"][comm.rank, 0]
        state = eb.time_loop(lambda t, n: t + 0.1 * (target - t), inputs["k"][()], 5)
        add((comm.allreduce(state) / 8 - 0.5) ** 2, word, comm)

    target = INPUTS["e8"][:, 0].mean()
    mean = target + (K - target) * 0.9**5
    assert_is_settled_by("shared", forward, partial(partial, model), (mean - 0.5) ** 2, ranks=8)


def test_a_mean_over_the_ranks_may_hold_a_sent_value(forward):
    def terms(comm, x, k):
        return (comm.allreduce(x.mean() - sent_to_all(comm, k)) / comm.size) ** 2

    assert_is_settled_by("shared", forward, partial(on_six_ranks, terms), (X.mean() - K) ** 2)


def for_each_cell(x, value):
    return sum(x[i] + value for i in range(len(x)))


# Each gives the ranks shares of a tenth of `k`, or of 24 times `k`.
FOLDED_SHARES = {
    "folded_weight": (
        0.1,
        lambda comm, x, k: np.stack([x.sum(), k]) * np.array([1, 0.1 / comm.size]),
    ),
    "count_of_cells": (24, lambda comm, x, k: np.stack([x.sum(), k]) @ np.array([1.0, len(x)])),
    "scattered": (0.1, lambda comm, x, k: x.sum() + comm.scatter(eb.full(6, k / (10 * comm.size)))),
    "for_each_cell": (24, lambda comm, x, k: for_each_cell(x, sent_to_all(comm, k))),
}


@pytest.mark.parametrize("way", FOLDED_SHARES)
def test_a_stack_or_a_message_may_hold_any_share(forward, way):
    times, terms = FOLDED_SHARES[way]
    assert_is_settled_by("own", forward, partial(on_six_ranks, terms), X.sum() + times * K)


@pytest.mark.parametrize("ranks", [1, 4])
def test_a_shared_term_counts_once_and_is_proved_beside_a_serial_run(gradient, ranks):
    def model(comm, inputs):
        grid = eb.Grid(comm, (12, 12))
        eb.add_misfit(grid.sum(grid.read(inputs["f"])) * inputs["k"][()], shared=comm)

    result = gradient(model, INPUTS, wrt=["f", "k"], ranks=ranks, interpret=True)
    assert result.gradient["k"] == pytest.approx(INPUTS["f"].sum(), rel=1e-14)
    np.testing.assert_array_equal(result.gradient["f"], K)
    assert ranks == 1 or result.rank_check.startswith("proved")


MISUSES = {
    "said to be shared": lambda comm, k: eb.add_misfit(k * comm.rank, shared=comm),
    "nothing shows": lambda comm, k: eb.when(k > comm.rank, lambda: eb.add_misfit(k, shared=comm)),
    "mismatched collectives": lambda comm, k: comm.rank and eb.add_misfit(k, shared=comm),
    "takes the communicator": lambda comm, k: eb.add_misfit(k, shared=True),
    "not both": lambda comm, k: eb.add_misfit(k, shared=comm, own=True),
}


@pytest.mark.parametrize("message", MISUSES)
def test_a_term_is_shared_only_if_all_its_ranks_hold_it(message):
    def model(comm, inputs):
        MISUSES[message](comm, inputs["k"][()])

    with pytest.raises(eb.TraceError, match=message):
        eb.trace(model, INPUTS, ranks=3)
