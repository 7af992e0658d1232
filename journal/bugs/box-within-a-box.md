# Reading a box back from within a box made the compiler panic

**How it showed.** A step set an interior inside a ring, set both inside the state, and read the interior back. **Found by** the review of 282d52d that listed the known bugs.

**Cause.** The read was answered by the interior itself, which was then noted as a view of the state. Its earlier users came before the state existed.

**Fix.** Only a value that the rewrite has just made is noted as a view.

**Test.** `test_a_box_that_is_read_back_from_within_a_box` in `python/tests/test_shortcuts.py`. No cost was noticed.
