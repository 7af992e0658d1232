# Idle machines were held for a job that could not run

**Seen.** A job waited for a large machine that was down. Another user's job did not start on the small
one, though that stood idle.

**Who found it.** An independent test of the queue.

**Cause.** The first job tried the machines that were up every 3 s, and the queue kept them for each try.

**Fix.** A job that has found the best of them [too small](small-machines-fail-accepted-jobs.md) leaves the
queue until the machines change. An embedded node does not stay for such a job either.

**Test.** `test_the_machine_that_can_gather_the_result_gets_the_first_seat_back`.

**Cost.** None that was measured.
