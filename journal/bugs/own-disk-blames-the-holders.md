# A machine blamed an input's holders for its own disk

**How it showed.** Jobs went back five to seven times to a machine that could not write its copy of an input.

**Found by** a tester of operations, with the check of the promises.

**Cause.** The errors of reading a chunk and of writing it were one kind, and all counted as holders that are away. That also started the time after which a job gives up a checkpoint.

**Fix.** An error of the copy blames the machine at once.

**Test.** The simulation's scene `flaky disk`.

**Cost.** One passing error makes a job shun that machine for a minute.
