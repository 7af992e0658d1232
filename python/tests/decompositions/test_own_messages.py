"""Subtotals, halos and tasks that a model sends by itself, and models that need several ranks."""

import numpy as np
import pytest
from divided import INPUTS, assert_one_misfit, assert_refused, share

import ebbtide as eb

RIGHT, WRONG, ON_SEVERAL = [], [], []


def halo(comm, x, per=True):
    left, r = ((comm.rank - 1) % comm.size, (comm.rank + 1) % comm.size)
    comm.send(x[:1], left, 1)
    comm.send(x[-1:], r, 2)
    return np.concatenate([comm.recv(x[:1].shape, left, 2), x, comm.recv(x[:1].shape, r, 1)])


def gathered(comm, v):
    if comm.rank:
        comm.send(v, 0)
        return None
    return [v] + [comm.recv(v.shape, r) for r in range(1, comm.size)]


@RIGHT.append
def subtotals_by_hand(comm, inputs):
    a = gathered(comm, (inputs["x"][share(comm)] ** 2).sum())
    if a:
        eb.add_misfit(sum(a))


@RIGHT.append
def a_maximum_by_hand(comm, inputs):
    a = gathered(comm, inputs["x"][share(comm)].max())
    if a:
        t = a[0]
        for b in a[1:]:
            t = np.maximum(t, b)
        eb.add_misfit(t)


@RIGHT.append
def halos_by_hand(comm, inputs):

    def step(x, n):
        x = x + 0.1 * np.diff(halo(comm, x), 2) / (1 / 24) ** 0.1
        if comm.rank == 0:
            x = x.at[0].set(inputs["k"])
        if comm.rank == comm.size - 1:
            x = x.at[-1].set(x[-2])
        return x

    eb.add_misfit((eb.time_loop(step, inputs["x"][share(comm)], 4) - inputs["x"][share(comm)]) ** 2)


@WRONG.append
def sending_means(comm, inputs):
    a = gathered(comm, (inputs["x"][share(comm)] ** 2).mean())
    if a:
        eb.add_misfit(sum(a) ** 0.5)


@WRONG.append
def sending_norms(comm, inputs):
    a = gathered(comm, np.linalg.norm(inputs["x"][share(comm)]))
    if a:
        eb.add_misfit(sum(a) ** 2)


@WRONG.append
def sending_priors(comm, inputs):
    a = gathered(comm, (inputs["x"][share(comm)] ** 2).sum() + inputs["k"])
    if a:
        eb.add_misfit(sum(a) ** 2)


@WRONG.append
def a_spacing_from_the_share(comm, inputs):
    x = inputs["x"][share(comm)]
    eb.add_misfit(eb.time_loop(lambda x, n: x + np.diff(halo(comm, x), 2) / len(x), x, 4) ** 2)


@WRONG.append
def a_mean_on_several_ranks(comm, inputs):
    assert comm.size > 1
    eb.add_misfit(inputs["x"][share(comm)].mean())


@WRONG.append
def a_square_on_even_ranks(comm, inputs):
    assert comm.size % 2 == 0
    eb.add_misfit(inputs["x"][share(comm)].sum() ** 2)


@ON_SEVERAL.append
def terms_on_several_ranks(comm, inputs):
    assert comm.size > 1
    eb.add_misfit(inputs["x"][share(comm)] ** 2)
    eb.add_misfit(comm.sum(inputs["x"][share(comm)]) ** 2, shared=comm)


@ON_SEVERAL.append
def handing_out_tasks(comm, inputs):
    if comm.rank == 0:
        for t in range(6):
            comm.send(inputs["x"][4 * t : 4 * t + 4], 1 + t % (comm.size - 1))
        for t in range(6):
            eb.add_misfit((comm.recv((), 1 + t % (comm.size - 1)) - 1) ** 2)
    else:
        for _ in range(comm.rank - 1, 6, comm.size - 1):
            comm.send(comm.recv(4, 0).mean(), 0)


@ON_SEVERAL.append
def an_idle_leader(comm, inputs):
    assert comm.size > 1
    if comm.rank:
        for t in range(comm.rank - 1, 6, comm.size - 1):
            eb.add_misfit((inputs["x"][4 * t : 4 * t + 4].mean() - 1) ** 2)


def test_two_ranks_may_not_both_send_a_prior(forward):
    def model(comm, inputs):
        if parts := gathered(comm, inputs["x"][share(comm)].sum() + inputs["k"]):
            eb.add_misfit(sum(parts) ** 2)

    with pytest.raises(eb.Error, match="a shared value in it"):
        forward(model, INPUTS, ranks=2, interpret=True)


@pytest.mark.parametrize("model", RIGHT)
def test_a_right_model_has_one_misfit(forward, model):
    assert_one_misfit(forward, model)


@pytest.mark.parametrize("model", WRONG)
def test_a_wrong_model_is_refused_with_a_line(forward, model):
    assert_refused(forward, model)


@pytest.mark.parametrize("model", ON_SEVERAL)
def test_a_model_for_several_ranks_has_one_misfit(forward, model):
    assert_one_misfit(forward, model, (2, 4, 6))
