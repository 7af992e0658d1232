"""How the native command starts Python. It is outside the package, to run before that loads."""

import gc
import os


def main() -> int:
    # Otherwise OpenBLAS keeps every core spinning for a tenth of a second after NumPy has loaded.
    # The number of its threads could change a model's constants, so that is left alone.
    os.environ.setdefault("OPENBLAS_THREAD_TIMEOUT", "16")
    # Modules are never garbage, and searching them for it is a fifth of a short trace.
    gc.disable()
    from ebbtide import _command

    gc.freeze()
    gc.enable()
    return _command.main()
