# A folder that a return had missed deleted a result

**Seen.** The result had been brought back by a return without `--restored`, and went in silence
when the third machine started.

**Found by.** An independent test of the ledger and of access.

**Cause.** A merger deleted whatever the other ledger had removed. An old disk that must be mended
has the same bytes as such a return.

**Fix.** What a merger takes from this ledger is only withheld, whether by id, by age or by a
retention (`ledger/removals.rs`). `remove` or `remove --undo` settles it.

**Test.** `test_a_folder_that_a_return_has_missed_deletes_no_result`,
`what_only_the_other_life_has_removed_is_withheld_until_somebody_chooses`.

**Cost.** After an old disk is mended, what it still had of removed results stays until their
retention passes or they are removed again. A merger reads this ledger's pages once more.

**Wrong guesses.** Letting `--restored` bring such results back would have undone real removals at
any later return.
