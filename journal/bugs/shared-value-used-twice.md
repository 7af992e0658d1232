# A shared value that a term used twice lost both uses

**How it showed.** `(own.sum() + prior) * weight + prior / comm.size` gave 9 for 12.

**Found by** the review of 282d52d that listed the known bugs.

**Cause.** Copies were left out by value, though only one of the value's uses was a copy.

**Fix.** They are left out by value and scale, which is how the ledger already told them apart.

**Test.** `test_a_shared_value_may_be_used_in_two_ways` in `python/tests/decompositions/test_edits.py`.

**Cost.** None.
