# A calibration converged at a maximum

**Seen.** A wind that started at zero and acted through its stress was called converged at once, with no probe. So was one beside other inputs that were fitted.

**Found by** a tester of the clients.

**Cause.** Every probe went downhill, and a cell with no gradient has no such way.

**Fix.** Before a calibration ends by itself, each input's cells with no gradient take a short step each way. The gradient there shows which of
them lead down, and the search goes on from the lowest point along that way. Cells that the cost does not feel keep their values, unless the way down is through a product.

**Test.** `test_a_start_with_no_gradient_is_left_if_it_is_not_the_least`.

**Cost.** Two more gradients at the end for each input with such cells, as most fields that a few gauges see have.

**What is left.** A product of two cells of one input, both at zero, is left only if they should have the same sign.
A cell at which the model fails on one side of zero keeps the others from being tried on that side, unless it has a bound there.

**What failed.** A second tester showed three starts that the first fix missed: a flat field that acts through its differences, a product
with a prior, and an input whose unit is far below its scale. The step is now uneven, and is shortened where the cost does not climb as a parabola.
A third showed that a penalty on roughness resists the uneven step, so an even one follows it if the cost felt anything.
