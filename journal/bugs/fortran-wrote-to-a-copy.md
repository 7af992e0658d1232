# A write went to a copy of a Fortran variable, or a copy lost its bounds

**Found by** an independent comparison of 0.5.0 with gfortran.

**How it showed.** `variables["mask"][0] = 0` in a hook did nothing, and nor did `call
decay(tracer(2))` if `tracer` gave a pointer. Between two calls of a library, `z(0:n)` became `z(1:n
+ 1)`, a CLASS became its declared type, and an array that was partly set became unallocated. A
VALUE argument came back changed.

**Cause.** A function's result was always stored anew, and what crosses to Python was only the
elements.

**Fix.** A pointer result is passed as the pointer. A dict carries the lower bounds, and the shapes
of what it leaves out, and one with another dynamic type is refused. What hooks have read is
compared at the end with what they were given, and a change that the program did not get back is
refused. Read-only arrays would have been simpler, but would have refused `variables["u"] *= 2`.

**Tests.** `case_storage`, `test_what_one_call_leaves_is_the_same_in_the_next` and
`test_a_change_to_what_a_hook_has_read_reaches_the_program_or_is_refused`.

**Cost.** A plain array that a hook reads is kept twice until its rank has been traced.
