"""One rank is the reference whatever it reads or adds, and only its rounding is excused."""

import numpy as np
import pytest
from divided import INPUTS, along_a_rod, assert_refused, share

import ebbtide as eb

COMPARED = "compared with a run on 1 rank"


def heated(comm, inputs, swaps_ends=False):
    def step(t, n):
        return along_a_rod(comm, t, inputs["k"], swaps_ends)

    return eb.time_loop(step, inputs["x"][share(comm)], 4)


@pytest.mark.parametrize("has_own_term", [False, True])
def test_an_index_that_depends_on_the_share_is_not_taken_for_an_ensemble(forward, has_own_term):
    def model(comm, inputs):
        outer = inputs["f"][share(comm).start // 2, 0]
        eb.add_misfit(along_a_rod(comm, heated(comm, inputs).at[0].set(outer), 0.1) ** 2)
        if has_own_term:
            eb.add_misfit(inputs["k"] ** 2, own=True)

    assert_refused(forward, model)


@pytest.mark.parametrize("is_added", [lambda t: len(t) > 20, lambda t: len(t) < 20])
def test_a_term_that_only_one_of_the_runs_adds_is_found(gradient, is_added):
    def model(comm, inputs):
        if is_added(t := heated(comm, inputs)):
            eb.add_misfit(t[-4] ** 2)

    assert_refused(gradient, model, wrt="k")


OWN_TERMS = {
    "cells": lambda comm, t: t**2,
    "copies": lambda comm, t: comm.sum(t**2),
    "shares": lambda comm, t: comm.sum(t**2) / comm.size,
}


@pytest.mark.parametrize("fewest", [1, 2])
@pytest.mark.parametrize("term", OWN_TERMS)
def test_an_own_term_hides_no_wrong_halo(gradient, term, fewest):
    def model(comm, inputs, swaps_ends=False):
        assert comm.size >= fewest
        eb.add_misfit(OWN_TERMS[term](comm, heated(comm, inputs, swaps_ends)), own=True)

    two, four = (gradient(model, INPUTS, wrt="k", ranks=n, interpret=True) for n in (3, 6))
    assert four.misfit == pytest.approx(two.misfit * (2 if term == "copies" else 1), rel=1e-14)
    assert_refused(gradient, lambda *given: model(*given, True), wrt="k")


def with_a_stale_halo(comm, x, **own):
    first, end = max(share(comm).start - 1, 0), min(share(comm).stop + 1, 24)
    padded = np.pad(x, (share(comm).start - first, end - share(comm).stop))
    eb.record("out", padded, shape=24, at=np.s_[first:end], **own)


OUTPUTS = {
    "of_the_first": lambda comm, x, **own: comm.rank or eb.record("out", x.mean(), **own),
    "over_a_level": lambda comm, x, **own: eb.when(
        x.max() > 0.1, lambda: eb.record("out", x.max(), **own)
    ),
    "overlap": with_a_stale_halo,
    "shape": lambda comm, x, **own: comm.rank or eb.record("out", x, **own),
    "only_on_one": lambda comm, x, **own: len(x) > 20 and eb.record("out", x[20], **own),
    "only_on_several": lambda comm, x, **own: comm.rank == 1 and eb.record("out", x[0], **own),
}


@pytest.mark.parametrize("has_misfit", [False, True])
@pytest.mark.parametrize("output", OUTPUTS)
def test_an_output_may_change_with_the_ranks_only_if_it_says_so(forward, output, has_misfit):
    def model(comm, inputs, own=False):
        OUTPUTS[output](comm, x := inputs["x"][share(comm)], own=own)
        if has_misfit:
            eb.add_misfit(x)

    with pytest.raises(eb.RunError, match=r"`out` changes with the rank count.*own=True"):
        forward(model, INPUTS, ranks=4, interpret=True)
    result = forward(lambda *given: model(*given, True), INPUTS, ranks=4, interpret=True)
    assert not has_misfit or result.rank_check.endswith("one rank, but for the output `out`")


def test_an_output_about_the_ranks_themselves_needs_no_word(forward):
    def model(comm, inputs):
        eb.add_misfit(t := heated(comm, inputs))
        eb.record("peaks", t.max(), shape=comm.size, at=comm.rank)
        eb.record("owners", np.where(t > 0, comm.rank, -1), shape=24, at=share(comm))

    result = forward(model, INPUTS, ranks=4, interpret=True)
    assert result.rank_check == f"{COMPARED}, but for the outputs `owners`, `peaks`"


@pytest.mark.parametrize("ranks", [2, 3])
def test_a_switch_on_the_first_rank_is_not_taken_for_its_number(forward, ranks):
    def model(comm, inputs):
        eb.add_misfit(t := heated(comm, inputs))
        edge = 0.0 if comm.rank == 0 else 1.0
        eb.record("level", t.at[0].set(edge), shape=24, at=share(comm))

    with pytest.raises(eb.RunError, match=r"`level` changes with the rank count.*own=True"):
        forward(model, INPUTS, ranks=ranks, interpret=True)


@pytest.mark.parametrize("constant", [0.0, 1e20])
@pytest.mark.parametrize("guess", [0.0, 1e-30])
@pytest.mark.parametrize("unit", [1e-15, 1.0, 1e15])
def test_no_unit_and_no_constant_hides_a_wrong_gradient(gradient, unit, guess, constant):
    def model(comm, inputs, swaps_ends=False):
        source = unit * inputs["release"][share(comm)]
        t = eb.time_loop(
            lambda t, n: along_a_rod(comm, t, 0.25, swaps_ends) + source, 0 * source, 9
        )
        eb.add_misfit((t - inputs["x"][share(comm)]) ** 2 + constant)

    inputs = INPUTS | {"release": np.full(24, guess / unit)}
    assert gradient(model, inputs, wrt="release", ranks=4, interpret=True).rank_check == COMPARED
    assert_refused(gradient, lambda *given: model(*given, True), inputs=inputs, wrt="release")


def anomaly(comm, t):
    return t - comm.allreduce(t.sum()) / 240


# Each is zero but for its rounding.
VANISHING = {
    "total": lambda comm, t: comm.sum(anomaly(comm, t)),
    "drift": lambda comm, t: comm.allreduce(t.sum()) / comm.sum(t) - 1,
    "greatest": lambda comm, t: comm.allreduce(
        abs(anomaly(comm, anomaly(comm, t)) - anomaly(comm, t)).max(), eb.MAX
    ),
    "field": lambda comm, t: anomaly(comm, anomaly(comm, t)) - anomaly(comm, t),
}


@pytest.mark.parametrize("unit", [1e-20, 1.0, 1e20])
@pytest.mark.parametrize("output", VANISHING)
def test_an_output_that_is_only_rounding_passes_and_hides_no_mistake(forward, output, unit):
    def model(comm, inputs, mistake=0.0):
        def step(t, n):
            size = 1.0 if output == "drift" else unit
            part = {"shape": 240, "at": share(comm, 240)} if output == "field" else {}
            eb.record("out", VANISHING[output](comm, t) + mistake * size * (comm.size > 1), **part)
            return along_a_rod(comm, t, 0.1)

        eb.time_loop(step, inputs["x"][share(comm, 240)], 8)

    inputs = {"x": unit * np.random.default_rng(0).random(240)}
    one, four = (forward(model, inputs, ranks=n, interpret=True) for n in (1, 4))
    assert four.rank_check == COMPARED and (one.outputs["out"] != four.outputs["out"]).any()
    with pytest.raises(eb.RunError, match="`out` changes with the rank count"):
        forward(lambda *given: model(*given, 1e-8), inputs, ranks=4, interpret=True)


@pytest.mark.parametrize("is_in_misfit", [False, True])
def test_fill_values_that_cancel_excuse_nothing(forward, is_in_misfit):
    def model(comm, inputs):
        fill = np.where(np.arange(24) < 3, 1e20, 0.0)[share(comm)]
        total = comm.sum(heated(comm, inputs, True) ** 2 + fill - fill)
        eb.add_misfit(total) if is_in_misfit else eb.record("out", total)

    with pytest.raises(eb.RunError, match="changes with the rank count"):
        forward(model, INPUTS, ranks=4, interpret=True)


def test_steps_that_are_written_out_gain_no_allowance(forward):
    def model(comm, inputs):
        t = inputs["x"][share(comm)]
        for _ in range(80):
            eb.add_misfit(t := 3 * t - 2 * t)
        eb.add_misfit(1e-4 * t[0])

    assert_refused(forward, model)


def test_products_pass_where_a_tangent_is_only_rounding(cluster, forward):
    def model(comm, inputs):
        def step(t, n):
            eb.record("heat", comm.allreduce(t.sum()))
            return t - inputs["k"] * anomaly(comm, t)

        t = eb.time_loop(step, inputs["x"][share(comm, 240)], 8)
        eb.record("t", t, shape=240, at=share(comm, 240))
        eb.add_residuals(t - inputs["seen"][share(comm, 240)])

    x = np.random.default_rng(0).random(240)
    seen = forward(model, {"x": x, "seen": x, "k": 0.1}, interpret=True).outputs["t"].values
    inputs, found = {"x": x, "seen": seen, "k": 0.1 + 1e-13}, []
    options = {"wrt": "k", "cluster": cluster, "interpret": True, "progress": False}
    for ranks in 1, 4:
        with eb.linearize(model, inputs, ranks=ranks, **options) as at:
            products = [multiply({"k": 1.0})["k"].item() for multiply in (at.gauss_newton, at.hvp)]
            found.append([*products, at.jvp({"k": 1.0})["t"][0].item()])
    np.testing.assert_allclose(*found, rtol=1e-10)


def test_a_huge_divisor_on_one_rank_alone_fails_no_job_and_changes_no_bit(gradient):
    def model(comm, inputs):
        def step(w, n):
            for _ in range(12):
                w = np.sqrt(1 + w / (2 + w**2))
            return w

        w, x = inputs["x"][0, share(comm, 400)], inputs["x"][1, share(comm, 400)]
        eb.add_misfit(eb.time_loop(step, w, 2))
        eb.add_misfit(1 / (1 + 1 / x) if comm.size == 1 else x / (1 + x))

    inputs = {"x": np.where(np.arange(800) == 407, 1e-200, 1.0).reshape(2, 400)}
    programs = (eb.trace(model, inputs, ranks=2, compare=compare) for compare in (True, False))
    compared, alone = (gradient(it, inputs, wrt="x", interpret=True) for it in programs)
    assert (compared.checksum, compared.stats.recoveries) == (alone.checksum, 0)


@pytest.mark.parametrize("is_by_gauge", [False, True])
def test_the_marks_of_gaps_under_a_mask_excuse_nothing(forward, is_by_gauge):
    def model(comm, inputs):
        t, gap = heated(comm, inputs, swaps_ends=True), inputs["gap"][share(comm)]
        errors = (1 - gap) * (t - 1e20 * gap) ** 2
        for term in errors if is_by_gauge else [errors + 0.01 * t]:
            eb.add_misfit(term)

    assert_refused(forward, model, inputs=INPUTS | {"gap": 1.0 * (np.arange(24) % 10 == 0)})


@pytest.mark.parametrize("way", ["state", "message"])
def test_nor_do_they_if_the_mask_has_been_handed_on(forward, way):
    def model(comm, inputs):
        t, gap = heated(comm, inputs, swaps_ends=True), inputs["gap"][share(comm)]
        if way == "state":
            gap = eb.time_loop(lambda gap, n: gap**2, gap, 2)
        else:
            gap = comm.sendrecv(gap, comm.rank, comm.rank)
        eb.add_misfit((1 - gap) * (t - 1e20 * gap) ** 2 + 0.01 * t)

    assert_refused(forward, model, inputs=INPUTS | {"gap": 1.0 * (np.arange(24) % 10 == 0)})


@pytest.mark.parametrize("term", [abs, np.square])
def test_nor_do_fill_values_that_cancel_beside_another_term(forward, term):
    def model(comm, inputs):
        t, gap = heated(comm, inputs, swaps_ends=True), inputs["gap"][share(comm)]
        error = np.where(gap > 0, 1e20, t - comm.allreduce(t.sum()) / 24) - 1e20 * gap
        eb.add_misfit(term(error) + 0.01 * t)

    assert_refused(forward, model, inputs=INPUTS | {"gap": 1.0 * (np.arange(24) % 10 == 0)})


OF_A_MEAN = {
    "input": lambda comm, gap, error: (1 - gap) * error**2,
    "branch": lambda comm, gap, error: (1 - eb.when(gap > 0, lambda: 1.0, lambda: 0.0)) * error**2,
    "state": lambda comm, gap, error: (1 - eb.time_loop(lambda x, n: x * x, gap, 2)) * error**2,
    "sum": lambda comm, gap, error: (1 - comm.allreduce(gap * (comm.rank == 0))) * error**2,
    "constant": lambda comm, gap, error: (1e20 * (1 - comm.sum(gap * (comm.rank == 0)))) ** 2,
    "quotient": lambda comm, gap, error: (1 - comm.sum(gap * (comm.rank == 0))) / (1 / error**2),
    "cosine": lambda comm, gap, error: 1 - np.cos(error),
}


@pytest.mark.parametrize("term", OF_A_MEAN)
def test_nor_does_a_gap_in_the_readings_of_a_mean(forward, term):
    def model(comm, inputs):
        t, gap = heated(comm, inputs, swaps_ends=True), inputs["gap"][...]
        eb.add_misfit(t**2)
        eb.add_misfit(OF_A_MEAN[term](comm, gap, comm.sum(t) / 24 - 1e20 * gap))

    assert_refused(forward, model, inputs=INPUTS | {"gap": 1.0})


DRIFTS = {
    "square": lambda now, worst, total: (now - 1) ** 2,
    "power": lambda now, worst, total: abs(now - 1) ** 1.7,
    "norm": lambda now, worst, total: np.linalg.norm(np.stack([now - 1, 2 * (now - 1)])),
    "logarithm": lambda now, worst, total: np.log(now),
    "branch": lambda now, worst, total: eb.when(now > 0, lambda: now - 1, lambda: 0 * now),
    "worst": lambda now, worst, total: worst,
    "total": lambda now, worst, total: total,
}


@pytest.mark.parametrize("drift", DRIFTS)
def test_a_function_of_a_drift_that_is_only_rounding_passes_and_hides_no_leak(gradient, drift):
    def model(comm, inputs, leak=0.0):
        def step(state, n):
            x, worst, total = state
            now = comm.allreduce(x.sum()) + leak * (comm.size > 1)
            eb.record("drift", DRIFTS[drift](now, worst, total))
            return x, np.maximum(worst, abs(now - 1)), total + (now - 1)

        eb.add_misfit(eb.time_loop(step, (inputs["x"][share(comm)], 0.0, 0.0), 3)[0] ** 2)

    # One rank loses every small number, and four ranks keep most.
    inputs = {"x": np.array([1.0] + 23 * [2.0**-53])}
    one, four = (gradient(model, inputs, wrt="x", ranks=n, interpret=True) for n in (1, 4))
    assert one.outputs["drift"][-1] == 0 != four.outputs["drift"][-1]
    with pytest.raises(eb.RunError, match="`drift` changes with the rank count"):
        gradient(lambda *given: model(*given, 1e-10), inputs, wrt="x", ranks=4, interpret=True)


def test_a_number_in_the_state_that_makes_rounding_grow_gains_no_allowance(forward):
    def model(comm, inputs):
        drift = comm.allreduce(inputs["x"][share(comm)].sum()) - 1
        eb.record("out", eb.time_loop(lambda s, n: s + 3 * s, drift, 30))

    with pytest.raises(eb.RunError, match="`out` changes with the rank count"):
        forward(model, {"x": np.array([1.0] + 23 * [2.0**-53])}, ranks=4, interpret=True)


@pytest.mark.xfail(strict=True, raises=eb.RunError, reason="its terms cancel within each rank")
def test_the_gradient_for_a_field_that_has_no_effect_passes(gradient):
    def model(comm, inputs):
        eb.add_misfit(inputs["k"][share(comm, 240)] * anomaly(comm, inputs["x"][share(comm, 240)]))
        eb.add_misfit(1.0)

    gradient(model, {"x": np.full(240, 35.1), "k": np.ones(240)}, wrt="k", ranks=4, interpret=True)


@pytest.mark.xfail(strict=True, raises=eb.RunError, reason="a misfit's zero has no allowance")
def test_a_misfit_may_be_only_the_square_of_rounding(forward):
    def model(comm, inputs):
        total = comm.allreduce(inputs["x"][share(comm)].sum())
        eb.add_misfit((total - inputs["x"][...].sum()) ** 2)

    forward(model, {"x": np.array([1.0] + 23 * [2.0**-53])}, ranks=4, interpret=True)
