# A loop's value settles before its slopes, and nothing sees it

**Ended by** [a word on the loop](../slopes-of-loops.md), which took the place of the watch for warm starts. Its tests are in `python/tests/test_loop_slopes.py`. The rest of this file tells of 0.4.0, whose tests it names.

**Found by** an independent test of the core.

**How it shows.** Newton's method gives a slope of 0 in the cells that it leaves alone. A cold start on a uniform salinity gives `[1, 0, 0, 0]` for `[0.475, 0.207, 0.111, 0.207]`. A review added two from rest: Jacobi's method that tests inside `when` gives 14.09 for 12.99, and state that is derived from the unknown gives 0 for -3.53. Version 0.3.0 does the same.

**Cause.** Both are the derivatives of the turns taken. A call is judged by how far its whole state has moved.

**Fix.** There is none. [A turn on trial](../a-turn-on-trial.md) mended both, but made other gradients wrong.

**Tests.** `test_cells_that_a_turn_leaves_alone_have_their_slopes` and the one after it are expected to fail.

**Cost.** No fix is in place, so none has been paid.
