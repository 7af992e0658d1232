# A sum past its limit failed only when it was reached

**Seen.** `plan` accepted an `allreduce` of over 2^20 elements.

**Found by.** The review of 282d52d that listed the known bugs.

**Cause.** Only the endpoint knew the limit.

**Fix.** `planning/limits.rs` refuses such a sum, and a message of a fixed count over 2^27, with the source
line.

**Test.** `a_sum_or_a_message_past_its_limit_is_refused_by_the_plan` in `runtime`.

**Cost.** Such a call is refused even on a branch that is never taken.
