# One gradient had several ids

**Seen.** It ran again if `wrt` was in another order, or spelled out the model's default.

**Found by** an independent test of inputs and results.

**Cause.** The id hashes the goal as it is written.

**Fix.** The client writes it in one way: every name, once, in order.

**Test.** `test_one_gradient_has_one_id`.

**Cost.** A job that an earlier release ran with the default, or with names out of order, gets another id once. The hash itself is unchanged, since logs hold it, so a client that posts its own specification must sort the names itself.
