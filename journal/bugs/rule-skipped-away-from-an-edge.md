# A rank away from an edge skipped a custom rule, and the model was called proved

**Found by** an independent attempt to fool the proofs of edges, before they were released.

**How it showed.** A rule such as `cotangent + 0.1 * x` was given to a function whose result only an edge
took. The gradients on one rank and on two differed by 0.1, and the job said that they were proved equal.

**Cause.** A rank on which nothing uses a result does not run its rule. One rank runs it in every cell, with
zeros away from the edge. The proof knew that of ranks with no gauge, but not of rows and boxes.

**Fix.** On a grid, a rule is proved only if its instructions show that it gives zero for zero.

**Test.** `test_a_rule_that_a_rank_away_from_its_use_would_skip_is_not_proved`.

**Cost.** A model with any other rule is compared, even if every rank does run it.
