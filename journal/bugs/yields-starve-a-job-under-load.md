# Yielding starved a job under heavy load

**Seen.** `test_heavy_load_is_no_failure_and_hides_none` passed its limit of 240 s on a Zen 5, in a
full run and alone, and so did 12df1ba. 282d52d just passed. Three workers shared a core with eight
busy loops, and each got 1.7% of it.

**Found by.** The full test run.

**Cause.** An idle thread yields while it spins. On a crowded core each yield lost it a whole round
of time slices, for every message, where a sleeping thread is run as soon as it is woken. Longer
compiles then took the test past its limit.

**Fix.** A thread whose yield has taken over 2 ms sleeps without spinning for twenty times as long,
and for a second at most.

**What failed.** A higher priority of the test run was suspected first, but it failed without that too.

**Test.** That test, unchanged. Its forward sweep took 14 s, against 58, in one run each.

**Cost.** One more reading of the clock for each yield. The main job was not timed with it.

**How near the limit is.** The 240 s are for each wait, and not for the test. In a run of 284 s, on a machine with a load average near 300, the longest waits were 106 s for the first
job and 71 s for the next reverse sweep. A second run, with a stopwatch on each process, had 96 s for the first job. Of that, 46 s went to the rest of `rustc`'s 11.6 s of work
at a tenth of a core, and 50 s to the sweeps, in which each of three workers used 2.5 s. No time went to waiting, so nothing was changed.

**Looked at again, after a run that did not end.** On 1bae5f4c, plain ranks passed seven runs of seven, in 265 to 377 s, at load averages of 30 to 140. The two whose logs I read had no stall
and no needless recovery. Their longest waits were 113 and 163 s. Most of that is `rustc` at a tenth of a core, and the test pays it twice, since its four jobs have different kernels. The full
run that seemed to hang had begun this test last, and ran out of time. The earlier failure at 240 s did not repeat. A core that is half again as slow as in the worse run would explain it.
