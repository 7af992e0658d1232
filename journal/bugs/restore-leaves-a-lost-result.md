# `restore` counted a lost result as restored

**Seen.** A result was backed up, removed and computed again, and its only copy then rotted.
`restore` ended with status 0, and the result stayed lost.

**Who found it.** An independent test of backups.

**Cause.** The cluster's own result has other bytes than the backup's, so no part of it was asked
about. It passed for sound because its chunks were listed.

**Fix.** `restore` has every part read, whichever result it belongs to. If that shows a loss, the
backup's result takes its place. A receipt is committed only while every chunk has its copies.

**Test.** `test_a_restore_replaces_a_result_that_was_computed_again_and_has_rotted`.

**Cost.** Such a result is read once in each restore. The time was not measured.
