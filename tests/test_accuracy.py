"""P1: the gradient is right at every rank count."""

import numpy as np
import pytest
from cases import CASES, coastal, expected
from harness import GRADIENTS, relative_error


@pytest.mark.parametrize("case", CASES)
def test_every_rank_count_matches_the_oracle_and_one_rank(desk, case):
    inputs, right = desk.save(CASES[case]() | {"final_fields": 1}), expected(case)
    runs = {ranks: desk.gradient(inputs, ranks=ranks).arrays for ranks in (1, 2, 7, 16, 64)}
    assert runs[1].keys() >= {"eta", "u", "v", "salt"}
    for ranks, run in runs.items():
        for name in ("misfit", "volume", *GRADIENTS):
            assert relative_error(run[name], right[name]) < 1e-10, (ranks, name)
        for name in GRADIENTS:
            assert relative_error(run[name], runs[1][name]) < 1e-11, (ranks, name)
        for name in run.keys() - GRADIENTS:
            assert run[name].tobytes() == runs[1][name].tobytes(), (ranks, name)


def test_a_plain_run_has_the_bits_of_a_gradients_first_pass(desk):
    inputs = desk.save(coastal())
    plain, full = desk.forward(inputs, ranks=7), desk.gradient(inputs, ranks=7)
    assert plain.bits() == {name: x for name, x in full.bits().items() if name not in GRADIENTS}
    assert plain.report["recomputed_steps"] == 0


def test_wrt_chooses_the_gradients(desk):
    run = desk.gradient(desk.save(coastal()), ranks=2, wrt="log_mix,depth")
    names = {name for name in run.arrays if name.startswith("gradient_")}
    assert names == {"gradient_depth", "gradient_log_mix"}
    for name in names:
        assert relative_error(run.arrays[name], expected("unequal tiles")[name]) < 1e-10


def test_missing_values_on_land_change_nothing(desk):
    inputs = coastal()
    clean = desk.gradient(desk.save(inputs), ranks=7)
    for name in ("depth", "log_drag", "log_mix", "surface_salt"):
        inputs[name] = np.where(inputs["mask"] > 0, inputs[name], np.nan)
    holed = desk.gradient(desk.save(inputs), ranks=7)
    for name in ("misfit", *GRADIENTS):
        assert relative_error(holed.arrays[name], clean.arrays[name]) < 1e-12
