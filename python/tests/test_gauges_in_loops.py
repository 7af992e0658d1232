"""Gauges that are collected several times within a step."""

import numpy as np
import pytest

import ebbtide as eb

SIZE, STEPS, TURNS = 24, 2, 4
LINE = np.linspace(1, SIZE - 2, 8).astype(int)
PLACES = np.r_[LINE, LINE], np.r_[LINE, LINE[::-1]]
LOOPS = {
    "for_loop": lambda body, x: eb.for_loop(body, x, TURNS),
    "while_loop": lambda body, x: eb.while_loop(
        lambda s: s[1] < TURNS, lambda s: (body(*s), s[1] + 1), (x, 0), most=TURNS
    )[0],
    "branch": lambda body, x: eb.for_loop(
        lambda x, turn: eb.when(turn >= 0, lambda: body(x, turn), lambda: x), x, TURNS
    ),
}


@pytest.mark.parametrize("ranks", [1, 4, 9])
@pytest.mark.parametrize("loop", LOOPS)
def test_each_turn_gets_its_own_samples(gradient, loop, ranks):
    def model(comm, inputs):
        grid = eb.Grid(comm, (SIZE, SIZE))
        rate, gauges = grid.read(inputs["rate"]), grid.gauges(*PLACES)

        def step(field, n):
            def turn(field, k):
                series = gauges.collect(gauges.sample(rate * field))
                if series is not None:
                    eb.add_misfit((series - inputs["seen"][n, k]) ** 2)
                return rate * field

            return LOOPS[loop](turn, field)

        eb.time_loop(step, rate, STEPS)

    rng = np.random.default_rng(0)
    rate, seen = 0.5 + rng.random((SIZE, SIZE)), rng.random((STEPS, TURNS, 16))
    powers = 2 + np.arange(STEPS * TURNS).reshape(STEPS, TURNS, 1)
    off, slope = rate[PLACES] ** powers - seen, np.zeros_like(rate)
    slope[PLACES] = (2 * off * powers * rate[PLACES] ** (powers - 1)).sum((0, 1))
    found = gradient(model, {"rate": rate, "seen": seen}, wrt="rate", ranks=ranks, interpret=True)
    assert found.misfit == pytest.approx((off**2).sum(), rel=1e-13)
    np.testing.assert_allclose(found.gradient["rate"].values, slope, rtol=1e-11)
