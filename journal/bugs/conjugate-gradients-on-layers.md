# Conjugate gradients passed a large residual

**Seen.** It passed 2.5e-5 for 1e-12, and failed on 12 unknowns.

**Found by.** The review of 282d52d that listed the known bugs.

**Cause.** The pipelined form's recurrences drift from the true residual on layered coefficients.

**Fix.** It uses the usual form, checks the true residual, and starts again from it.

**Test.** `python/tests/test_solver.py`.

**Cost.** Each iteration waits for two sums, and not one.
