# A river with no outlet had a pressure

**Found by** the review that listed the known bugs.

**How it showed.** Under `singular`, the residual was the whole inflow, with no message.

**Cause.** Each basin's mean was taken out of the right side, whatever its size.

**Fix.** A mean fails the job unless it is within the tolerance, or within the rounding of the terms that the right side is the sum of. Those are found by repeating its last sixteen operations with no signs, so the divergence of a projected flow still passes. `remove_mean=True` says that a mean is meant.

**Test.** `test_a_closed_basin_needs_an_outlet` and `test_a_right_side_may_be_all_rounding` in `python/tests/test_checked_solves.py`.

**Cost.** Those operations, two products and two sums for each basin. That was not timed. A right side that is all rounding needs the word if a loop, a branch or a message brought it.
