# A drain waited for a write that hung

**Seen.** `drain` of a leader whose disk hung had not ended after 100 s.

**Who found it.** A tester of operators' acts.

**Cause.** Closing a shelf took a lock that every write held, and the leader was writing its transcript.

**Fix.** There is no lock. A write that ends after the shelf has closed is reported as refused, so every copy that a writer counts is in the drain's listing.

**Test.** `a_drain_waits_for_no_write_and_one_that_it_overtakes_does_not_count`.

**Cost.** None is known. A drain still waits for a disk that cannot be read, until its node is stopped, since that may have the only copies.
