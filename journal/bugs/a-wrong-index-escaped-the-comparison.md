# A wrong index turned the comparison off

**Found by** an independent test of rank counts.

**How it showed.** A model that put a boundary on every tile, with values read by the tile's first
row, was said to be no whole model on fewer ranks. Its wrong gradient was saved with a warning.

**Cause.** A trace that read less than the job did was taken for a part of an ensemble.

**Fix.** The guess is deleted, with those by rows and by partition files. A model says that it has
no serial run. It is described in [one-rank-is-the-reference.md](../one-rank-is-the-reference.md).

**Test.** `test_an_index_that_depends_on_the_share_is_not_taken_for_an_ensemble`.

**Cost.** An ensemble with no `own=True`, a server, or a partition for one count needs an `assert`.
