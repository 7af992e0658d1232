"""Smoothing that stops at coasts, at a cost that does not grow with its length."""

import math
from collections.abc import Callable, Iterable, Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

Vector = NDArray[np.float64]
Step = Callable[[Vector], Vector]

# Each round's part of the kernel's variance. A step along one axis leaves streaks beside an island,
# so the rounds grow shorter, and each wipes out those of the round before.
ROUNDS = (0.5, 0.35, 0.12, 0.03)


class Smoother:
    """Diffuses the values of the `free` cells, by implicit steps along one axis at a time.

    `lengths` is the kernel's standard deviation along each axis, in cells. A result is a weighted
    mean of the values that water joins it to, so it never leaves their range. Free cells
    that are not `wet` are joined only to each other.
    """

    def __init__(self, free: NDArray[np.bool_], lengths: Sequence[float], wet: Any = True) -> None:
        lines = [Lines(free, axis, far, wet) for axis, far in enumerate(lengths) if far > 0]
        lines = [each for each in lines if each.are_joined]
        self._steps = [each.step(part) for part in ROUNDS for each in lines]
        self.is_identity = not self._steps
        #: For each cell, about how many values its mean is of: fewer where land is near.
        self.footprint: Vector | float = math.prod(each.footprint() for each in lines)

    def __call__(self, values: Vector) -> Vector:
        return _through(self._steps, values)

    def transposed(self, values: Vector) -> Vector:
        return _through(reversed(self._steps), values)


class Lines:
    """The free cells in the order of their lines along one axis."""

    def __init__(self, free: NDArray[np.bool_], axis: int, length: float, wet: Any = True) -> None:
        numbers = np.full(free.shape, -1)
        numbers[free] = np.arange(np.count_nonzero(free))
        # A cell of land after each line parts it from the next.
        walls = np.full_like(numbers.take([0], axis), -1)
        in_line = np.moveaxis(np.concatenate([numbers, walls], axis), axis, -1).ravel()
        places = np.flatnonzero(in_line >= 0)
        self._order, self._length, self._longest = in_line[places], length, free.shape[axis]
        is_wet = np.broadcast_to(wet, free.shape)[free][self._order]
        are_joined = (np.diff(places) == 1) & (is_wet[1:] == is_wet[:-1])
        self._coupling = are_joined * (length * length / 2)
        self.are_joined = bool(self._coupling.any())

    def step(self, part: float) -> Step:
        """One symmetric tridiagonal solve over all the lines."""
        from scipy.linalg.lapack import dpttrf, dpttrs  # Too slow to load with the package.

        order, coupling = self._order, part * self._coupling
        factors = dpttrf(1 + np.append(coupling, 0) + np.append(0, coupling), -coupling)[:2]

        def diffuse(values: Vector) -> Vector:
            diffused = np.empty_like(values)
            diffused[order] = dpttrs(*factors, values[order], overwrite_b=True)[0]
            return diffused

        return diffuse

    def footprint(self) -> Vector:
        """Half of open water's on either side, or the water up to the coast if that is less."""
        starts = np.flatnonzero(np.append(True, self._coupling == 0))
        sizes = np.diff(starts, append=len(self._order))
        behind = np.arange(len(self._order)) + 0.5 - np.repeat(starts, sizes)
        ahead = np.repeat(sizes, sizes) - behind
        half = _open_footprint(self._length, self._longest) / 2
        cells = np.empty_like(behind)
        cells[self._order] = np.minimum(behind, half) + np.minimum(ahead, half)
        return cells


def _through(steps: Iterable[Step], values: Vector) -> Vector:
    for step in steps:
        values = step(values)
    return values


def _open_footprint(length: float, reach: int) -> float:
    impulse = (np.arange(-reach, reach + 1) == 0).astype(float)
    kernel = _through(map(Lines(np.ones(impulse.size, bool), 0, length).step, ROUNDS), impulse)
    return 1 / float(np.sum(kernel * kernel))
