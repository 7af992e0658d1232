# A random program's run through crashes timed out on a busy machine

**How it showed.** Seed 90 failed once with "through crashes: timed out", at a load of 600, and passed 45 times alone. **Found by** a developer.

**Cause.** The test steps its workers at random on one thread, and yielded whenever the one that it picked was idle, though another could move. That seed yielded
269,000 times. Alone that took 0.2 s, but beside three busy processes on one core a yield took 7.5 ms. We did not see the timeout again ourselves, so this is the likely cause, and not a proved one.

**Fix.** It yields only after 32 idle turns in a row. The seeds, the draws and the limit of 120 s are unchanged. Beside those three processes it then yielded 1,760 times in its first 18 s, and was 84% done.

Later that seed took 7 to 8.5 s in each of ten runs on one core, at a load of 445.

**Test.** None of its own, since it is a matter of timing.

**Cost.** None to the product, since only the test changed. While all its workers wait for a delayed message, the test's thread spins for 32 turns before it yields. That was not timed.
