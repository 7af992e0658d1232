# A calibration shared the user's arrays

**Seen.** A later change in place to an input changed the fields of a finished calibration. A whole
field lost its values outside the free cells.

**Found by.** A tester of the clients.

**Cause.** Inputs were views, and a field was packed into a vector first.

**Fix.** An objective copies the inputs of `wrt`, and sets a whole field as it is given, but for
NaN.

**Test.** `python/tests/test_objective_inputs.py`.

**Cost.** One copy of each input of `wrt`.
