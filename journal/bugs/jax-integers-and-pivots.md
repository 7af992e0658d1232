# A JAX function's integers did not wrap, and its solves did not pivot

**Found by** an independent comparison with JAX, before `eb.from_jax` was released.

**How it showed.** A hash in `int32` gave other numbers than in JAX. A `tridiagonal_solve` whose diagonal
began with 1e-18 gave a finite answer that was wrong. Neither job failed.

**Cause.** Traced integers have 53 bits, whatever their type in the jaxpr. And the engine eliminates
without pivots, where JAX on a processor uses them.

**Fix.** Every result in `int32` wraps round, and a cast from a real saturates, as in JAX. A check of the
range was the other choice, but it would fail in a `cond`'s branch that is not taken, and refuse right
hashes. Unsigned integers were refused already, and one past 2^53 already failed the job.

A solve fails the job unless its matrix is diagonally dominant, by rows or by columns. A check of the
residual would accept more matrices, but says nothing of the transposed solve: a right side of zero
passes it with any pivots.

**Tests.** `test_a_solve_that_needs_pivots_fails_the_job`, and the hash, sums and casts of
`test_values_and_gradients_are_those_of_jax`.

**Cost.** A matrix that is not dominant is refused even if it needs no pivots. `eb.tridiagonal` takes it.
