# A loop's value settled before its slopes, and nothing saw it

**Found by** the fix for warm calls, and an independent test of the core.

**How it showed.** Implicit steps that began in balance lost the slopes of those steps. Newton's method gave 0 in the cells that it left alone. A cold start on a uniform salinity gave `[1, 0, 0, 0]` for `[0.475, 0.207, 0.111, 0.207]`. Meanwhile `jvp` failed after one sound turn of Newton's.

**Cause.** A call was judged by how far its state had moved, and by where its start came from.

**Fix.** [A turn on trial](../a-turn-on-trial.md), where the options and the cost are too.

**Wrong guess.** At first the older rules still judged a call that had been settled. In a steady run only the walls' cotangents reached the first step, which then seemed warm.

**Tests.** `test_implicit_steps_may_begin_in_balance`, `test_a_sea_at_rest_spreads_the_slopes_of_its_start` and those after it.
