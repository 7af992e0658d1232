# An edit to a module that is loaded by its path was missed

**Seen.** Cases that were written within one second got an earlier case's result.

**Found by** an independent test of inputs and results.

**Cause.** Cached bytecode was passed over only for modules that a finder had found.

**Fix.** While a named model is traced, Python's loader itself compiles the user's files from source.

**Test.** `test_a_named_model_reads_its_own_files_afresh`.

**Cost.** None is known, and none was measured.
