# Revocations went wrong after a return to a backup

**Seen.** An operator upgraded, revoked two users and gave them new files, returned to a backup of 282d52d, revoked them there, and upgraded again.
A revoked file still worked, and one that the release had granted was void.

**Found by** a tester of operators' acts.

**Cause.** This version numbers tokens past all dates after a revocation, and the release revokes up to its date. And the notes beside the nodes' file were of the life
that had been given up, but the steps for a return did not name them.

**Fix.** A revocation by date also voids a token whose number holds an earlier date. The steps now include the notes.

**Test.** `a_releases_revocation_voids_the_tokens_from_before_its_date`. The tester's script passes once it deletes the notes. The cost was not timed.

**No fix is possible** for the time in which the release runs, since it is that version's own check. It honours such a file, and the manual says so.
