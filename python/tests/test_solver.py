"""Conjugate gradients on coefficients that vary widely, against a direct solve."""

import numpy as np
import pytest

import ebbtide as eb


def layers(cells, thickness, contrast):
    return np.where(np.arange(cells + 1) // thickness % 2, 1 / contrast, 1.0)


def patches(cells, spread):
    return np.exp(spread * np.random.default_rng(0).normal(size=cells + 1))


CASES = {
    "thick layers": layers(40, 5, 1e4),
    "few cells": layers(12, 3, 1e5),
    "thin layers": layers(20, 3, 1e5),
    "sand and clay": layers(12, 3, 1e6),
    "patches": patches(60, 2),
    "a slope": np.logspace(0, 5, 31),
    "tiny units": 1e-30 * layers(20, 3, 1e3),
}


def aquifer(start=None, **options):
    def model(comm, inputs):
        cells = len(inputs["k"]) - 1
        first, last = (cells * rank // comm.size for rank in (comm.rank, comm.rank + 1))
        k = inputs["k"][first : last + 1]
        left, right = (r if 0 <= r < comm.size else eb.PROC_NULL for r in comm.rank + np.r_[-1, 1])

        def apply(head):
            before = comm.sendrecv(head[-1:], right, left)
            after = comm.sendrecv(head[:1], left, right)
            return -np.diff(k * np.diff(np.concatenate([before, head, after])))

        more = {
            None: {},
            "guess": {"guess": np.cos(np.arange(first, last))},
            "diagonal": {"precondition": lambda r: r / (k[1:] + k[:-1])},
        }[start]
        head = eb.conjugate_gradient(comm, apply, eb.ones(last - first), **more, **options)
        eb.record("head", head, shape=cells, at=np.s_[first:last])
        eb.add_misfit(head * head, own=True)

    return model


def directly(k):
    """The flux falls by one in each cell, and the head is zero at both ends."""

    def solve(source):
        inflow = np.r_[0, np.cumsum(source)]
        slopes = ((inflow / k).sum() / (1 / k).sum() - inflow) / k
        return np.cumsum(slopes)[:-1], slopes

    k = k.astype(np.longdouble)
    head, slopes = solve(np.ones(len(k) - 1))
    return head, -slopes * solve(2 * head)[1]


def off(found, wanted):
    return np.linalg.norm(found - wanted) / np.linalg.norm(wanted)


@pytest.mark.parametrize(("start", "ranks"), [(None, 1), ("guess", 3), ("diagonal", 2)])
@pytest.mark.parametrize("case", CASES)
def test_solution_and_gradient_are_accurate(gradient, case, start, ranks):
    k = CASES[case]
    head, slope = directly(k)
    found = gradient(aquifer(start=start), {"k": k}, wrt="k", ranks=ranks, interpret=True)
    assert off(found.outputs["head"].values, head) < 1e-10
    assert off(k * found.gradient["k"].values, k * slope) < 1e-8


@pytest.mark.parametrize("tolerance", [1e-2, 1e-6, 1e-10])
def test_the_true_residual_meets_the_tolerance(forward, tolerance):
    k = patches(40, 1)
    head = forward(aquifer(tolerance=tolerance), {"k": k}, interpret=True).outputs["head"].values
    assert off(-np.diff(k * np.diff(np.pad(head, 1))), np.ones(40)) < 1.01 * tolerance


def test_a_map_that_is_not_linear_fails(forward):
    """The residual that the method carries along reaches zero all the same."""

    def model(comm, inputs):
        eb.record("x", eb.conjugate_gradient(comm, lambda x: x + 50 * x**3, inputs["b"][:]))

    with pytest.raises(eb.RunError, match="did not converge"):
        forward(model, {"b": np.ones(1)}, interpret=True)


def test_too_few_iterations_fail(forward):
    with pytest.raises(eb.RunError, match="did not converge"):
        forward(aquifer(most=10), {"k": patches(40, 1)}, interpret=True)
