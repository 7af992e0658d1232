# One own term turned the check off for all terms

**How it showed.** A swapped halo gave a result if any other term had `own=True`. Four ranks that took four of an ensemble's eight rows gave one too, where
282d52d refused them.

**Found by** a developer, who listed both as known issues.

**Cause.** An own term has no counterpart on fewer ranks, so no reference was made. Nor was one if fewer ranks read fewer rows.

**Fix.** The reference leaves the own terms out, and the job's ranks run once more with only those. The two must add up to the job. The proof skips them. Rows
that are left over are refused.

**Test.** `test_the_terms_beside_an_own_term_are_compared`, and `half_an_ensemble` in `test_ensembles.py`.

**Cost.** A job with both kinds of term, unless it is proved, runs its own ranks twice and one rank once. It used to run once. That time was not measured.
