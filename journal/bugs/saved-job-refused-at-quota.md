# A user with a full quota was refused a job that was saved already

**Seen.** Once its inputs had expired, asking for a saved job again was refused for the quota, though it would have stored nothing.

**Who found it.** A developer, from a lead.

**Cause.** A submission needed all its uploads, and reserving them counts against the quota.

**Fix.** The owner of a result that is not lost needs no uploads to ask for it again. A client whose reservation is refused tries that. Anybody
else must still send the bytes.

**Test.** `test_an_owner_with_a_full_quota_gets_a_saved_job_whose_uploads_have_gone`.

**Cost.** One more request before a refusal.
