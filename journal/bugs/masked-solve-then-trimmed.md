# A masked solve that was then cut had a wrong gradient

**How it showed.** `where(wet, tridiagonal(...), 0)[:-1]` as a next state gave a gradient that was 64% off. **Found by** the review of 282d52d that listed the known bugs.

**Cause.** The solve's rule read the masked array in place of the solution, and that array was read from the next state, with zeros for the layer
that was cut off. Each shortcut was right alone. But a solve needs its whole column.

**Fix.** The first shortcut is deleted. So is reading a field from the next state on the strength of `assume_equal`, which rested on another
crate's promise.

**Test.** `test_a_solve_that_is_masked_and_then_cut` in `python/tests/test_shortcuts.py`.

**Cost.** The two had gained 2.5 to 7% and up to 3% of an adjoint kernel. [Infinities](infinity-on-the-way.md) has a joint measurement.
