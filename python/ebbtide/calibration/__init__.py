"""Fitting a model's inputs to its observations, by many gradients in a row.

`objective` turns values into a misfit and its gradient, for any optimiser. `search` runs the Rust
crate `calibration` on the `controls` that a user has set. Its questions get their `answers` from a
`logbook` or from a job, and it ends in a `result`.
"""
