# A program of 0.1.0 ran uncompared with no warning

**Found by** an independent test of rank counts.

**How it showed.** A program that 0.1.0 had saved for several ranks was neither proved nor compared,
and only `rank_check` said so.

**Cause.** A program with no note on its comparison was taken for one whose user had turned it off.

**Fix.** Such a program falls short, so each of its results warns, and says to trace it again.

**Test.** `a_program_from_before_the_comparison_falls_short`.

**Cost.** None.
