# Weights with rows along `time` lost all their labels

**Seen.** If their latitude fell, the gradient was upside down.

**Found by** an independent test of inputs and results.

**Cause.** They were matched only if every axis had the output's own name.

**Fix.** They are [matched as every other array is](../one-reader.md). Only the axes that are left over go by position, and must lie as the model's do.

**Test.** `test_weights_are_matched_whatever_their_rows_are_called`.

**Cost.** None is known, and none was measured.
