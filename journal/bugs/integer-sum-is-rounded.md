# A sum of integers was rounded

**Seen.** A sum past 2^53 lost its last digits.

**Found by.** The review of 282d52d that listed the known bugs.

**Cause.** Integers travel as doubles.

**Fix.** A sum that would be rounded fails the job.

**Test.** `python/tests/test_exact_integers.py`.

**Cost.** Nothing that was measured.
