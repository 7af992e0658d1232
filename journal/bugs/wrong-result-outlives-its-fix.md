# A wrong result outlived its fix

**How it showed.** A job's id held a version of the numerics that was raised by hand. A mended engine gave a job the id of its old
wrong result, and returned that as `reused`. A logbook replayed it. Commit 993d2eb had changed bits without raising the number.

**Cause.** The only guard was a test that pinned two programs' checksums, so a change to any other program went unseen.

**Fix.** `NUMERICS_VERSION` is now the hash of the engine's sources, the worker's included. Nobody has to remember it.

| Option | Why not |
|---|---|
| Pin more programs | A fix is, by its nature, for a program that no test had. |
| Keep the number, and pin the sources' hash beside it in a test | Every commit to the engine would edit that line, and would soon do so without thought. |

**Test.** `crates/ebbtide/tests/numerics.rs`.

**Cost.** Any upgrade that touches the engine, if only a comment, computes repeated jobs and resumed calibrations again. Old results
keep their ids. The hash does not cover libraries; the engine's elementary functions are its own.

**Found by.** The review of 282d52d that listed the known bugs.
