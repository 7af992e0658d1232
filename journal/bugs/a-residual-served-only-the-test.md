# A residual served only the test

A loop carried a bound on its residual beside its level, shrank the bound in each turn, and tested
only that. It was not asked for [its slopes](../slopes-of-loops.md). From a start at its answer it gave
a gradient of 0 for -4, and counted no kink.

The question looked at *active* state, which both varies with `wrt` and moves the misfit. The bound
moves nothing but the test. Now the tested state need only vary, in a loop that has some active state.

The test is `test_a_loop_that_tests_its_state_needs_the_word`.
