# `up` waited a minute for controllers that it had not started

**Seen.** With a backup's file of five addresses and three nodes, it said only that a node did not
start.

**Found by.** An independent test of the operator's tools.

**Cause.** A new ledger needs all its first controllers, and `up` asked for most.

**Fix.** It refuses at once, and says what to do.

**Test.** `test_up_says_at_once_that_a_backups_file_needs_more_nodes`.

**Cost.** None is expected. It was not measured.
