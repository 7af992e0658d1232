"""Trial steps from a point, which tell what the optimiser's own account of the cost cannot."""

import numpy as np

from ebbtide.calibration.objective import Vector
from ebbtide.calibration.terrain import Point, Terrain
from ebbtide.errors import RunError

# As a part of the cost: a smaller fall may be rounding.
ROUNDING = 1e-12
# A probe must climb this many times as steeply as it set out downhill. It does so past a smooth
# least that is near, and neither on a slope nor at a kink.
CLIMB = 10
# Steps of unknown length are tried this factor apart, and at most so many of them.
FACTOR, TRIES = 100, 20


def is_lower(point: Point, other: Point) -> bool:
    return point.cost < other.cost - ROUNDING * abs(other.cost)


class Probes:
    def __init__(self, terrain: Terrain, tolerance: float) -> None:
        self._terrain, self._controls = terrain, terrain.controls
        #: A probe's length, as a part of an input's size.
        self._part = min(max(100 * tolerance, 1e-4), 0.1)

    def is_least(self, point: Point) -> bool:
        """Whether the cost turns upwards within a short step, whatever the first gradient and the
        scales were."""
        if not point.steepness:
            return True
        short, downhill = self._short_steps(point), -point.unblocked / point.steepness
        controls = self._controls
        moves = zip(controls.each, controls.split(downhill), short, strict=True)
        length = min(far / abs(c.change(z)).max() for c, z, far in moves if z.any())
        beyond = self._visit(point, length * downhill)
        if beyond is None:
            return False
        fall, climb = -_slope(point, point, beyond), _slope(beyond, point, beyond)
        if not climb > CLIMB * fall:
            return False
        # The stiffest variables decide that direction. Others may still be far from their least,
        # and their gradients then hardly change when every variable takes a short step.
        steps = [
            np.broadcast_to(x / c.gain, c.start.shape)
            for c, x in zip(controls.each, short, strict=True)
        ]
        step = np.sign(downhill) * np.concatenate(steps)
        if step.size == 1 or (beyond := self._visit(point, step)) is None:
            return True
        lags = abs(beyond.gradient - point.gradient) < abs(point.unblocked) / 2
        return self._step_out(point, step * lags, 1.0) is None

    def step_down(self, point: Point) -> float | None:
        """The length of a step downhill that lowers the cost, if there is one. The scale may be
        wrong by many powers of ten, as the default is for an input that starts from zero."""
        downhill, length = -point.unblocked / point.steepness, self._terrain.stride(point)
        if found := self._step_out(point, downhill, length):
            return found
        for _ in range(TRIES):
            length /= FACTOR
            if length * point.steepness <= ROUNDING * abs(point.cost):
                break
            beyond = self._visit(point, length * downhill)
            if beyond is not None and is_lower(beyond, point):
                return length
        return None

    def _step_out(self, point: Point, way: Vector, length: float) -> float | None:
        """Of ever longer steps, the length of that which ends lowest, if any lowers the cost."""
        found, last = None, point
        for _ in range(TRIES):
            beyond = self._visit(point, length * way)
            if beyond is None or is_lower(last, beyond) or np.array_equal(beyond.z, last.z):
                break
            found, last = length, beyond
            if _slope(beyond, point, beyond) >= 0:
                break
            length *= FACTOR
        return found if is_lower(last, point) else None

    def _short_steps(self, point: Point) -> list[float]:
        """For each input, in units of its scale. One that has come to zero is as large as a
        millionth of its start."""
        controls = self._controls
        return [
            self._part * float((np.maximum(abs(values), 1e-6 * abs(c.start)) / c.scale).max())
            for c, values in zip(controls.each, controls.split(point.values), strict=True)
        ]

    def _visit(self, point: Point, step: Vector) -> Point | None:
        """Nothing, if the step is lost in rounding or the model fails."""
        z = np.clip(point.z + step, self._controls.lower, self._controls.upper)
        try:
            return None if np.array_equal(z, point.z) else self._terrain.visit(z)
        except RunError:
            return None


def _slope(at: Point, start: Point, end: Point) -> float:
    return float(np.sum(at.gradient * (end.z - start.z)))
