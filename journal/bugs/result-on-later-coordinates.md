# A result had the coordinates of a later case

**Seen.** After `dataset["lon"] += 5`, every earlier job's result had moved too.

**Found by** an independent test of inputs and results.

**Cause.** A label held a view of the user's coordinates.

**Fix.** It holds a copy.

**Test.** `test_a_result_has_the_coordinates_that_its_job_had`.

**Cost.** The memory of one copy of the coordinates.
