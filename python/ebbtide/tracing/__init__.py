"""What a model is written with. Each call here becomes a call of the Rust modelling library."""

import os

import numpy as np

# An instruction, or an error, names the innermost line outside these: the scientist's own.
LIBRARY_PATHS = [
    os.path.dirname(__file__) + os.sep,
    os.path.dirname(np.__file__) + os.sep,
    os.path.join(os.path.dirname(os.path.dirname(__file__)), "program.py"),
]
