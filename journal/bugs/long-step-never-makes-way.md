# A long step never made way

**How it showed.** A job with a long inner loop and no time loop held every core, and another user's job waited for all of it. So did a drain.

**Found by** the review of 282d52d that listed the known bugs.

**Cause.** A job moved only through a checkpoint, and its ranks never came to a boundary.

**Fix.** A job that is asked to make way or to leave a drained machine, and ends no step in 20 s, stops without one. Each time that it has made way since its
last checkpoint doubles the 20 s, or other users' jobs could keep it from ever ending its step.

**Test.** The simulation's scene `long step`. **Cost.** Such a job loses the work since its last checkpoint.

**A wrong guess.** The first script used a cluster of one core. There no job makes way, with steps or without, since that would only swap who has more.
On two cores the other user's job is now saved after 39 s, and before it still waited after 77.
