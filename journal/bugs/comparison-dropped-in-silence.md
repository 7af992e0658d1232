# The comparison was dropped in silence

**How it showed.** Ctrl-C or a lack of memory during the trace on one rank turned a refusal into a wrong gradient. So did any ensemble, and any model that fails on one rank.

**Found by** the review of 282d52d that listed the known bugs.

**Cause.** Every exception there was taken to mean that the model needs more ranks.

**Fix.** Only an `Exception` that is no `MemoryError` means that. Counts up to four are tried for one that does the whole model. If there is none, Python warns and the result says so.

**Test.** The tests from `test_members_with_teams...` on in `python/tests/decompositions/test_standing.py`.

**Cost.** Up to three more traces of a few ranks, for an ensemble.
