# A job that no disk could hold started again for ever

**Seen.** One job had 300 MiB of late messages on a disk of 100 MiB. Another had an input that
fitted in the store, but not a second time as its working copy. Both said that the disk was full,
though nothing else used it.

**Who found it.** The review that listed the known bugs, and an independent test of jobs on small
disks.

**Cause.** A small disk was not told from a full one.

**Fix.** When a job has filled every machine's disk in turn and gains no ground, its lead dismisses
the ranks and looks at the disks. If all but its own inputs and checkpoint takes under a sixteenth
of them, besides their reserves, it fails with a message that says so. It keeps its checkpoint.

**What went wrong.** The look takes 5 s, and at first came at every try, which the scene `full`
showed to be too slow. It now comes at the second, third, fifth, ninth and so on.

**Test.** `test_an_input_that_fits_only_once_fails_its_job_by_name`.

**Cost.** Beside more data than that, such a job still waits for room, since the data may be
removed. [A later fix](size-judged-by-others-data.md) replaced this look at the disks.
