# A failure's outputs were those of a later case

**Seen.** A sweep filled one large array for each case, and the first error's `outputs` showed the last.

**Found by** an independent test of inputs and results.

**Cause.** The second run hashed the stream anew.

**Fix.** A stream [keeps its first hash](../one-reader.md#one-version-of-a-stream).

**Test.** `test_a_failures_outputs_are_of_its_own_case`.

**Cost.** None is known, and none was measured.
