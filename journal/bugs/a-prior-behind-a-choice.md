# A prior behind a choice counted on every rank

**Found by** an independent test of rank counts.

**How it showed.** In a model with no serial run, a cost that began at a prior and then went through
`where`, `minimum` or `nan_to_num` was accepted, and the prior counted once for each rank.

**Cause.** Those were taken for functions that make a value the rank's own, though they hand one
side on as it is.

**Fix.** `where`, `minimum`, `maximum`, `abs` and a gather keep the doubt of their sides.

**Test.** `test_a_choice_hides_no_prior`.

**Cost.** In such a model, a term such as `abs(own - shared)` now needs `own=True`.
