# A named model kept an old copy of its own file

**Seen.** A table that the model opened at its top was replaced, and the second run had the first one's result.

**Found by** an independent test of inputs and results.

**Cause.** The model's dropped modules waited for the collector with the file open, and HDF5 answered from that handle's cache.

**Fix.** They are collected before the next import.

**Test.** `test_a_named_model_reads_its_own_files_afresh`.

**Cost.** A full collection for each named trace after the first. See [the figures](../one-reader.md#costs).
