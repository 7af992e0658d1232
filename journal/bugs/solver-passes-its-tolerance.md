# Conjugate gradients passed their tolerance

**Found by** the review that listed the known bugs.

**How it showed.** With a rough solver inside the matrix, the residual was 31 times the tolerance.

**Cause.** The last start was allowed a hundred times as much.

**Fix.** It is allowed nothing but rounding, and the failure says which tolerance to change.

**Test.** `test_conjugate_gradients_never_pass_their_tolerance` in `python/tests/test_checked_solves.py`.

**Cost.** Such a model must state a looser tolerance.
