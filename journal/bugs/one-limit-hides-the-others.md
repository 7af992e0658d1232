# Setting a weight lost a user's retention

**Seen.** A user who was given a weight before a restore got the backup's default retention, and
lost her results.

**Found by.** An independent test of backups.

**Cause.** A user's four limits were one decision.

**Fix.** Each is its own, in mergers too. [A decision keeps its moment](../order-of-decisions.md).

**Test.** `test_each_limit_and_share_comes_from_the_later_backup`.

**Cost.** A new format.
