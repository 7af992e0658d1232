# A root of zero lost its slope in `c * (1 + c)`

**Found by** the fix for [roots behind solvers and sums](roots-behind-solvers-and-sums.md).

**How it showed.** With `c = sqrt(h)` at 0, the square of `c * (1 + c)` had a slope of 0 after the state. A weir's `sqrt(h) * (1 + a * h)` hid its slope in the same way, where a bare `sqrt(h)` failed by name.

**Cause.** No product of two values that a root has moved was followed.

**Fix.** A factor with a level, which is a term that no root has moved or an `exp` or a `cos`, only weighs the other factor. Such a product or quotient is followed, and the job fails by the root's line. The mark is multiplied by the level, so it reaches the root only where the product's slope is really infinite. Two factors that both have a level, as in a Riemann solver, are left alone.

**Evidence.** Eight schemes with dry cells ran on the old and the new build, from three starts, with four misfits, on one and three ranks. Only two changed: a weir and a saturating uptake with an unguarded root of zero. Their gradients of 0 became failures. That includes a misfit of a conserved total, whose 0 was right.

**The review's 900 random expressions** at a root of zero gave none that became wrong. 194 went from wrong to a failure, 2 from wrong to right, and 20 from right to a failure. 31 stay wrong.

**Cost.** Those failures, and a second cotangent behind such products. An independent review found a guarded weir planned at 6.5 forward runs, where it had been 4.5. Its reverse pass took 0.43 s against 0.26 s, as medians of five on a busy machine. `test_a_weir_is_planned_within_five_forward_runs` is expected to fail.

**Left open at first.** The level had to be in sight, and a sum such as `h + c` passed for one. Both gave a slope of 0 for 1.

**Final fix.** The second cotangents are gone, and [the root itself fails](../roots-and-ties.md).

**Test.** `test_a_root_of_zero_that_moves_fails_wherever_it_goes` has all these cases.
