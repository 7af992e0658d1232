# Late numbers were priced as fields

**Seen.** A model hands over one field, and later collects a number from each of 2,000 steps, all with one tag.
It ran in 11 MB at 282d52d, and was now refused for needing 26.85 GiB. No release had this bug.

**Found by.** A tester of the fixes to jobs.

**Cause.** The [count of late messages](late-messages-not-foreseen.md) priced each as the longest of its stream.

**Fix.** `planning/backlog/lateness.rs` counts in layers. For each length, it sets the messages that are at least
so long against the waits that have room for them, and charges only the bytes above the next shorter length.

**Rejected.** Pricing by the shortest message would hide a delay line of fields behind one number. Following
the queue in order would be wrong where a wait names no source or no tag.

**Test.** `late_numbers_are_not_priced_as_the_fields_that_share_their_tag` in `runtime/tests/runtime/backlog.rs`,
and its converse, which guards against pricing by the shortest.

**Cost.** A wait with room for a field is taken to receive one, so late fields are counted too low where such
waits take short messages of the same stream. They then use what the schedule leaves of the budget.
