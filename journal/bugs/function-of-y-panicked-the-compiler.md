# A function of y panicked the compiler

**Found by** an independent test of gradients.

**How it showed.** A model divided by a Coriolis parameter for each row, and made a quadratic drag or a
speed of the result. Ebbtide panicked with "rules keep types". From 2,048 cells on it did so while
tracing, so forward runs failed too.

**Cause.** On blocks, a number for each row is a *line*, which may meet a field only once it has been
broadcast. The rules for poles and roots carry what they know of a value through a broadcast unchanged,
and so chose between a line and a field.

**Fix.** The adjoint's emitter broadcasts any line that an elementwise operation takes with a field.
That covers every rule, and not just the one that showed it.

**Tests.** `test_a_function_of_y_may_lie_under_a_root_or_a_pole`. The random models of
`blocks_fail_and_count_kinks_only_where_plain_ranks_do` put lines under roots and poles too.
