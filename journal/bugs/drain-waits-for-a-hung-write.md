# A drain waited for a write that hung

**Seen.** `drain` of a leader whose disk hung had not ended after 100 s.

**Who found it.** A tester of operators' acts.

**Cause.** There are two. Closing a shelf took a lock that every write held, and the leader was writing its transcript. And upkeep deleted the transcript that the next leader had replaced, in the same task as repair.

**Fix.** There is no lock. A write that ends after the shelf has closed is reported as refused, so every copy that a writer counts is in the drain's listing.
Upkeep deletes and mends chunks in a task of its own, and waits only 0.2 s for it. A dead group stays dead, so that cannot race with repair.

**Test.** `a_drain_waits_for_no_write_and_one_that_it_overtakes_does_not_count` and `a_drain_waits_for_no_removal`.

**Cost.** None is known.

**What went wrong.** The first fix removed only the lock, and the tester's case still waited. Sparing what is dead on a draining node was rejected, since removed results would stay on its disk.
