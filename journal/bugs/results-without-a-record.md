# A result with no record could never be removed

**Seen.** The operator fetched it by its label, and `remove` said that there was no such job.

**Found by.** An independent test of the ledger and of access.

**Cause.** Only receipts could be removed.

**Fix.** The operator's `remove` searches for the label, and buries what it finds
(`node/src/unlisted.rs`).

**Test.** `test_a_result_of_a_life_that_was_given_up_can_be_removed`,
`test_the_operator_can_remove_a_result_whose_record_is_lost`.

**Cost.** A search of the shelves for an id that is unknown.
