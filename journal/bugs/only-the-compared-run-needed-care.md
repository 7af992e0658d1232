# A huge divisor on one rank alone failed a right model

**Found by** an independent test of rank counts.

**How it showed.** A model whose serial form met a divisor of 1e200 was told to look for a wrong
exchange.

**Cause.** The compared run had the plain adjoint, and its alarms were ignored.

**Fix.** The compared run always has the careful adjoint.

**Test.** `test_a_huge_divisor_on_one_rank_alone_fails_no_job_and_changes_no_bit`.

**Cost.** That run is slower to compile and to reverse, in a model with many divisions. It was not
timed.

**Wrong guesses.** Starting the whole job again on such an alarm passed the case, but then a
comparison could change the job's bits, on which calibrations rely.
