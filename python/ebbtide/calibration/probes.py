"""Trial steps from a point, which tell what the optimiser's own account of the cost cannot."""

from itertools import product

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
FACTOR, TRIES, SHORTER_TRIES = 100, 20, 4
# A valley is sought with at most so many probes, until they explain all but this part of the
# gradient. It matters if it leads further than this part of an input's size.
VALLEY_PROBES, UNEXPLAINED, FAR = 12, 1e-8, 0.01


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
        first = self._visit(point, length * downhill)
        if first is None:
            return False
        fall, climb = -_slope(point, point, first), _slope(first, point, first)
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
        if self._step_out(point, step * lags, 1.0) is not None:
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
            beyond = self._visit(point, short * way / abs(way).max()) if len(ways) else first
            if beyond is None:
                break
            moved = np.divide(beyond.z - point.z, short, out=np.zeros_like(short), where=short > 0)
            change = short * is_free * (beyond.gradient - point.gradient) / point.steepness
            if not np.isfinite(change).all():
                break
            ways, changes = np.vstack([ways, moved]), np.vstack([changes, change])
            weights = solve(_products(ways, changes), -dots(ways, gradient))
            newton, residual = blend(weights, ways), gradient + blend(weights, changes)
            far = max(FAR / self._part, 1.0)
            if abs(newton).max() > far:
                there = self._visit(point, short * newton * far / abs(newton).max())
                if there is not None and is_lower(there, point):
                    return True
        return False

    def off_the_level(self, point: Point) -> Point | None:
        """A lower point, if variables with no gradient at all lead to one. Those that act through
        a square or a product have none at zero, whether the cost is least there or greatest."""
        is_level = point.gradient == 0
        sizes = [c.start.size for c in self._controls.each]
        inputs = np.repeat(np.arange(len(sizes)), sizes)
        # A field that acts through its differences does not feel an even step, and a penalty on
        # its roughness resists an uneven one.
        uneven = np.random.default_rng(0).uniform(0.5, 1, is_level.size)
        for input, sign in product(np.unique(inputs[is_level]), (1.0, -1.0)):
            even = sign * (is_level & (inputs == input))
            for step in uneven * even, even:
                length, beyond = self._within_a_parabola(point, step)
                pull = -beyond.gradient * is_level
                if not pull.any():
                    break
                for way in _ways_down(step, pull):
                    if found := self._step_out(point, way, length):
                        return self._visit(point, found * way)
        return None

    def _within_a_parabola(self, point: Point, way: Vector) -> tuple[float, Point]:
        """A short step and its end. A cost that climbs otherwise may have dipped on the way."""
        for tries in range(SHORTER_TRIES):
            length = self._part / FACTOR**tries
            beyond = self._visit(point, length * way) or point
            rise = beyond.cost - point.cost
            if not is_lower(point, beyond) or _slope(beyond, point, beyond) < 3 * rise:
                break
        return length, beyond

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


def _products(rows: Vector, others: Vector) -> Vector:
    return np.array([dots(others, row) for row in rows])


def _ways_down(step: Vector, pull: Vector) -> list[Vector]:
    """The ways that the `pull` at the end of a step suggests."""
    ways = [step * (pull * step > 0), pull] if (pull * step > 0).any() else []
    # In a product, one factor's step shows which way the other should go.
    if (others := pull * (step == 0)).any():
        ways.append(step + others / abs(others).max())
    return [way / abs(way).max() for way in ways]
