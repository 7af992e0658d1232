# A late witness undid a removal

**Seen.** A removal of a result that an old disk had forgotten got 200, and the result came back.

**Found by.** An independent test of the ledger and of access.

**Cause.** A removal that found nothing left no trace.

**Fix.** It leaves a disclaimer, which holds against claims that a merger brings.

**Test.** `a_removal_holds_though_its_ledger_had_forgotten_the_result`, and the scene `unheard`.

**Cost.** Up to 10,000 small entries for each user, for a week.

**Wrong guesses.** The first fix disclaimed only unknown results, so a claim that the owner had
renewed came back (the scene `forgotten claim`). It also deleted what was disclaimed, though that
may have been saved later. Such a result is now withheld.
