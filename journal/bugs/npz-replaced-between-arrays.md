# The command took arrays from two versions of an `.npz`

**Seen.** A file that was renamed over it while it was read gave a misfit of neither.

**Found by** an independent test of inputs and results.

**Cause.** The path was opened anew for each array.

**Fix.** It is opened once, and each thread has its own place in it.

**Test.** `test_an_npz_is_opened_once_for_all_its_arrays`.

**Cost.** None is known, and none was measured.
