# Conjugate gradients refused boundary values in rows of the identity

**Found by** the testers of [the check of symmetry](symmetry-that-was-not-tested.md).

**How it showed.** A wall whose value was not zero failed the solve, and the gradient for it failed too. So did that for an island, if a wall was read elsewhere.

**Cause.** Other rows read such a row's unknown, so the matrix is not symmetric, and a rule has no transpose to mend that with.

**Fix.** The solver finds those rows, and moves their values to the right side of the others. That is ordinary traced work, so its adjoint supplies the transpose. Solving for the walls first was the first plan, but it loses the slope for a coupling that happens to be zero.

**Test.** `test_identity_rows_may_hold_boundary_values`, the one after it, and `test_no_wall_spoils_an_island`.

**Cost.** Six more products and two sums in each solve, and two selections in each iteration, unless `singular` is `True`. The reverse pass repeats the products, and a step keeps two numbers and any halos for them. At first it kept a whole field. None of that was timed.
