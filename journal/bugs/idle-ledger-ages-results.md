# A ledger that had only idled aged another's new results

**Seen.** A ledger with no changes of its own took in one that had run for less time. A result that had just been saved there passed its retention at once,
and was deleted. It takes two groups of controllers that lead apart, of which the idle one has run for longer by the retention.

**Who found it.** A developer, from a lead.

**Cause.** A ledger that was only behind took the other's claims as they were, and kept its own longer running time.

**Fix.** It counts as behind only if it has not run for longer. Otherwise each claim that it has not known is dated anew.

**Test.** `a_ledger_that_has_only_idled_ages_no_result_of_another`.

**Cost.** Such a merger reads the archive's pages, and those results are kept for longer.

## Ages that a merger took away

After two ledgers that both had news were merged, `remove --older-than` took all results for younger than they were, by the time for which one ledger was ahead.
That time has passed for every claim that this ledger knew. So the merger now notes the first stamp of a claim that it did not know, and the time counts for all
claims before that (`Gap` in `ledger/leaps.rs`). The tests are `a_result_keeps_its_age_through_a_merger`,
`a_merger_ages_no_result_of_the_shorter_life` and `a_page_that_is_lost_during_a_merger_may_hold_young_results`.

No one stamp parts an old result from a young one that has a lower stamp. So a gap also notes the eras of that news, and a removal by age is kept with its age, by which
each claim is judged, on a lost page too. Going by each claim's time of retention was rejected, since a merger cannot correct the claims on a page that is lost just then.
The test is `a_result_keeps_its_age_though_the_other_life_has_saved_one_before_it`. The cost was not timed.
