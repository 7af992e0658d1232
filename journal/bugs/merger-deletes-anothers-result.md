# A merger of ledgers deleted a result that a second user had been given

**Seen.** A lone controller was restored from a backup, and started alone. Bob was given a result that Ada had removed since
the backup. When the other machines came up, it was deleted.

**Who found it.** A tester, in the first form of the [transcripts](../transcripts.md).

**Cause.** A burial in either ledger beat every claim, so that no dead group would ever be revived.

**Fix.** A claim that was made on the saved result, and that the other ledger never knew, takes the burial back.

**Test.** The scene `claimed anew`.

**Cost.** If every copy has been deleted by then, the result is called lost.
