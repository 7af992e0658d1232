"""The little linear algebra that probes need. BLAS would give other bits on another processor, and
a calibration that went on there would not find its probes in the logbook."""

import numpy as np

from ebbtide.calibration.objective import Vector


def dots(rows: Vector, vector: Vector) -> Vector:
    return np.asarray(np.sum(rows * vector, axis=1))


def blend(weights: Vector, rows: Vector) -> Vector:
    return np.asarray(np.sum(weights[:, None] * rows, axis=0))


def solve(matrix: Vector, right: Vector) -> Vector:
    """By Gauss and Jordan, with full pivoting. Unknowns that rounding leaves open are zero."""
    size = len(right)
    table, is_open = np.column_stack([matrix, right]), np.ones((size, size), bool)
    least, pivots = size * np.finfo(float).eps * abs(matrix).max(), []
    for _ in range(size):
        row, column = divmod(int(np.argmax(abs(table[:, :-1]) * is_open)), size)
        if not (is_open[row, column] and abs(table[row, column]) > least):
            break
        unit = table[row] / table[row, column]
        table -= table[:, [column]] * unit
        table[row], is_open[row], is_open[:, column] = unit, False, False
        pivots.append((row, column))
    solution = np.zeros(size)
    for row, column in pivots:
        solution[column] = table[row, -1]
    return solution
