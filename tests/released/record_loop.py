"""Saves a program whose `while_loop` tests its state, as releases before 0.5.0 wrote those.

Usage: python record_loop.py FOLDER
"""

import sys
from pathlib import Path

import ebbtide as eb


def root(comm, inputs):
    """Heron's method, for the square root of `k`."""
    k = inputs["k"][...]
    x = eb.while_loop(lambda x: abs(x * x - k) > 1e-12, lambda x: (x + k / x) / 2, 1.0, most=20)
    eb.add_residuals(x - 3)


eb.trace(root, {"k": 4.0}, ranks=1).save(Path(sys.argv[1]) / "loop.program")
