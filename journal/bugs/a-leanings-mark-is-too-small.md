# A leaning's mark keeps too little

Only version 0.4.0 had this.

**Found by** an independent review of a fix to `hvp`.

**How it showed.** Each case is an `hvp` at `u = 0`.

- `abs(laplacian(x))` takes the wrong side of its tie if `x = u * u` has passed through the state. The product is wrong, with no failure.
- `abs(x)` has a product of 0 if `x` solves a system whose sides are both scaled by 1e9, with `u * u` on the right. It is right with 1e6.
- A rigid lid that is driven by `u * abs(u)` fails with "did not converge".

**Cause.** Where only the second order breaks a tie, a subnormal mark in the tangent carries the side. It keeps a sign and no size, and can underflow. In the third case, by reading alone, the right side is all marks, and its mean is removed before it is scaled, to about seven digits.

**Fix.** The marks are gone. A tie that the tangent leaves [has the gradient's convention](../roots-and-ties.md#ties) wherever it lies, and counts as a kink. The lid's right side is then exactly zero.

**Test.** `test_a_tie_of_tangents_has_the_same_convention_behind_the_state` and `test_a_rigid_lid_has_its_curvature_in_a_calm`.
