"""A refusal stands even if the model, or a library that it calls, catches it."""

import contextlib
import math

import numpy as np
import pytest

import ebbtide as eb


@pytest.mark.parametrize(
    "line",
    [
        lambda x, n: [2.0, 3.0][n],
        lambda x, n: {0: 2.0}[n],
        lambda x, n: math.log(x),
        lambda x, n: max(x, 1.0),
        lambda x, n: np.fft.fft(x),
        lambda x, n: eb.time_loop(lambda x, n: x, x, 2),
    ],
)
def test_a_fallback_does_not_hide_it(line):
    def step(x, n):
        with contextlib.suppress(BaseException):
            x = x + line(x, n)
        return x

    def model(comm, inputs):
        eb.add_misfit(eb.time_loop(step, inputs["x"][...], 2))

    with pytest.raises(eb.TraceError, match=r"^test_caught_refusals\.py:\d+: .*caught this error"):
        eb.trace(model, {"x": 1.0})


def test_a_model_may_catch_it_by_name(forward):
    def model(comm, inputs):
        try:
            eb.add_misfit(math.sqrt(inputs["x"][...]))
        except eb.TraceError:
            eb.add_misfit(np.sqrt(inputs["x"][...]))

    assert forward(model, {"x": 9.0}, interpret=True).misfit == 3


def test_what_plain_python_would_raise_too_may_be_caught(forward):
    def model(comm, inputs):
        with contextlib.suppress(Exception):
            eb.add_misfit(inputs["absent"])
        eb.add_misfit(np.array([1.0, 10.0, 100.0])[inputs["picks"]])

    assert forward(model, {"picks": np.array([0, 2])}, interpret=True).misfit == 101
