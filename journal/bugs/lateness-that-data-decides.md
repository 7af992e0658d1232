# A job stopped for late messages though a schedule had room for them

**How it showed.** A delay line whose length an input gave was accepted, and then stopped for memory, in a budget that the same line
of a fixed length ran in. So did a line of fields that was first filled with short messages, if its waits named no tag. With snapshots on
disk the job ran, but states outgrew their slots, so it repeated more than `--max-recompute` allows.

**Found by** the review of 282d52d that listed the known bugs. The developer of jobs found the slots while fixing it.

**Cause.** The plan gave snapshots all the room that the program did not show a need for, and the stop counted as the model's failure.

**Fix.** The stop is a setback that carries the rank and the bytes, and the job is [planned again](../late-messages.md#planning-again).
A plan with snapshots on disk gives a backlog no room beyond their slots. Waits for any source or tag take the oldest message, so the
plan now follows them in order, wherever each wait accepts all of a stream's messages or none.

**Tests.** In `runtime/tests/runtime/backlog.rs`, the two that were expected to fail, and four more. The simulation's scene `late mail`, and
`test_a_delay_that_an_input_decides_runs_within_its_budget`. The test of the final stop now has a budget of 4 piles of messages, since 10 are enough.

**Cost.** Such a job starts again from its inputs a few times, in each gradient of a calibration. One that missed narrowly took 12. Going on from a
checkpoint would be quicker, but a rank whose room has shrunk could then pass its budget in repeated steps, which are not held to it. The ledger's format changed.

**What failed.** At first a rank got the same room in both sweeps. A sender with a large state, which holds only cotangents, was then charged
for them in every snapshot, and a job that fitted was stopped.

**What is left.** If no schedule within the budget has room, the job stops when that is found, and not before it starts. Only running it
can tell. Refusing by the most that data could ask for would refuse every model that receives under a condition on its state.
Keeping late messages on disk would let such a job run, and was not tried.

A tester of the fix showed that the same line outgrows its plan again as cotangents, 40% into a reverse pass, and
that the steps of earlier attempts are not counted. A ring of 12 late ranks takes up to 11 plans, and does not run in 8 piles
of messages. Both have a test that is expected to fail.
