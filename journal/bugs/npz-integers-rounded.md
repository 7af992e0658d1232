# The command rounded large integers

**How it showed.** With a saved program, an `.npz` that held 2^53 + 1 was read as 2^53. Python refused the same file.

**Cause.** The Rust reader cast 64-bit integers to doubles unchecked.

**Fix.** It refuses what a double cannot hold, in Python's words.

**Test.** `test_integers_are_not_rounded` in `tests/test_strangers_files.py`. The fix cost nothing that was noticed.

**Found by.** The review of 282d52d that listed the known bugs.
