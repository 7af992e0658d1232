# A right model failed its comparison by a diagnostic of conservation

**Found by** an independent test of the stricter comparison of outputs, which had caused it.

**How it showed.** A model recorded the drift of a conserved total, squared, in a norm or a
logarithm, from a branch, or as the worst so far. One rank had exactly 0 and four had 1e-30, so the
job failed.

**Cause.** The magnitude of a number's terms was followed only to first order, which gives a square
of zero no allowance, and not at all through functions, branches or the state.

**Fix.** A value that comes from a total now stands for an interval, in products, roots, continuous
functions and extremes. A branch hands its results' magnitudes out. A time loop carries one for each
number that only gathers a total or an extreme and feeds nothing else, so rounding that grows is
still not excused.

**Test.** `test_a_function_of_a_drift_that_is_only_rounding_passes_and_hides_no_leak`, whose seven
cases failed before, and `test_a_number_in_the_state_that_makes_rounding_grow_gains_no_allowance`.

**Cost.** The run on one rank does a few more operations for each output. That was not timed.

**Wrong guesses.** A second-order term was thought to let fill values excuse mistakes. It would, but
the difference of two fill values comes from no total, and so need not get that term.
