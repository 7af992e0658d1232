"""Tides in a shallow sea, slowed by the drag of its bed, and scored against gauges."""

from typing import Any

import numpy as np

import ebbtide as eb

GRAVITY = 9.81
PERIOD, AMPLITUDE = 44712.0, 1.0  # of the moon's tide, in seconds and metres
RAMP = 3600.0  # the seconds over which it sets in
GAUGE_ERROR = 0.005  # metres, for readings that have no standard error of their own


def tides(comm: eb.Comm, inputs: eb.Inputs) -> None:
    """`u` sits on a cell's east face, and `v` on its north face."""
    eb.default_wrt("log_drag")
    eb.axes_rise()
    grid = eb.Grid(comm, inputs["mask"].shape, wet=inputs["mask"])
    dx, dy, dt, steps = (*(float(inputs[x]) for x in ("dx", "dy", "dt")), int(inputs["steps"]))
    readings = eb.Readings(grid, inputs, dt=dt, steps=steps)

    wet = grid.read_padded(inputs["mask"]) > 0
    depth, log_drag, sponge, lag = (
        np.where(wet, grid.read_padded(inputs[name]), 1.0)  # Land holds NaN.
        for name in ("depth", "log_drag", "sponge", "lag")
    )
    in_phase, out_of_phase = AMPLITUDE * np.cos(lag), AMPLITUDE * np.sin(lag)

    def face(field: Any, y: int, x: int) -> Any:
        return 0.5 * (field + eb.shift(field, y, x))

    def flow(y: int, x: int, width: float) -> tuple[Any, Any]:
        """For the faces on one side: a step of their velocity, and what that carries."""
        is_open, water = wet & eb.shift(wet, y, x), face(depth, y, x)
        friction = dt * face(np.exp(log_drag), y, x) / water

        def advance(own: Any, other: Any, eta: Any) -> Any:
            cross = face(face(other, y, x), -x, -y)
            pushed = own - GRAVITY * dt / width * (eb.shift(eta, y, x) - eta)
            speed = np.sqrt(own**2 + cross**2 + 1e-4)
            return np.where(is_open, pushed / (1 + friction * speed), 0.0)

        return advance, dt / width * water

    (advance_u, carry_u), (advance_v, carry_v) = flow(0, 1, dx), flow(1, 0, dy)

    def step(state: Any, n: Any) -> Any:
        eta, u, v = state
        u, v = grid.exchange(advance_u(u, v, eta), advance_v(v, u, eta))
        east, north = carry_u * u, carry_v * v
        eta = eta - (east - eb.shift(east, 0, -1) + north - eb.shift(north, -1, 0))

        t = dt * (n + 1)
        angle, rise = 2 * np.pi / PERIOD * t, np.tanh(t / RAMP)
        tide = rise * np.sin(angle) * in_phase - rise * np.cos(angle) * out_of_phase
        eta = grid.exchange(eta + sponge * (tide - eta))

        level = grid.interior(eta)
        readings.gauges.record("level", readings.gauges.sample(level))

        def compare(error: Any) -> None:
            eb.add_residuals(error("eta", level) / error.sigma("eta", GAUGE_ERROR))

        readings.when_due(n, compare)
        return eta, u, v

    at_rest = eb.zeros(grid.padded_shape)
    eb.time_loop(step, (at_rest, at_rest, at_rest), steps)
