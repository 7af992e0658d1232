# A calibration converged at a maximum

**Seen.** A wind that started at zero and acted through its stress was called converged at once, with no probe. So was one beside other inputs that were fitted.

**Found by** a tester of the clients.

**Cause.** Every probe went downhill, and a cell with no gradient has no such way.

**Fix.** Before a calibration ends by itself, each input's cells with no gradient take a short step each way. The gradient there shows which of
them lead down, and the search goes on from the lowest point along that way. Cells that the cost does not feel keep their values, unless the way down is through a product.

A step of 1e-30, or of 1e-12 of the value, serves a function that saturates in a small unit. Cells that have moved onto its plateau are
brought back to its edge by bisection. For a product that should be negative, one cell's step is turned, and then
conjugate gradients seek a way in which the cost curves down. If the model fails on one side, the cells are halved until those that it fails at are known.
If 48 probes do not find them, the end is not called converged.

**Test.** Those from `test_a_start_with_no_gradient_is_left_if_it_is_not_the_least` on, in `test_convergence.py`.

**Cost.** Four more gradients at the end for each input with such cells, as most fields that a few gauges see have, and more if the cost feels them.
A large field that rests at zero, acts above it and fails below it, needs `bounds` to be called converged.

**What is left.** No number of probes shows that a level point is a least. A way down is missed if six probes do not find it among stiffer terms.
So is one through a cell that acts only on the side where another cell fails. On its other side it looks like land. Sifting land too
took a tester's ordinary field from 11 gradients to 63, and left it not converged.

**What failed.** A second tester showed three starts that the first fix missed: a flat field that acts through its differences, a product
with a prior, and an input whose unit is far below its scale. The step is now uneven, and is shortened where the cost does not climb as a parabola.
A third showed that a penalty on roughness resists the uneven step, so an even one follows it if the cost felt anything.

**With a prior,** a second tester showed, land was sifted after all, and a calibration at its least took 67 gradients and did not converge. The prior's
own slope is now left out of that test. `test_land_that_fails_below_zero_needs_no_bounds` has both cases.

**The sifting is gone.** No probe tells land from a cell that acts only on the side where another fails, so it could still call a maximum converged. Now any failure that keeps a
cell with no gradient from being tried leaves the end not converged, and the reason names `bounds` and `mask`. The tester's field of land needs one of them, and then converges in under 25 gradients.
