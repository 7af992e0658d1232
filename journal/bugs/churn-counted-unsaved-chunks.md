# The scene of churn wanted copies of chunks that were never saved

**Seen.** `keeping.py churn` failed once with "repair ends amid churn", though every backlog was empty after 20 s.

**Found by** the checker of the promises.

**Cause.** The test listed every chunk of a result on the disks. An epoch had been killed after it had stored some, and before it had saved, so those were rightly deleted.

**Fix.** The test leaves out the chunks of an epoch whose job has begun a later one. The product was not changed.
