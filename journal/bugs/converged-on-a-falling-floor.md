# A fit converged on the falling floor of a valley

This is open, and is in 0.3.0 too.

**Found by** an independent test of the core.

**How it showed.** A fit of `a * exp(-k * t) + c`, with all three coefficients in one input and `k` in 1/s, said
`converged` at a misfit of 19,410, where the least is 15.7. That happened for 1 of 13 draws of the noise. Three inputs, or
`method="gauss-newton"`, reach the least.

**Cause.** It is not established. The usual probes move `k` by a thousand times its value, so they tell nothing, and the
survey in each variable's own units finds no way down.

**Fix.** There is none.

**Cost.** With no fix, none has been paid.

**Wrong guesses.** None is on record.

**Test.** `a_decay_converges_far_from_its_least` in `tests/known`.
