"""Trial steps from a point, which tell what the optimiser's own account of the cost cannot."""

import numpy as np

from ebbtide.calibration.algebra import blend, dots, solve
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
# A valley is sought with at most so many probes, until they explain all but this part of the
# gradient. It matters if it leads further than this part of an input's size.
VALLEY_PROBES, UNEXPLAINED, FAR = 12, 1e-8, 0.01


def is_lower(point: Point, other: Point) -> bool:
    return point.cost < other.cost - ROUNDING * abs(other.cost)


class Probes:
    def __init__(self, terrain: Terrain, tolerance: float) -> None:
        self._terrain, self._controls = terrain, terrain.controls
        #: A probe's length, as a part of an input's size.
        self.part = min(max(100 * tolerance, 1e-4), 0.1)

    def is_least(self, point: Point) -> bool:
        """Whether the cost turns upwards within a short step, whatever the first gradient and the
        scales were."""
        if not point.steepness:
            return True
        short, downhill = self._short_steps(point), -point.unblocked / point.steepness
        controls = self._controls
        moves = zip(controls.each, controls.split(downhill), short, strict=True)
        length = min(far / abs(c.change(z)).max() for c, z, far in moves if z.any())
        first = self.visit(point, length * downhill)
        if first is None:
            return False
        fall, climb = -slope(point, point, first), slope(first, point, first)
        if not climb > CLIMB * fall:
            return False
        # The stiffest variables decide that direction. Others may still be far from their least,
        # and their gradients then hardly change when every variable takes a short step.
        steps = [
            np.broadcast_to(x / c.gain, c.start.shape)
            for c, x in zip(controls.each, short, strict=True)
        ]
        step = np.sign(downhill) * np.concatenate(steps)
        if step.size == 1 or (beyond := self.visit(point, step)) is None:
            return True
        lags = abs(beyond.gradient - point.gradient) < abs(point.unblocked) / 2
        if self.step_out(point, step * lags, 1.0) is not None:
            return False
        return not self._is_in_a_valley(point, abs(step), first)

    def _is_in_a_valley(self, point: Point, short: Vector, first: Point) -> bool:
        """Every probe that is not along a narrow valley climbs its side. Together they give the
        curvature in the space that they span, and so Newton's step in it, as Lanczos's method
        does. Variables are in units of their `short` step."""
        is_free = (point.unblocked != 0) | (point.gradient == 0)
        gradient = residual = short * point.unblocked / point.steepness
        ways, changes = np.empty((0, short.size)), np.empty((0, short.size))
        for _ in range(min(VALLEY_PROBES, int(is_free.sum()))):
            way = -residual
            for _ in range(2) if len(ways) else ():
                way = way - blend(solve(_products(ways, ways), dots(ways, way)), ways)
            if not abs(way).max() > UNEXPLAINED * abs(gradient).max():
                break
            beyond = self.visit(point, short * way / abs(way).max()) if len(ways) else first
            if beyond is None:
                break
            moved = np.divide(beyond.z - point.z, short, out=np.zeros_like(short), where=short > 0)
            change = short * is_free * (beyond.gradient - point.gradient) / point.steepness
            if not np.isfinite(change).all():
                break
            ways, changes = np.vstack([ways, moved]), np.vstack([changes, change])
            weights = solve(_products(ways, changes), -dots(ways, gradient))
            newton, residual = blend(weights, ways), gradient + blend(weights, changes)
            far = max(FAR / self.part, 1.0)
            if abs(newton).max() > far:
                there = self.visit(point, short * newton * far / abs(newton).max())
                if there is not None and is_lower(there, point):
                    return True
        return False

    def step_down(self, point: Point) -> float | None:
        """The length of a step downhill that lowers the cost, if there is one. The scale may be
        wrong by many powers of ten, as the default is for an input that starts from zero."""
        downhill, length = -point.unblocked / point.steepness, self._terrain.stride(point)
        if found := self.step_out(point, downhill, length):
            return found
        for _ in range(TRIES):
            length /= FACTOR
            if length * point.steepness <= ROUNDING * abs(point.cost):
                break
            beyond = self.visit(point, length * downhill)
            if beyond is not None and is_lower(beyond, point):
                return length
        return None

    def step_out(self, point: Point, way: Vector, length: float) -> float | None:
        """Of ever longer steps, the length of that which ends lowest, if any lowers the cost."""
        found, last = None, point
        for _ in range(TRIES):
            beyond = self.visit(point, length * way)
            if beyond is None or is_lower(last, beyond) or np.array_equal(beyond.z, last.z):
                break
            found, last = length, beyond
            if slope(beyond, point, beyond) >= 0:
                break
            length *= FACTOR
        return found if is_lower(last, point) else None

    def _short_steps(self, point: Point) -> list[float]:
        """For each input, in units of its scale. One that has come to zero is as large as a
        millionth of its start."""
        controls = self._controls
        return [
            self.part * float((np.maximum(abs(values), 1e-6 * abs(c.start)) / c.scale).max())
            for c, values in zip(controls.each, controls.split(point.values), strict=True)
        ]

    def visit(self, point: Point, step: Vector) -> Point | None:
        """Nothing, if the step is lost in rounding or the model fails."""
        z = np.clip(point.z + step, self._controls.lower, self._controls.upper)
        try:
            return None if np.array_equal(z, point.z) else self._terrain.visit(z)
        except RunError:
            return None


def slope(at: Point, start: Point, end: Point) -> float:
    return float(np.sum(at.gradient * (end.z - start.z)))


def _products(rows: Vector, others: Vector) -> Vector:
    return np.array([dots(others, row) for row in rows])
