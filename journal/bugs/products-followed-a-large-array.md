# Products followed later changes to a large input

**Seen.** From 8,388,608 elements on, a change to the caller's array after `eb.linearize` changed every product.

**Found by** an independent test of inputs and results.

**Cause.** A stream was hashed anew for each job.

**Fix.** A stream [keeps its first hash](../one-reader.md#one-version-of-a-stream).

**Test.** `test_a_linearization_keeps_its_forcing`, `test_an_objective_goes_back_to_its_first_forcing`.

**Cost.** `eb.linearize` reads its streams at once. Its products no longer do.
