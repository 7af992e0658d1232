# A calibration converged at a maximum

**Seen.** A wind that started at zero and acted through its stress was called converged at once, with no probe. So was one beside other inputs that were fitted.

**Found by** a tester of the clients.

**Cause.** Every probe went downhill, and a cell with no gradient has no such way.

**Fix.** Before a calibration ends by itself, each input's cells with no gradient take a short step each way. The gradient there shows which of
them lead down, and the search goes on from the lowest point along that way. Cells that the cost does not feel keep their values, unless the way down is through a product.

**Test.** `test_a_start_with_no_gradient_is_left_if_it_is_not_the_least`.

**Cost.** Two more gradients at the end for each input with such cells, as most fields that a few gauges see have.

**What is left.** A product of two cells of one input, both at zero, is left only if they should have the same sign.
