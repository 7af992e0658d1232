# A repeat with impossible settings failed the accepted job

**Seen.** `--machines 2` on one machine, or a negative `--max-recompute`, replaced a queued job's
settings.

**Found by.** An independent test of the clients.

**Cause.** Screening passes both.

**Fix.** Both are refused before they replace anything.

**Test.** `test_a_repeat_that_cannot_be_met_leaves_the_accepted_job_alone`.

**Cost.** None is expected. It was not measured.
