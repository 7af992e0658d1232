# A test of absent holders failed under load

**How it showed.** `test_waiting_for_absent_holders_holds_up_nobody_else` once got 200 where it wants 503, in a full run under heavy load.

**Found by** the review of 282d52d that listed the known bugs.

**Cause.** This is by elimination, since 24 more runs at a load average of about 150 all passed. With a machine down for under five minutes the result cannot count as lost,
so 200 means that a copy was read. The test removes all copies as soon as repair has made the third. Both holders may send that one, and the slower
copy can land after the removal. Then 200 is right.

**Fix.** The test judges only an answer after which no disk has a copy. Copies never go by themselves, so none had one before it either.

**Cost.** None, since only the test changed.
