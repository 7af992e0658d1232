# A removed result came back

**Seen.** A node died after it had stored a result, and before it had reported that. The job ran again. After `remove`, the first copy was served.

**Who found it.** The review of 282d52d that listed the known bugs.

**Cause.** A result that the ledger did not know was kept for ever, and the operator's search by label found it.

**Fix.** The ledger notes each job's epochs, and buries the others when one saves, or all when the job is forgotten. What a label
leads to is not served if the ledger has removed it. Deleting an epoch's result as soon as the epoch ends was rejected, since a
ledger that has gone back would end an epoch that had saved.

**Test.** The scene `orphan`.

**Cost.** None that was measured. Copies that an earlier release left in this way stay on the disk.
