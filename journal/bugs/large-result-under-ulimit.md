# A large result could not be fetched under `ulimit -v`

**Seen.** The fetch ended with `Cannot allocate memory`.

**Found by** an independent test of inputs and results.

**Cause.** The client mapped the whole file to find its arrays, and Python mapped a whole array for each read.

**Fix.** The decoder seeks past the elements, and Python reads at most 16 MiB at a time.

**Test.** `test_python_reads_it_as_it_is_used`.

**Cost.** See [the figures](../one-reader.md#costs).
