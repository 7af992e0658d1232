# A backup deleted the only copies of all results

**Seen.** With one wrong bit in the catalogue, a backup of a reinstalled cluster deleted every file,
and exited with 0.

**Found by.** An independent test of backups.

**Cause.** A damaged catalogue passed for none, and every file that the cluster did not list was
deleted.

**Fix.** A file goes only if a catalogue names its job, and the ledger has had that result. A backup
first writes an `intent`, so that an interruption leaves no file unexplained. Other files stay and
are counted. With no readable catalogue and such files, `backup` refuses. A file that cannot be read
stays listed if the cluster has lost its result.

**Test.** `test_a_damaged_catalogue_costs_no_result`,
`test_a_backup_deletes_only_what_it_knows_to_be_removed`.

**Cost.** One more write of the catalogue's size. The files of a release's interrupted backup stay
if their results were removed since.
