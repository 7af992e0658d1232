# A test counted the copies of another test's job

**Seen.** `test_tracers_are_fetched_by_parts_and_give_the_same_bits` failed a full run on an idle
machine. The nodes held 2.5 times its input, where under 2 is allowed.

**Who found it.** The project's CI.

**Cause.** The test was wrong. It adds up all the scratch files of a cluster that its module shares.
The test before it cancels a job, whose copies stay for 10 s. On a busy machine, compiling took longer
than that, so earlier runs passed.

**Fix.** Both tests wait until no copy is left before they submit. Their limits are unchanged.

**Cost.** The second test can take 10 s longer.

**Test.** Run in the reverse order, the two tests failed before the change and pass after it.

**The same mistake elsewhere.** All 164 tests in `tests` that share a cluster were then run in a shuffled order.
One more depended on its place: `test_every_route_and_field_is_in_the_manual` took the error of a later
test's failed job for fields. It now reads a stage as one value, and checks the same fields as before.
