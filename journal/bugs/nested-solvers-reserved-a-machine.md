# Nested solvers reserved tens of GiB

**Found by** a run of the tests on a busy machine.

**How it showed.** `hvp` of four unknowns, with `conjugate_gradient` inside the matrix of another, needed 19.3 GiB for each rank. In version 0.3.0 it was 28.9 GiB.

**Cause.** The record notes each sum of a step, and a plan has 160 bytes for each at the loops' bounds. Each solver may start four times and take 1,000 turns, and the bounds of nested loops multiply. But a step fails at 2^25 sums, so most of that room could never be used.

**Fix.** The plan counts no more sums than that. The job now needs 5.0 GiB for each rank. No plan below that limit changes.

**Cost.** None.

**Test.** `test_nested_solvers_fit_in_little_memory`.

**Left open.** The rest is a true bound, though no run comes near it. To go lower, the record would have to fold repeated turns, which changes what checkpoints hold. That test is expected to fail at 1 GiB.
