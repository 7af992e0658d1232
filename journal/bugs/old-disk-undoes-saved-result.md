# An old disk undid a saved result for good

**Seen.** One controller was restored from a backup while another was off. A result and a job stayed unknown after that one returned.

**Who found it.** The review of 282d52d that listed the known bugs.

**Cause.** The restored controller and one that had missed the news were a majority, and their leader overwrote the witness's log.

**Fix.** The witness has the [transcript](../transcripts.md) too, and tells the leader of it, which merges the two ledgers.

**Test.** The scene `late witness`, and the storm, whose old disk no longer waits for calm.

**Cost.** Users wait during a merger. If both ledgers have news, it reads the whole archive.
