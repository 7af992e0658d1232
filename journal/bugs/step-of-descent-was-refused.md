# `at(x - step * gradient)` was refused for its units

**Seen.** The model had looked at the units of `x`.

**Found by** a review of the readers.

**Cause.** With a plain `x`, xarray gives the difference the gradient's units.

**Fix.** New values may bear exactly the units of their input's gradient.

**Test.** `test_a_step_of_descent_is_in_its_inputs_units`.

**Cost.** None.
