"""Ensembles, in which each rank has a member of its own."""

import numpy as np
import pytest
from divided import INPUTS, along_a_rod, assert_needs_a_word, assert_refused, on_grid, rod, share

import ebbtide as eb

WRONG = []


@WRONG.append
def half_an_ensemble(comm, inputs):
    eb.add_misfit(inputs["e8"][comm.rank] ** 2)


@WRONG.append
def a_prior_after_a_member(comm, inputs):
    eb.add_misfit(np.concatenate([inputs["e"][comm.rank] - 1, inputs["p"]]) ** 2)


@WRONG.append
def a_prior_before_a_member(comm, inputs):
    r = np.concatenate([inputs["p"] / 2, inputs["e"][comm.rank] - 1])
    eb.add_misfit(0.5 * r @ r)


@WRONG.append
def a_prior_in_a_members_total(comm, inputs):
    eb.add_misfit(
        eb.time_loop(
            lambda t, n: t + (inputs["e"][comm.rank] ** 2).sum() + inputs["k"] ** 2, 0.0, 3
        )
    )


def test_half_an_ensemble_runs_if_it_says_that_its_terms_are_its_own(forward):
    def model(comm, inputs):
        eb.add_misfit(inputs["e8"][comm.rank] ** 2, own=True)

    result = forward(model, INPUTS, ranks=4)
    assert result.misfit == pytest.approx(np.sum(INPUTS["e8"][:4] ** 2))
    assert result.rank_check.startswith("not compared")


OWN_TERMS = {
    "shared": lambda comm, inputs: inputs["k"] ** 2,
    "member": lambda comm, inputs: inputs["k"] * inputs["e"][comm.rank],
    "of_all_members": lambda comm, inputs: comm.sum(inputs["k"] * (comm.rank + 1)) ** 2,
}


def beside_an_own_term(term, swaps_ends):
    def model(comm, inputs):
        rod(swaps_ends)(comm, inputs)
        eb.add_misfit(OWN_TERMS[term](comm, inputs), own=True, compare=term != "of_all_members")

    return model


@pytest.mark.parametrize("term", OWN_TERMS)
def test_the_terms_beside_an_own_term_are_compared(gradient, term):
    options = {"wrt": "k", "interpret": True}
    right = gradient(beside_an_own_term(term, False), INPUTS, ranks=4, **options)
    assert right.rank_check.startswith("not compared in the terms that are each rank's own")
    assert right.rank_check.endswith("compared with a run on 1 rank")
    alone = eb.trace(beside_an_own_term(term, False), INPUTS, ranks=4, compare=False)
    assert gradient(alone, INPUTS, **options).checksum == right.checksum
    assert_refused(gradient, beside_an_own_term(term, True), wrt="k")


def test_one_line_may_add_both_own_terms_and_others(gradient):
    def score(term, **how):
        eb.add_misfit(term, **how)

    def model(comm, inputs, swaps_ends=False):
        x = inputs["x"][share(comm)]
        score(inputs["e"][comm.rank] ** 2, own=True)
        score(along_a_rod(comm, x, inputs["k"], swaps_ends) ** 2)

    right = gradient(model, INPUTS, wrt="k", ranks=4, interpret=True)
    assert right.rank_check.endswith("The rest is compared with a run on 1 rank")
    assert_refused(gradient, lambda comm, inputs: model(comm, inputs, True), wrt="k")


def test_the_terms_beside_an_own_term_may_be_proved():
    def model(comm, inputs):
        grid, f = on_grid(comm, inputs)
        eb.add_misfit(grid.sum(f))
        eb.add_misfit(f.mean(), compare=False)

    assert eb.trace(model, INPUTS, ranks=4).rank_check.endswith("proved to be that of one rank")


def test_members_may_share_a_start_and_a_prior(forward):
    def model(comm, inputs):
        start = inputs["p"][...].at[0].set(inputs["e"][comm.rank, 0])
        final = eb.time_loop(lambda x, n: x + np.roll(x, 1), start, 2)
        eb.add_misfit(final.sum(), own=True)
        eb.add_misfit(inputs["k"], shared=comm)

    expected = 4 * (INPUTS["e"][:, 0].sum() + 4 * INPUTS["p"][1:].sum()) + INPUTS["k"]
    assert forward(model, INPUTS, ranks=4).misfit == pytest.approx(expected)


def test_members_may_keep_totals_and_one_may_add_a_prior(forward):
    def model(comm, inputs):
        assert comm.size == 4
        own, prior = inputs["e"][comm.rank].sum(), inputs["k"] if comm.rank == 0 else 0.0
        eb.add_misfit(eb.time_loop(lambda total, n: total + own + prior, 0.0, 2))

    expected = 2 * (INPUTS["e"].sum() + INPUTS["k"])
    assert forward(model, INPUTS, ranks=4).misfit == pytest.approx(expected)


@pytest.mark.parametrize("model", WRONG)
def test_a_wrong_model_is_refused_with_a_line(forward, model):
    assert_refused(forward, model)


@pytest.mark.filterwarnings("ignore:.*not compared")
@pytest.mark.parametrize("model", WRONG[1:])
def test_it_is_refused_too_if_it_has_no_run_on_fewer_ranks(forward, model):
    def on_four(comm, inputs):
        assert comm.size == 4
        model(comm, inputs)

    assert_refused(forward, on_four)


CHOICES = {
    "where": lambda prior, own: np.where(own > 9, prior, prior + own),
    "nan_to_num": lambda prior, own: np.nan_to_num(prior + own),
    "minimum": lambda prior, own: np.minimum(prior + own, 1e9),
    "abs": lambda prior, own: abs(prior + own),
    "sort": lambda prior, own: np.sort(np.stack([own, eb.asarray(prior)])),
}


@pytest.mark.filterwarnings("ignore:.*not compared")
@pytest.mark.parametrize("choice", CHOICES)
def test_a_choice_hides_no_prior(forward, choice):
    def model(comm, inputs, has_prior=True):
        assert comm.size == 4
        prior = inputs["k"] ** 2 if has_prior else 0.0
        eb.add_misfit(CHOICES[choice](prior, inputs["e"][comm.rank].sum()))

    assert_needs_a_word(forward, model)
    right = forward(lambda *given: model(*given, False), INPUTS, ranks=4, interpret=True)
    assert right.misfit == pytest.approx(INPUTS["e"].sum(), rel=1e-14)
