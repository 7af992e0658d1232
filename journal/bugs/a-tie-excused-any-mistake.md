# A tie excused any mistake in its gradient

**How it showed.** With a tie in a maximum of maxima, a model that lost a derivative at each cut was "undecided", and gave its wrong gradient. So it was for 20 of the 27 maxima in `test_ties.py`.

**Found by** a tester, who saw that the allowance for a tie was 256 times the norm of all that the tie could move.

**Cause.** Only norms were compared, and a tie moves a gradient by about its own size.

**Fix.** The third run now moves every element that a tie reaches, and the others must agree as in any job. For that it shares a tie irregularly, so that no symmetry leaves a share as it was.
It also shares the later stages otherwise, by how many extremes each operand stands for (`ir/src/reference/stages.rs`). Those shares only mark elements, and no result has them.
A tie between the steps of a running maximum alone, which failed a right model, is now undecided too.

**Test.** `test_a_tie_excuses_no_mistake`, and the two of running maxima after it.

**Cost.** The third run has about fifteen more operations for each such extreme, which was not timed.

**What is left.** A mistake in the very elements that a tie reaches is still excused, and on level water those may be all. So is any mistake if the third run also rounds sums otherwise, or if the reference has
several ranks. A rounding can tip a kink in the job that the third run leaves alone, and ties between a reference's ranks are not moved, so the test would fail right models there.

A tester showed that a running peak which is kept by `where(now > peak, now, peak)` then failed, since the third run does not move such a choice. The test is now left out if the model compares a divided extreme with anything traced.

| Option | Against it |
|---|---|
| Share the job's ties as one rank does | It was built and [undone](ties-in-a-maximum-of-maxima.md). |
| A smaller margin, or one for each element | The third run is one draw. Among a million elements some move very little by chance. |
| Run both divisions again with no derivative at ties | It takes another run on all the ranks, and checks nothing of a misfit that is the maximum itself. Not built. |
