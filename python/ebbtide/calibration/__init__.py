"""Fitting a model's inputs to its observations, by many gradients in a row.

`objective` turns values into a misfit and its gradient, for any optimiser. `search` joins it to
SciPy's L-BFGS-B in `optimiser`, through the change of variables in `controls` and `smoothing`. It
keeps each gradient in a `logbook`, and gives a `result`.
"""
