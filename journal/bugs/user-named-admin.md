# A user named admin had the operator's rights

**Seen.** `grant admin` gave a file that read and removed other users' results.

**Found by.** The review of 282d52d that listed the known bugs.

**Cause.** The role followed from the name.

**Fix.** Only the nodes' own token is the operator's. A granted token of that name, old or new, has
an account of its own.

**Test.** `tests/test_access.py`.

**Cost.** Nothing that was measured.
