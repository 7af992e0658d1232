# A loop that guards a limit was failed as a warm iteration

**Ended by** [a word on the loop](../slopes-of-loops.md), which took the place of the watch for warm starts. Its tests are in `python/tests/test_loop_slopes.py`. The rest of this file tells of 0.4.0, whose tests it names.

**Found by** an independent test of the solvers and slopes.

**How it showed.** A fixer of negative tracer that never needed a turn failed an exact gradient. Version 0.3.0 ran it.

**Cause.** Any magnitude that was tested against a small number counted as a residual.

**Fix.** The magnitude of something that is clipped at zero is none. Nor is that of the unknowns themselves, with nothing subtracted.

**Test.** "nothing to clip" and "a small limit" in `test_other_loops_keep_their_slopes`.

**Cost.** None.
