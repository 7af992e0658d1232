# Constant indices that repeat failed

**Seen.** `.at[].max` failed on them.

**Found by.** The review of 282d52d that listed the known bugs.

**Cause.** Index arrays on several axes were merged into one, which no longer counted as a constant.

**Fix.** Their positions are worked out from the parts.

**Test.** `python/tests/test_exact_integers.py`.

**Cost.** Nothing that was measured.
