# A job's own rows and checkpoint left no room for its result

**Seen.** A job on a disk of two and a half times its result took all its steps, and then waited for
room for ever.

**Who found it.** An independent test of jobs on small disks.

**Cause.** The rows of a result under 256 MiB stayed while it was stored, and so did the last
checkpoint and all that the epoch had resumed from. Each new try also needed room for the chunks
that it had stored already.

**Fix.** A result that finds no room has the ranks dismissed, and all checkpoints but the last
dropped. That one goes too if the result would then fit. A full shelf accepts a chunk that it has.

**Test.** The scene `own checkpoint`.

**Cost.** A fault between dropping the last checkpoint and saving sends the job back to its inputs.
