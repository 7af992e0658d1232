# A slow mode hid behind a fast one

**Found by** an independent test of the fixes to the solvers.

**How it showed.** Two boxes that mix fast and leak slowly ended 450 tolerances off.

**Cause.** Aitken's estimate knows one rate for each element.

**Fix.** For the first `most` turns a change must also be below `10 / most` of the tolerance, which allows for any mode that could converge in that many.

**Test.** `test_a_slow_mode_does_not_hide_behind_a_fast_one` in `python/tests/test_checked_solves.py`.

**Cost.** Two more digits by default, or a fifth more turns, by calculation. A mode that is slower still, and that faint, cannot be seen.
