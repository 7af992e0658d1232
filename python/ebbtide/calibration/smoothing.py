"""Smoothing that stops at coasts, at a cost that does not grow with its length."""

import math
from collections.abc import Iterable, Sequence
from functools import partial

import numpy as np
from numpy.typing import NDArray

Vector = NDArray[np.float64]

# Each round lets a change turn one more corner, and brings the kernel nearer to a Gaussian.
ROUNDS = 3


class Smoother:
    """Diffuses the values of the `free` cells, by implicit steps along one axis at a time.

    `lengths` is the kernel's standard deviation along each axis, in cells. A result is a weighted
    mean of the values that water joins it to, so it never leaves their range.
    """

    def __init__(self, free: NDArray[np.bool_], lengths: Sequence[float]) -> None:
        lines = [Lines(free, axis, length) for axis, length in enumerate(lengths) if length > 0]
        self._steps = ROUNDS * [each for each in lines if each.are_joined]
        self.is_identity = not self._steps
        #: In open water, how many independent values it takes to make the mean in one cell.
        self.footprint = math.prod(map(_footprint, free.shape, lengths))

    def __call__(self, values: Vector) -> Vector:
        return _through(self._steps, values)

    def transposed(self, values: Vector) -> Vector:
        return _through(reversed(self._steps), values)


class Lines:
    """One symmetric step along an axis: a tridiagonal system over all the free cells."""

    def __init__(self, free: NDArray[np.bool_], axis: int, length: float) -> None:
        from scipy.linalg.lapack import dpttrf, dpttrs  # Too slow to load with the package.

        numbers = np.full(free.shape, -1)
        numbers[free] = np.arange(np.count_nonzero(free))
        # A cell of land after each line parts it from the next.
        walls = np.full_like(numbers.take([0], axis), -1)
        in_line = np.moveaxis(np.concatenate([numbers, walls], axis), axis, -1).ravel()
        places = np.flatnonzero(in_line >= 0)
        coupling = (np.diff(places) == 1) * (length * length / (2 * ROUNDS))
        self.are_joined = bool(coupling.any())
        if self.are_joined:
            self._order = in_line[places]
            diagonal = 1 + np.append(coupling, 0) + np.append(0, coupling)
            self._solve = partial(dpttrs, *dpttrf(diagonal, -coupling)[:2], overwrite_b=True)

    def diffuse(self, values: Vector) -> Vector:
        diffused = np.empty_like(values)
        diffused[self._order] = self._solve(values[self._order])[0]
        return diffused


def _through(steps: Iterable[Lines], values: Vector) -> Vector:
    for step in steps:
        values = step.diffuse(values)
    return values


def _footprint(cells: int, length: float) -> float:
    if length == 0 or cells < 2:
        return 1.0
    impulse = (np.arange(cells) == cells // 2).astype(float)
    kernel = _through(ROUNDS * [Lines(np.ones(cells, bool), 0, length)], impulse)
    return 1 / float(np.sum(kernel * kernel))
