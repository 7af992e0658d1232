# A machine that fits a job's own ranks is too small to compare it

**How it shows.** A rod of 4 million cells on two ranks is refused on a machine of 480 MiB. **Found by** a test of refusals.

**Cause.** Its plan takes 384 MiB alone, 432 MiB with `compare="forward"`, and 640 MiB with the whole comparison. The first rank makes the serial run in 448 MiB, and the machine keeps
room for the other's fullest phase too.

**Fix.** There is none. A machine could keep room only for its ranks' sum in each phase. That was
not built, since it would only move the limit: the serial run holds the whole state in one process,
which ranks on several machines never do, and even here takes more than both ranks together. To
compare less unasked was [a bug](comparison-dropped-in-silence.md). So the job is refused before it
starts, with the word that settles it.

**Test.** `test_machines_that_fit_the_jobs_own_ranks_have_room_to_compare` is expected to fail.

**Cost.** No fix is in place, so none has been paid.
