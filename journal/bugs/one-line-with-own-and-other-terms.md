# A helper's line hid its other terms from the comparison

**How it showed.** If one line added terms both with and without `own=True`, none of them was compared, and a wrong halo passed. The result spoke only of the own terms.

**Found by** a developer, who confirmed a tester's lead.

**Cause.** The comparison knows own terms by their site.

**Fix.** An own term has a site of its own.

**Test.** `test_one_line_may_add_both_own_terms_and_others`.

**Cost.** None.
