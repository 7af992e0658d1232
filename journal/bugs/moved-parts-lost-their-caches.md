# A copy of a part works its cache out anew

**Seen.** A step changed a level in place, swapped the levels, and read a `cached_property`. Plain
Python keeps the old value, but the trace worked it out anew in each turn, with no message.

**Found by.** A tester of the core, who held random models against plain Python.

**Cause.** A copy has other arrays than its original, so it drops the caches. That is right only if
they are up to date, which was checked only for a part that stays in its place.

**Fix.** A cache that a part brings to another place is hidden there, if it rests on a field that the
loop changes in place. A read of it is refused, as it is for a part that stays.

**Still open.** A cache may be out of date already when `when` or a loop copies a part, or be filled
only in the copy. Nothing shows whether a field was set before or after the cache was filled. The
cached value cannot be compared with a fresh one, since a trace gives equal operations
different values. To hide every cache in a copy would refuse models that change nothing in place.
Such a model uses an outdated value in plain Python, and an up-to-date one when it is traced. Of
about 2,300 random models with caches, three still differ.

**Test.** `python/tests/test_state_moves.py`. `test_a_copy_keeps_a_cache_that_is_out_of_date` is
expected to fail.

**Cost.** A body that brings such a cache along is traced once more for each place that it reaches.
Of 834 random models with caches, five that had been right are now refused. The manual asks that
such a cache be read before the loop, but for a part that moves even that is now refused.
A tester of this fix found that a cache is refused too if it is filled after its part's last change.
That stays open for the reason above, and the same file has
`test_a_level_that_moves_may_fill_its_cache_after_its_last_change`, which is expected to fail.

That test's mark names `TraceError`, which showed another slip. The probe of a cache left the error
that it caught among the rank's refusals, so a body that could reach that list was blamed for changing
it. The probe now withdraws its error.
