"""A calibration compares each of its iterates, however it ends."""

import numpy as np
import pytest
from divided import INPUTS, along_a_rod, share

import ebbtide as eb

COMPARED = "compared with a run on 1 rank"


@pytest.fixture
def calibrate(cluster, tmp_path):
    defaults = {"cluster": cluster, "logbook": tmp_path, "progress": False, "interpret": True}
    defaults |= {"wrt": "k", "ranks": 4}
    return lambda model, inputs=INPUTS, **more: eb.calibrate(model, inputs, **defaults | more)


def turning(swaps_ends, tolerance=None):
    """Its halos matter only once `k` is below zero, as it is from the first iteration on."""

    def model(comm, inputs):
        x, k = inputs["x"][share(comm)], inputs["k"][()]
        if tolerance:
            eb.rank_tolerance(tolerance)
        eb.add_misfit(np.cosh(k + 1))
        eb.add_misfit(np.where(k < 0, 0.01 * along_a_rod(comm, x, k, swaps_ends) ** 2, 0.0))

    return model


def stop_below_zero(best):
    if best.fields["k"] < 0:
        raise StopIteration


ENDS = {"by_itself": {}, "iterations": {"iterations": 2}, "callback": {"callback": stop_below_zero}}


@pytest.mark.parametrize("end", ENDS)
def test_a_late_mistake_fails_at_the_end(calibrate, end):
    with pytest.raises(eb.RunError, match="changes with the rank count"):
        calibrate(turning(True), scale=0.3, **ENDS[end])
    best = calibrate(turning(False), scale=0.3, **ENDS[end])
    assert best.fields["k"] < 0 and best.provenance["rank_check"] == COMPARED


def test_a_mistake_at_the_start_fails_before_any_iteration(calibrate):
    seen = []
    with pytest.raises(eb.RunError, match="changes with the rank count"):
        calibrate(turning(True), INPUTS | {"k": -0.1}, callback=seen.append)
    assert not seen


def test_each_iterate_is_compared_and_that_changes_no_bit(calibrate):
    seen = []
    best = calibrate(turning(False), callback=seen.append)
    assert len(seen) > 2 and {each.provenance["rank_check"] for each in seen} == {COMPARED}
    alone = calibrate(eb.trace(turning(False), INPUTS, ranks=4, compare=False))
    assert best.checksum == alone.checksum
    assert best.stats.gradients == alone.stats.gradients + len(seen) - 1
    assert calibrate(turning(False)).stats.computed == 0
    assert calibrate(turning(False), iterations=0).stats.gradients == 1


def test_a_mistake_between_the_start_and_the_end_fails(calibrate):
    def model(comm, inputs):
        k = inputs["k"][()]
        lost = np.where((abs(k + 1) > 0.05) & (k < 0.1), 0.01 * (comm.size > 1), 0.0)
        eb.add_misfit(np.cosh(k + 1) + lost * (k - eb.stop_gradient(k)))

    with pytest.raises(eb.RunError, match="gradient for `k` changes with the rank count"):
        calibrate(model, scale=0.3)


def test_a_tolerance_that_is_stated_after_a_failure_repeats_only_the_comparisons(calibrate):
    with pytest.raises(eb.RunError, match="rank_tolerance"):
        calibrate(turning(True))
    assert calibrate(turning(True, tolerance=2), iterations=1).stats.computed == 2
    with pytest.raises(eb.RunError, match="the tolerance is 1e-6"):
        calibrate(turning(True, tolerance=1e-6))


@pytest.mark.parametrize("noise", [0, 0.1])
@pytest.mark.parametrize("tolerance", [1e-3, 1e-6, 1e-12])
def test_a_gradient_that_has_vanished_agrees(calibrate, forward, tolerance, noise):
    def model(comm, inputs):
        x, k = inputs["x"][share(comm, 240)], inputs["k"][()]
        mean = comm.sum(x) / 240
        p = eb.conjugate_gradient(
            comm, lambda p: along_a_rod(comm, p, -50 * np.exp(k)), x - mean, tolerance=tolerance
        )
        smooth = along_a_rod(comm, p, 0.3)
        eb.record("smooth", smooth, shape=240, at=share(comm, 240))
        eb.add_misfit((smooth - inputs["observed"][share(comm, 240)]) ** 2)

    x, error = np.random.default_rng(0).standard_normal((2, 240))
    truth = (
        forward(model, {"x": x, "k": 0.5, "observed": x}, interpret=True).outputs["smooth"].values
    )
    best = calibrate(model, {"x": x, "k": 0.1, "observed": truth + noise * truth.std() * error})
    assert best.fields["k"] == pytest.approx(0.5, abs=0.05)


def warm_rod(mistake=0.0):
    """Its mean is rounded otherwise on each rank count. The mistake begins after the start."""

    def model(comm, inputs):
        own, k = share(comm, 240), inputs["k"][()]
        leak = 0.01 + np.where(k > 0.1, mistake * (comm.size > 1), 0.0)

        def step(t, n):
            return t + k * np.sin(t) + leak * (comm.allreduce(t.sum()) / 240 - t)

        t = eb.time_loop(step, inputs["t"][own], 20)
        eb.add_misfit(((t - inputs["observed"][own]) / inputs["sigma"]) ** 2)

    return model


def twin(sigma, noise):
    start, error = np.random.default_rng(0).random((2, 240))
    t = start = 280 + start
    for _ in range(20):
        t = t + 0.2 * np.sin(t) + 0.01 * (t.mean() - t)
    return {"k": 0.1, "t": start, "observed": t + noise * sigma * (error - 0.5), "sigma": sigma}


@pytest.mark.parametrize(("sigma", "noise"), [(1e-3, 1), (1e-4, 1), (1e-5, 1), (1e-5, 0)])
def test_a_twin_experiment_is_held_to_the_rounding_beside_its_end(calibrate, sigma, noise):
    best = calibrate(warm_rod(), twin(sigma, noise), ranks=7)
    assert best.converged and best.fields["k"] == pytest.approx(0.2, abs=1e-3)
    assert best.provenance["rank_check"].startswith(COMPARED)
    assert calibrate(warm_rod(), twin(sigma, noise), ranks=7).stats.computed == 0
    with pytest.raises(eb.RunError, match="changes with the rank count"):
        calibrate(warm_rod(mistake=1e-8), twin(sigma, noise), ranks=7)


@pytest.mark.parametrize("sigma", [3e-2, 3e-3, 1e-4])
def test_a_calibration_may_start_from_an_earlier_fit(calibrate, sigma):
    inputs = twin(sigma, 1)
    first = calibrate(warm_rod(), inputs, ranks=7, tolerance=1e-8)
    again = calibrate(warm_rod(), inputs | first.fields, ranks=7)
    assert again.misfit == pytest.approx(first.misfit)


def steep(wall, mistake, within=0.5):
    """On several ranks it loses a part of its slope near the least, and none of its misfit."""

    def model(comm, inputs):
        k = inputs["k"][()]
        lost = np.where(abs(k - 1) < within, mistake * (comm.size > 1), 0.0)
        eb.add_misfit(wall(k - 1) + (k - 1) ** 2 + 1 + lost * (k - eb.stop_gradient(k)))

    return model


@pytest.mark.parametrize("within", [0.5, 1e-3])
@pytest.mark.parametrize(("wall", "start"), [(np.cosh, 31.0), (lambda x: x**4, 1e5)])
def test_a_steep_start_hides_no_late_mistake(calibrate, wall, start, within):
    with pytest.raises(eb.RunError, match="gradient for `k` changes with the rank count"):
        calibrate(steep(wall, 1e-4, within), {"k": start}, iterations=100)
    best = calibrate(steep(wall, 0.0), {"k": start}, iterations=100)
    assert best.converged and best.fields["k"] == pytest.approx(1, abs=1e-3)


@pytest.mark.parametrize(
    ("compare", "wanted"), [(True, [True, True]), ("first", [True, False]), (False, [False, False])]
)
def test_an_objective_compares_the_calls_that_it_is_told_to(cluster, compare, wanted):
    options = {"cluster": cluster, "progress": False, "interpret": True, "wrt": "k", "ranks": 4}
    with eb.value_and_gradient(turning(True), INPUTS, compare=compare, **options) as objective:
        if compare:
            with pytest.raises(eb.RunError, match="changes with the rank count"):
                objective([-0.1])
        for k, is_compared in zip((0.1, 0.2), wanted, strict=True):
            objective([k])
            assert (objective.last.rank_check == COMPARED) == is_compared
