# An owner was told that a saved result did not exist

**Seen.** A controller started with an old or empty disk, and the machines that knew better booted
late.

**Found by.** An independent test of the ledger and of access.

**Cause.** After 3 s the cluster went on, and forgot whom it had not heard.

**Fix.** Until every member is heard, or for 5 minutes, an unknown id gets 503 with their names
(`controller/src/witnesses.rs`). Unknown inputs, checkpoints and pages are not deleted meanwhile,
which they were.

**Test.** The scenes `unheard`, `dead witness` and `late storm`.

**Cost.** After most controllers have started beside a dead machine, a mistyped id, `remove
--older-than`, `backup` and the deletion of old inputs wait up to 5 minutes.

**Wrong guesses.** Doubting in every new term would have had that cost after each death of a leader.
