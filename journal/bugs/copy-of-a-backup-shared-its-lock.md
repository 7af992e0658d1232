# A copy of a backup shared its lock

**Seen.** While a copy made with `cp -al` was being restored, a backup into the original was refused.

**Found by.** An independent test of operators' tools.

**Cause.** The file that is locked was never replaced, so all the linked copies had the same one.

**Fix.** The folder itself is locked too. A backup replaces the file if it is linked, and a restore leaves such a file alone.

**Cost.** On a network disk, a restore from a linked folder is guarded only against a backup on the same machine.

**Test.** In `tests/test_backups.py`, the test of a backup's refusals.
