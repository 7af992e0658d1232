# Repair was slow while a node kept restarting

**How it showed.** The simulation's `churn` failed on 8 of 77 seeds, just past its limit of 60 s.

**Found by** the review of 282d52d that listed the known bugs.

**Cause.** A call to a node that had lost power was given up only once the leader declared it down, which never happens if it is back within 4 s. Repair waited for that call.
And it sent 16 chunks at a time, however small, so most of its time went on round trips.

**Fix.** A call also ends when its node is heard to have started again. Repair bounds the bytes that are in flight, as before, and not the chunks.

**Test.** `churn`. Before, four seeds took 27 to 62 s for a stage, and one did not finish its first. Ending the call alone gave 29 to 52 s on six.

**Cost.** None was seen. Sending a whole batch at once gave 15 to 40 s, but failed the test of the store that keeps a turn short, so 32 go together.
