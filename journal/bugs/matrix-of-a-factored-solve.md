# A steady matrix got a gradient of zero

**How it showed.** `linear_solve` with a matrix that was factored before the time loop gave a gradient of 0 for the matrix, or for a steady
right side. So did an argument that only a custom rule answers for. **Found by** the review of 282d52d that listed the known bugs.

**Cause.** A stretch took the cotangents of its results alone. Those were found after the rules had been erased, when nothing read such a value.

**Fix.** A stretch takes the cotangent of every value that it makes. A cotangent that is left over, in any block or at the rank's end, is now a panic.

**What failed.** That fix broke a shortcut. A value that a stretch only trimmed was read back from its slice, though a later phase could now give
it a cotangent outside the slice. This was found by a tester who tried to break the first fix, and by the random program of seed 2680. Stretches no longer
take that shortcut, which gained nothing in code that runs once.

**Tests.** The first three in `python/tests/test_custom_rules.py`. No cost was noticed.
