# A model with a fixed layout ran uncompared

**Found by** an independent test of the known issues.

**How it showed.** A port from MPI laid its ranks out in rows of eight, and took each rank's own mean
where the whole mean was meant. Its misfit of 2,728 came out as 40 on 8 ranks and as 8 on 16, with
only a warning.

**Cause.** The search for a run to compare with gave up after four ranks, and the job then ran anyway.

**Fix.** The search goes on until the model can be traced, through each count up to 32 and then the
divisors of the job's count. Trying every count would trace N² / 2 ranks of a model that fails only
on its last rank. A job with nothing to be compared with is refused until it has `compare=False`.

**Test.** `test_a_fixed_layout_is_compared_with_the_fewest_ranks_that_fill_it`.

**Cost.** A model that is written for just one rank count needs the option. One that can be traced on
five or more ranks now pays for a comparison.
