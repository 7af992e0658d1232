# A ledger that had only idled aged another's new results

**Seen.** A ledger with no changes of its own took in one that had run for less time. A result that had just been saved there passed its retention at once,
and was deleted. It takes two groups of controllers that lead apart, of which the idle one has run for longer by the retention.

**Who found it.** The developer of clusters, from a lead.

**Cause.** A ledger that was only behind took the other's claims as they were, and kept its own longer running time.

**Fix.** It counts as behind only if it has not run for longer. Otherwise each claim that it has not known is dated anew.

**Test.** `a_ledger_that_has_only_idled_ages_no_result_of_another`.

**Cost.** Such a merger reads the archive's pages, and those results are kept for longer.

**Still open.** After two ledgers that both had news are merged, `remove --older-than` takes results for younger than they are, and spares some.
No clock says which of the two ran last, so the time by which one is ahead counts towards no age. Counting it for the results of that ledger
alone needs an age for each claim, filed ones too, and a mistake there deletes results. It was not tried. The test is `a_result_keeps_its_age_through_a_merger`.
