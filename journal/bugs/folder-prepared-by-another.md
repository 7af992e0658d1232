# The embedded cluster adopted keys that another user had left

**How it showed.** A `cluster.json` left in a folder that anyone may write became the embedded cluster's keys, and opened its results.

**Cause.** Nothing asked who had made the file.

**Fix.** The keys, the log, the store and the kernels must be the user's own or root's, and not writable by everyone. Both are judged
against a file made on the spot, since some network file systems show one owner or one mode for all. The folder itself may be anyone's.

**Test.** `test_what_others_have_made_or_may_change_is_not_trusted` in `tests/test_folders.py`.

**Cost.** Root can no longer run a node in a user's folder without `chown`.

**Found by.** The review of 282d52d that listed the known bugs.
