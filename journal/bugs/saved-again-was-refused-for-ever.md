# A file that was saved again refused error bars for ever

**Seen.** The message said to try again, which never helped.

**Found by** an independent test of inputs and results.

**Cause.** Every read was held against the times of the file's first opening.

**Fix.** Once a stream has its hash, that guards its values, and later reads are from the file as it then is.

**Test.** `test_error_bars_are_those_of_the_calibrations_forcing`.

**Cost.** This holds for a path. A dataset from `eb.open` must be opened again if the cluster has lost its values.
