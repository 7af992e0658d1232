"""Extremes over the ranks, and the first guess of conjugate gradients."""

import numpy as np
import pytest
from divided import (
    INPUTS,
    assert_no_wrong_gradient,
    assert_one_misfit,
    assert_refused,
    laplacian,
    on_grid,
    share,
)

import ebbtide as eb

EXTREMES = {
    "max": lambda comm, z: comm.allreduce(z.max(), eb.MAX),
    "min": lambda comm, z: comm.allreduce(z.min(), eb.MIN),
    "started": lambda comm, z: comm.iallreduce(z.max(), eb.MAX).wait(),
    "located": lambda comm, z: comm.maxloc(z.max(), comm.rank)[0],
    "started_and_located": lambda comm, z: comm.iminloc(z.min(), comm.rank).wait()[0],
}
LARGE = {"x": np.random.default_rng(0).random(3000)}


@pytest.mark.parametrize("interpret", [True, False])
@pytest.mark.parametrize("extreme", EXTREMES)
def test_an_extreme_of_zeros_is_positive(forward, extreme, interpret):
    def model(comm, inputs):
        eb.record("sign", np.copysign(1, EXTREMES[extreme](comm, inputs["z"][share(comm)])))

    for first, ranks in [(-0.0, 1), (0.0, 1), (-0.0, 4), (0.0, 4)]:
        inputs = {"z": np.where(np.arange(24) < 6, first, -first)}
        assert forward(model, inputs, ranks=ranks, interpret=interpret).outputs["sign"] == 1


def located(pick=np.argmax, is_global=True):
    def model(comm, inputs):
        own = share(comm, len(inputs["x"]))
        x = inputs["x"][own]
        j = pick(x)
        value, index = comm.maxloc(x[j], j + (own.start if is_global else 0))
        eb.add_misfit(value**2 + index)

    return model


def test_the_first_greatest_element_gets_the_derivative(gradient):
    x = np.tile([1.0, 2.0, 2.0, 0.0], 6)
    for ranks in (1, 4, 6):
        result = gradient(located(), {"x": x}, wrt="x", ranks=ranks, interpret=True)
        assert result.misfit == 5
        assert np.array_equal(result.gradient["x"], 4.0 * (np.arange(24) == 1))


@pytest.mark.parametrize("pick", [np.argmin, lambda x: np.argmax(x) - 1, lambda x: np.argmax(-x)])
def test_another_element_is_refused(forward, pick):
    # The greatest element begins a share, so that the one before it is on another rank.
    x = INPUTS["x"] + 2 * (np.arange(24) == 6)
    assert_refused(forward, located(pick), inputs={"x": x})


def test_an_index_within_a_share_is_refused(forward):
    assert np.argmax(LARGE["x"]) >= len(LARGE["x"]) // 4
    assert_refused(forward, located(is_global=False), inputs=LARGE)


def test_an_extreme_of_shares_element_by_element_is_refused(forward):
    def model(comm, inputs):
        eb.add_misfit(comm.allreduce(inputs["x"][share(comm, len(inputs["x"]))], eb.MAX))

    assert_refused(forward, model, inputs=LARGE)


def test_whether_any_rank_has_an_element(forward):
    def model(comm, inputs, op=eb.MAX):
        x = inputs["x"][share(comm)]
        eb.add_misfit(x * comm.allreduce(1.0 * np.any(x > 0.9), op))

    assert_one_misfit(forward, model)
    assert_refused(forward, lambda comm, inputs: model(comm, inputs, eb.MIN))


def periodic(keeps_mean, singular):
    """The solution keeps the mean of the guess, unless the matrix is declared singular."""

    def model(comm, inputs):
        grid, f = on_grid(comm, inputs, periodic=True)
        b = eb.asarray(sum(np.cos(np.pi * i / 6) for i in grid.indices()))
        x = eb.conjugate_gradient(
            comm,
            lambda p: -grid.interior(laplacian(grid.exchange(p))),
            b,
            guess=f + b,
            singular=singular,
        )
        eb.add_misfit((x if keeps_mean else x - grid.sum(x) / 144) ** 2)

    return model


@pytest.mark.parametrize("ranks", [1, 4])
def test_a_misfit_may_not_depend_on_the_guess(gradient, ranks):
    with pytest.raises(eb.Error, match=r"`singular=True`.*guesses\.py:\d+"):
        gradient(periodic(True, False), INPUTS, wrt="f", ranks=ranks, interpret=True)
    for keeps_mean in (False, True):
        result = gradient(periodic(keeps_mean, True), INPUTS, wrt="f", ranks=ranks, interpret=True)
        assert not result.gradient["f"].values.any()


@pytest.mark.parametrize("pick", [np.argmin, lambda x: np.argmax(x) - 1, lambda x: np.argmax(-x)])
def test_another_element_of_any_input_gives_no_wrong_gradient(gradient, pick):
    assert_no_wrong_gradient(gradient, located(pick), INPUTS, "x")
