# A recorded sum beat a later write

**How it showed.** A step recorded a global sum, and then wrote over it. The output held the sum. **Found by** the review of 282d52d that listed the known bugs.

**Cause.** The record of the sum was put off with the sum, past the later write.

**Fix.** A step does not lag if that would put a write off past another to the same row.

**Test.** `test_the_last_write_of_a_step_stays` in `python/tests/test_shortcuts.py`.

**Cost.** Only such steps pay, by waiting for their sums. That was not measured.
