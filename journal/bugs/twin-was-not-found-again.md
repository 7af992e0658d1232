# A result was not found again once its twin had gone

**Seen.** Two users had queued one job with different settings, and so had two results. After the first
was removed, the second user's submission was computed again, or refused by a full quota.

**Who found it.** An independent check of the promises.

**Cause.** A user's own result was sought only if the submission named another user's.

**Fix.** It is sought whenever the submission names nothing of the user's own.

**Test.** `test_a_result_is_found_again_once_its_twin_is_removed`.

**Cost.** A new job's submission looks at the listed results, and at a second page of the archive. That
was not timed.
