# An infinity in the state has no order

**Found by** the fix that proves slopes behind infinities to be zero.

**How it shows.** A gradient fails at `x = 0` in `1 / (1 + r**2)`, if `r = K / x` comes from the state.

**Cause.** The order of a pole is worked out from the operations in sight. One from another block may be of any order.

**Fix.** There is none. Two were built, run and undone.

| Give such an infinity the first order | What came of it |
|---|---|
| Always | Slopes of 0 for 4 behind `sqrt`, and of 0 for 1 behind `log`, with no failure. |
| If the model has no active root, logarithm or custom rule | It was right in every case tried. But each ordinary quotient in the state then had its order worked out. `u / cos(u).sum()` took a second sum in reverse, and a Hessian that fits in 24 MiB was refused for needing 25.2. |

**Wrong guesses.** None is on record besides those two.

**Cost.** With no fix, none has been paid.

**Test.** `test_an_infinity_in_the_state_keeps_its_order` is expected to fail.
