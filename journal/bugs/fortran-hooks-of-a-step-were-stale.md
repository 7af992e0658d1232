# The hooks of a Fortran step saw the wrong counter, and froze Python's state

**Found by** an independent test of the clients.

**How it showed.** In `each`, `eta(mod(step, 2))` was the old time level. A `forcing` that drew from
an iterator had its first value in every turn, and an `each` that kept the last value kept the
first.

**Causes.** The counter was advanced before the hook. And the hooks are traced once for all steps,
but lacked the guard that a loop's body has.

**Fix.** The hook comes before the counter and the loop's test, and both hooks are called through
that guard.

**Tests.** `test_the_hook_each_sees_the_counter_of_the_turn_that_it_follows` and
`test_the_hooks_of_a_step_may_not_count_on_the_state_of_python`.
