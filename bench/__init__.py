"""Benchmarks. Run one from the repository's root, as in `python -m bench.sweeps.run --help`."""
