# A model with observations loses its proof at some sizes

This is open, and is in 0.3.0 too.

**Found by** an independent check of the promises.

**How it showed.** A model with `eb.Observations`, on a grid of 8 by 9 cells with 80 points, is proved on 2 and 4 ranks,
but compared on 3. With 100 points it is proved on 3 too. The misfit and the checksum are the same on all three counts, so
what is lost is the time and the room for a run on one rank.

**Cause.** It is not established. The suspect is `as_share` in `crates/model/src/trace/proof/within.rs`, which goes by an
array's shape, and so could take a rank's points for something else of that length.

**Fix.** There is none, and none was tried.

**Cost.** With no fix, none has been paid.

**Wrong guesses.** None is on record.

**Test.** `test_the_number_of_points_does_not_cost_a_model_its_proof`.
