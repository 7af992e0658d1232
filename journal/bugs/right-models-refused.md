# Right models were refused

**How it showed.** Halos by hand with a spin-up, a partition from a file, and a server rank were all refused.

**Found by** the review of 282d52d that listed the known bugs.

**Cause.** A trial that could not decide refused, and a trace on one rank was taken for the whole model even when it was only a part.

**Fix.** Where a job can be compared, what looks wrong only supplies the line for a failed comparison. A trace that leaves inputs unread or messages unanswered is no reference.

**Test.** `test_a_server_alone_is_no_reference` and the next in `python/tests/decompositions/test_standing.py`, and `test_a_mistake_that_never_acts_is_no_reason_to_refuse`.

**Cost.** A wrong model now fails after its run, and no longer while it is traced.
