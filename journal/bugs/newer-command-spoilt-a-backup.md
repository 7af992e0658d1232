# The next release's command spoilt a cluster's backup

**Seen.** `backup` of a newer release rewrote both catalogues in its own format. Neither release could then restore
to that cluster, and its own could no longer back up into the folder.

**Found by.** An independent test of operators' tools.

**Cause.** The command read the older ledger through its schema, and wrote as it always does.

**Fix.** A backup is written in the version in which its cluster has sent the ledger. If the command cannot write
that, it refuses before it touches the folder. Refusing always would have stopped nightly backups during an upgrade.

**Cost.** None is known.

**Test.** `test_no_job_is_lost_or_changes_its_build` backs up with the newer command and checks with the older.
