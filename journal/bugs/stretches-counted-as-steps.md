# A short run repeated more than its limit

**Seen.** Ten steps were repeated 14 times with `--max-recompute 1.2`.

**Found by.** A tester.

**Cause.** What comes before and after a loop counted as two more steps of the run.

**Fix.** Only the steps of loops count.

**Test.** `a_short_run_keeps_to_its_limit_on_repeats` in `runtime`.

**Cost.** A short run may need one more snapshot.
