"""SciPy's L-BFGS-B, in a process of its own.

A calibration resumes by giving the optimiser its saved gradients again, so the optimiser must ask
for the very same points. Its sums go through BLAS, whose last bits depend on the thread count and
the processor. Both can be fixed only before the library is loaded.
"""

import os
import pickle
import subprocess
import sys
from collections.abc import Iterator
from contextlib import suppress
from typing import IO, Any

import numpy as np
from numpy.typing import NDArray

Vector = NDArray[np.float64]

SAME_BITS = {
    "OMP_NUM_THREADS": "1",
    "OPENBLAS_NUM_THREADS": "1",
    "OPENBLAS_CORETYPE": "Nehalem",
    "MKL_NUM_THREADS": "1",
    "MKL_CBWR": "COMPATIBLE",
}
# The caller judges convergence, until the cost falls only by rounding. Each trial is a gradient.
SETTINGS = {"gtol": 0, "ftol": 1e-12, "maxls": 10, "maxiter": 2**30, "maxfun": 2**30}
MOST_REMEMBERED = 2**25  # numbers


class Optimiser:
    """It starts at once, so that it has loaded by the time that the first gradient is known."""

    def __init__(self) -> None:
        self._process: Any = subprocess.Popen(
            [sys.executable, "-P", __file__],
            env=os.environ | SAME_BITS,
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            process_group=0,  # Ctrl-C is for the caller.
        )
        self._is_searching = False

    def points(self, lower: Vector, upper: Vector) -> Iterator[Vector | None]:
        """From zero on, each point to `tell` of. `None` says that the last one is an iterate."""
        if self._is_searching and pickle.load(self._process.stdout) is not False:
            _send(None, self._process.stdin)  # It was left at an iterate, and has asked again.
        self._is_searching = True
        _send((lower, upper, memory(lower.size)), self._process.stdin)
        while (message := pickle.load(self._process.stdout)) is not False:
            yield message
        self._is_searching = False

    def tell(self, cost: float, gradient: Vector) -> None:
        _send((cost, gradient), self._process.stdin)

    def close(self) -> int:
        """Gives the process's exit status."""
        self._process.kill()
        with suppress(BrokenPipeError):
            self._process.stdin.close()
        self._process.stdout.close()
        return self._process.wait()


def memory(variables: int) -> int:
    """How many steps L-BFGS-B remembers. More of them save gradients, and cost time and memory."""
    return min(max(MOST_REMEMBERED // (2 * variables), 10), 100)


def _send(message: object, to: IO[bytes]) -> None:
    pickle.dump(message, to, protocol=5)
    to.flush()


class _Abandoned(Exception):
    """The caller wants a new search."""


def _serve(questions: IO[bytes], answers: IO[bytes]) -> None:
    from scipy.optimize import Bounds, minimize

    def ask(point: Vector) -> Any:
        _send(point, questions)
        if (answer := pickle.load(answers)) is None:
            raise _Abandoned
        return answer

    lower, upper, pairs = pickle.load(answers)
    is_bounded = np.isfinite(lower).any() or np.isfinite(upper).any()
    minimize(
        ask,
        np.zeros_like(lower),
        jac=True,
        method="L-BFGS-B",
        bounds=Bounds(lower, upper) if is_bounded else None,
        callback=lambda intermediate_result: _send(None, questions),
        options=SETTINGS | {"maxcor": pairs},
    )
    _send(False, questions)


if __name__ == "__main__":
    with suppress(EOFError, BrokenPipeError, pickle.UnpicklingError):  # The caller was killed.
        while True:
            with suppress(_Abandoned):
                _serve(sys.stdout.buffer, sys.stdin.buffer)
    os._exit(0)  # A plain exit would try the broken pipe again, and say so.
