# A duplicate with another budget was lost track of

**Seen.** Its owner's repeated request joined the other user's job, and his filed result was not
found.

**Found by.** An independent test of the clients.

**Cause.** A submission did not prefer its user's own twin, and the archive was searched under one
name.

**Fix.** It does, and the name with settings is searched too. The two jobs still run apart, since
either budget may be refused and a job has one set of settings.

**Test.** `test_a_result_with_its_own_budget_is_found_in_the_archive`,
`a_repeat_joins_its_own_users_twin`. `test_two_users_with_different_budgets_share_a_queued_job` is
expected to fail.

**Cost.** One more page is read in that case.

**Why it stays.** Joining any job that has passed its
screening is unsound: one that passed in doubt, or asks for more machines than there are, is refused later,
and the other user's with it. Keeping each owner's settings, to go on with after a refusal, still lets one
user's settings keep another's job waiting for machines that it does not need. A second run only costs time.

The first rule was then built, for jobs that name no number of machines, and the expected failure passed. On a real
cluster whose large machine was drained, Bob's `max_recompute=0` then kept Ada's job waiting for that machine. Without
the rule hers was saved at once. To keep her settings instead would pass over his limits. It was undone.
