# `record` misread its index, and a receive its source

**Seen.** `at=np.s_[..., 1]` on three axes wrote along the middle one, and `at=np.s_[:, 1]` refused a
column. A source of `np.int64(-1)`, as from a table of neighbours, received from any rank.

**Found by.** A tester of the core, as leads.

**Cause.** `...` counted as one axis, and a single index kept its axis. The guard against a source
of -1 knew only Python's `int`.

**Fix.** The index is read as NumPy reads it, and the guard takes any plain number.

**Test.** `python/tests/test_plain_arguments.py`.

**Cost.** `eb.ANY_SOURCE` can no longer be kept in a NumPy array.
