"""Smoothing that stops at coasts, at a cost that does not grow with its length."""

import math
from collections.abc import Callable, Iterable, Sequence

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
    mean of the values that water joins it to, so it never leaves their range.
    """

    def __init__(self, free: NDArray[np.bool_], lengths: Sequence[float]) -> None:
        lines = [Lines(free, axis, length) for axis, length in enumerate(lengths) if length > 0]
        self._steps = [each.step(part) for part in ROUNDS for each in lines if each.are_joined]
        self.is_identity = not self._steps
        #: In open water, how many independent values it takes to make the mean in one cell.
        self.footprint = math.prod(map(_footprint, free.shape, lengths))

    def __call__(self, values: Vector) -> Vector:
        return _through(self._steps, values)

    def transposed(self, values: Vector) -> Vector:
        return _through(reversed(self._steps), values)


class Lines:
    """The free cells in the order of their lines along one axis."""

    def __init__(self, free: NDArray[np.bool_], axis: int, length: float) -> None:
        numbers = np.full(free.shape, -1)
        numbers[free] = np.arange(np.count_nonzero(free))
        # A cell of land after each line parts it from the next.
        walls = np.full_like(numbers.take([0], axis), -1)
        in_line = np.moveaxis(np.concatenate([numbers, walls], axis), axis, -1).ravel()
        places = np.flatnonzero(in_line >= 0)
        self._order = in_line[places]
        self._coupling = (np.diff(places) == 1) * (length * length / 2)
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


def _through(steps: Iterable[Step], values: Vector) -> Vector:
    for step in steps:
        values = step(values)
    return values


def _footprint(cells: int, length: float) -> float:
    if length == 0 or cells < 2:
        return 1.0
    impulse = (np.arange(cells) == cells // 2).astype(float)
    kernel = _through(map(Lines(np.ones(cells, bool), 0, length).step, ROUNDS), impulse)
    return 1 / float(np.sum(kernel * kernel))
