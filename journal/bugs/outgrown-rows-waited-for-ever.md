# A job whose rows outgrew every machine waited for a drained one

**Found by** an independent reading of the new rule that a lack of memory only delays a job, before
it was released.

**How it showed.** With one of two equal machines drained, the job stayed queued for ever.

**Cause.** Its memory at acceptance counted the drained machine, so the cluster seemed to have
shrunk.

**Fix.** A drained machine is awaited only if it is larger than any in service. A later review found the
same wait for a stopped machine. One machine gathers all the rows, so they now await only a larger one.
Late messages have the memory of all machines, so workers report them apart, and they await any.

**Test.** `test_rows_that_outgrow_a_machine_await_no_other_of_its_size`.

**Cost.** None is known.
