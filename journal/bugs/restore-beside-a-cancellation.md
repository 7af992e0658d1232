# A restore misreported cancelled jobs

**Seen.** A user's restored result showed as cancelled and could not be fetched, since that user had
once cancelled a second run. Another user's cancelled job became unknown when a restore brought its id.

**Who found it.** An independent check of the promises.

**Cause.** Only a submission cleared the note of an earlier cancellation. And a restore dropped a job's
ended claims, where saving keeps them.

**Fix.** Whoever gets a result loses that note, and a restore keeps ended claims.

**Test.** `test_a_restore_undoes_a_cancellation_only_for_an_owner`.

**Cost.** None is known.
