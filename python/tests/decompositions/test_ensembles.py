"""Ensembles, in which each rank has a member of its own."""

import numpy as np
import pytest
from divided import INPUTS, assert_refused

import ebbtide as eb

WRONG = []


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


def test_half_an_ensemble_is_taken_as_written_and_says_so(forward):
    def model(comm, inputs):
        eb.add_misfit(inputs["e8"][comm.rank] ** 2)

    with pytest.warns(UserWarning, match="not compared"):
        result = forward(model, INPUTS, ranks=4)
    assert result.misfit == pytest.approx(np.sum(INPUTS["e8"][:4] ** 2))


def test_members_may_share_a_start_and_a_prior(forward):
    def model(comm, inputs):
        start = inputs["p"][...].at[0].set(inputs["e"][comm.rank, 0])
        final = eb.time_loop(lambda x, n: x + np.roll(x, 1), start, 2)
        eb.add_misfit(final.sum() + inputs["k"])

    expected = 4 * (INPUTS["e"][:, 0].sum() + 4 * INPUTS["p"][1:].sum()) + INPUTS["k"]
    assert forward(model, INPUTS, ranks=4).misfit == pytest.approx(expected)


def test_members_may_keep_totals_and_one_may_add_a_prior(forward):
    def model(comm, inputs):
        own, prior = inputs["e"][comm.rank].sum(), inputs["k"] if comm.rank == 0 else 0.0
        eb.add_misfit(eb.time_loop(lambda total, n: total + own + prior, 0.0, 2))

    expected = 2 * (INPUTS["e"].sum() + INPUTS["k"])
    assert forward(model, INPUTS, ranks=4).misfit == pytest.approx(expected)


@pytest.mark.parametrize("model", WRONG)
def test_a_wrong_model_is_refused_with_a_line(forward, model):
    assert_refused(forward, model)
