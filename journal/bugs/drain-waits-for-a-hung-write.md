# A drain waited for a write that hung

**Seen.** `drain` of a leader whose disk hung had not ended after 100 s.

**Who found it.** A tester of operators' acts.

**Cause.** There are two. Closing a shelf took a lock that every write held, and the leader was writing its transcript. The other is still open.

**Fix.** There is no lock. A write that ends after the shelf has closed is reported as refused, so every copy that a writer counts is in the drain's listing.

**Test.** `a_drain_waits_for_no_write_and_one_that_it_overtakes_does_not_count`.

**Cost.** None is known.

**Still open.** The tester's case still waits after that fix. Its threads show why: upkeep deletes the transcript that the next leader has replaced, that call hangs, and
repair runs in the same task. Sparing what is dead on a draining node was rejected, since removed results would stay on its disk. Deleting in a task of its own is left to try,
and must not race with repair. Nothing is lost, and the command never says that the machine can go. The test is `a_drain_waits_for_no_removal`.
