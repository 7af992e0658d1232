# Late numbers were priced as fields

**Seen.** A model hands over one field, and later collects a number from each of 2,000 steps, all with one tag.
It ran in 11 MB at 282d52d, and was now refused for needing 26.85 GiB. No release had this bug.

**Found by.** A tester of the fixes to jobs.

**Cause.** The [count of late messages](late-messages-not-foreseen.md) priced each as the longest of its stream.

**Fix.** `planning/backlog/lateness.rs` follows the queue in order, each message with its own length, where one
rank sends and all tags are named. Elsewhere it counts in layers. For each length, it sets the messages that are
at least so long against the waits that have room for them, and charges the bytes above the next shorter length.

**What failed.** Layers alone missed a delay line of fields that is first filled with short messages, since each
wait had room for a field. That job was accepted and then stopped. Pricing by the shortest message has the same
fault, and was not tried.

**Test.** In `runtime/tests/runtime/backlog.rs`: `late_numbers_are_not_priced_as_the_fields_that_share_their_tag`,
its converse, and `a_line_of_fields_that_is_filled_with_short_messages_is_planned_for`.

**Cost.** The planner holds 16 bytes for each change of length among the waiting messages. In a stream with no
order, a wait with room for a field is taken to receive one, so late fields can be counted too low. They then use
what the schedule leaves of the budget, or [wait on disk](lateness-that-data-decides.md).
