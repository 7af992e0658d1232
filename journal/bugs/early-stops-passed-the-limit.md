# Two kinds of early stop passed the limit on repeats

**How it showed.** A loop with `until` that stopped just after a state was due on disk repeated each step 2.81 times, for a limit of 2. A job that is compared with another run passed its limit too, if it stopped early.

**Found by** a tester of [the fix for early stops](steps-never-taken-paid-for-repeats.md), and by that fix's author.

**Cause.** A state waits in memory until the messages that cross it have come. The end of the loop dropped it, and with it a 64th of the disk level. Loops that stop together were judged only at their greatest counts.

**Fix.** A loop that stops waits until every rank is past that state, and writes it. For loops that stop together, the planner tries the end of each stretch of each loop.
A stretch's repeats are convex in its length, so no stop between those is worse. That is `schedule/src/stops.rs`.

**Tests.** `a_loop_that_stops_just_after_a_state_on_disk_repeats_no_more_than_planned` and `ranks_that_stop_anywhere_keep_every_state_on_disk` in `runtime`.
In `schedule`, `the_limit_on_repeats_holds_for_loops_that_stop_together` and `loops_that_stop_together_are_judged_by_their_worst_stop` try every stop. The second also shows that the planner's figure is exact.

**Cost.** A compared job whose loop may stop can need more memory. A schedule with a disk level, or over 256 stored states, is taken to be as steep everywhere as it is anywhere, which keeps planning quick and may ask for a little more than it must.
