# A limit anywhere in a model hid the curvature of a solve

**Found by** an independent test of products. No release had the bug.

**How it showed.** With `h = maximum(h, 1)`, `h * x = 1` solved by `conjugate_gradient` or `linear_solve`, and a misfit of `x**2`, `hvp` at `h = 2` was 0.125, for 0.375. Any kink that varied would do, however far off it was.

**Cause.** A Hessian's product restates the residual of the tangent's equation, from a copy of the instructions that made it. Where kinks are minded, a leaning's mark is added to that residual, and this was done after the copy. The copy's result was then a value from outside it, which ignored the solution and its tangent.

**Fix.** The copy gives the residual's tangent without the mark, as it did in 0.3.0. Only its derivative is used, and a mark has none. The solver's right side keeps the mark. Loops, branches, fixed points, messages and extremes add their marks inside the block that uses them, or before it.

**Test.** `test_a_limit_that_is_not_reached_changes_no_product`, whose three cases with a linear solve failed.

**Cost.** None is expected, since the products do the work that they were meant to. Speed was not measured.
