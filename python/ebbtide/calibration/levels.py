"""Trial steps for cells with no gradient at all. Those that act through a square or a product have
none at zero, whether the cost is least there or greatest."""

import numpy as np
from numpy.typing import NDArray

from ebbtide.calibration.controls import Controls
from ebbtide.calibration.objective import Vector
from ebbtide.calibration.probes import FACTOR, UNEXPLAINED, Probes, is_lower, slope
from ebbtide.calibration.terrain import Point

Cells = NDArray[np.bool_]

SHORTER_TRIES = 4
# Steps within which no function saturates: from zero in any unit, and as a part of another value.
TINY, TINY_PART = 1e-30, 1e-12
# The edge of a plateau is sought within so many halvings of the way from the start.
HALVINGS = 48
# At most so many probes seek a saddle.
SADDLE_PROBES = 6


class Level:
    """The cells of one point that have no gradient."""

    def __init__(self, probes: Probes, controls: Controls, point: Point) -> None:
        self._probes, self._point, self._is_level = probes, point, point.gradient == 0
        sizes = [c.start.size for c in controls.each]
        inputs = np.repeat(np.arange(len(sizes)), sizes)
        self._inputs = [inputs == each for each in np.unique(inputs[self._is_level])]
        self._sizes = abs(point.values) / np.concatenate([c.unit for c in controls.each])
        #: By sign, the cells that no bound and no failure of the model keeps from that side.
        self._may_go = {
            1: self._is_level & (point.z < controls.upper),
            -1: self._is_level & (point.z > controls.lower),
        }
        # A field that acts through its differences does not feel an even step, and a penalty on
        # its roughness resists an uneven one.
        self._uneven = np.random.default_rng(0).uniform(0.5, 1, inputs.size)
        #: Whether a failure of the model has kept any cell from being tried.
        self.is_in_doubt = False
        self._last: tuple[Vector, Point | None] = np.zeros(inputs.size), None

    def way_off(self) -> Point | None:
        """A lower point, if these cells lead to one."""
        for cells in self._inputs:
            felt = []
            for sign in 1, -1:
                length = self._length_that_runs(cells, sign)
                even = 1.0 * sign * (self._may_go[sign] & cells)
                for step in self._uneven * even, even:
                    short = self._within_a_parabola(step, length)
                    pull = self._pull(step, short)
                    if found := self._follow(step, short, pull):
                        return found
                    if not pull.any():
                        break
                    felt.append((step, short, pull))
                step = self._uneven * even
                for tiny in TINY, TINY_PART * self._sizes[self._is_level & cells].max():
                    if found := self._follow(step, tiny, self._pull(step, tiny)):
                        return found
            if felt and (found := self._with_mixed_signs(*felt[0])):
                return found
        return self._back_from_a_plateau()

    def _back_from_a_plateau(self) -> Point | None:
        """A long step may have crossed the least, and ended where a function has saturated."""
        point, moved = self._point, self._point.z * self._is_level
        flat, steep, halvings = 0, HALVINGS, 1
        while flat < halvings < steep:
            there = self._visit(np.ldexp(moved, -halvings) - moved)
            if there is not None and is_lower(there, point):
                return there
            is_flat = there is not None and not is_lower(point, there)
            flat, steep = (halvings, steep) if is_flat else (flat, halvings)
            halvings = (flat + steep) // 2
        return None

    def _length_that_runs(self, cells: Cells, sign: int) -> float:
        """If the model fails at any length, all these cells are kept from this side."""
        step = sign * self._uneven * (self._may_go[sign] & cells)
        if not step.any():
            return self._probes.part
        for tries in range(SHORTER_TRIES):
            length = self._probes.part / FACTOR**tries
            if self._runs(length * step):
                return length
        self._may_go[sign] &= ~cells
        self.is_in_doubt = True
        return length

    def _visit(self, step: Vector) -> Point | None:
        if not np.array_equal(step, self._last[0]):
            self._last = step, self._probes.visit(self._point, step)
        return self._last[1]

    def _runs(self, step: Vector) -> bool:
        is_lost = np.array_equal(self._point.z + step, self._point.z)
        return is_lost or self._visit(step) is not None

    def _within_a_parabola(self, way: Vector, longest: float) -> float:
        """A short step's length. A cost that climbs otherwise may have dipped on the way."""
        point = self._point
        for tries in range(SHORTER_TRIES):
            length = longest / FACTOR**tries
            beyond = self._visit(length * way) or point
            rise = beyond.cost - point.cost
            if not is_lower(point, beyond) or slope(beyond, point, beyond) < 3 * rise:
                break
        return length

    def _pull(self, step: Vector, length: float) -> Vector:
        beyond = self._visit(length * step) or self._point
        return -beyond.gradient * self._is_level

    def _follow(self, step: Vector, length: float, pull: Vector) -> Point | None:
        """Tries the ways that the `pull` at the end of a step suggests."""
        pull = self._allowed(pull)
        is_onward = np.sign(pull) * step > 0
        ways = [step * is_onward, pull] if is_onward.any() else []
        # In a product, one factor's step shows which way the other should go.
        if (others := pull * (step == 0)).any():
            ways.append(step + others / abs(others).max())
        for way in (way / abs(way).max() for way in ways):
            if found := self._probes.step_out(self._point, way, length):
                return self._visit(found * way)
        return None

    def _allowed(self, way: Vector) -> Vector:
        return way * np.where(way > 0, self._may_go[1], self._may_go[-1])

    def _with_mixed_signs(self, step: Vector, length: float, pull: Vector) -> Point | None:
        """For a product that should be negative. Turning one factor does that, however many it has.
        Among stiffer terms, conjugate gradients come upon a way in which the cost curves down."""
        if np.count_nonzero(pull) < 2:
            return None
        turned = step * (pull != 0)
        turned[np.argmax(abs(pull))] *= -1
        turned = self._allowed(turned)
        if found := self._follow(turned, length, self._pull(turned, length)):
            return found
        is_free = self._may_go[1] & self._may_go[-1]
        way = residual = is_free * pull / abs(pull).max()
        for _ in range(SADDLE_PROBES):
            if not abs(residual).max() > UNEXPLAINED:
                break
            step = way / abs(way).max()
            pull = is_free * self._pull(step, length)
            if not (curvature := -np.sum(pull * step)) > 0:
                return self._follow(step, length, pull)
            last, residual = residual, residual + np.sum(residual * step) * (pull / curvature)
            way = residual + np.sum(residual * residual) / np.sum(last * last) * way
        return None
