# `--life` hid results that were whole

**Seen.** About a third could no longer be fetched by id.

**Found by.** An independent test of the operator's tools.

**Cause.** Their labels had been on the folders that were replaced.

**Fix.** Before a node sets its ledger aside, it labels the results that it holds. One with neither
a log nor a transcript cannot, but could not serve those before either.

**Test.** `test_a_result_of_a_life_that_was_given_up_can_be_removed`.

**Cost.** One small write for each result, once.
