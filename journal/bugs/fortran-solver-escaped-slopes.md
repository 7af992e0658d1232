# A Fortran solver had no slope, and no question was asked

**Found by** an independent comparison of 0.5.0 with gfortran.

**How it showed.** Newton's method started at its answer, and stored its residuals by its counter.
The gradient was 0 for 0.25. Loops that skip their converged turns, and bisections, were not asked
about either.

**Cause.** For a loop that is unrolled, the tracer had a rule of its own, which took any loop with
its counter in a subscript for a search.

**Fix.** That rule is gone. The tracer finds the tests that rest on what earlier turns stored, and
hands them to the rule for all loops, as [the design](../fortran.md#unrolled-loops-and-their-slopes)
tells.

A counted loop of JAX's is unrolled too, and an independent test found that its bisection had a slope of
0. If its body has a test, its last turn is now a loop of the program's, which the same rule judges.

**Tests.** `test_a_counted_solver_needs_its_slopes`,
`a_loop_needs_its_slopes_if_a_test_of_its_state_ends_it_or_skips_a_turn` and
`test_a_loop_needs_its_slopes_only_for_inputs_that_its_test_rests_on`.

**Cost.** Sub-steps that hold a dry cell still, and a search that tests a running sum, now need the
word, as they do in Python. A run without a gradient no longer does.
