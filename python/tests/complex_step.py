"""Exact gradients of NumPy functions, for tests to hold Ebbtide's against."""

import numpy as np


def slopes(terms, x):
    """The gradient of the sum of `terms(x)`."""
    moves = 1e-30j * np.eye(x.size).reshape(-1, *x.shape)
    return np.reshape([np.sum(terms(x + move)).imag / 1e-30 for move in moves], x.shape)
