# A calibration that made way computed its gradients again

**Seen.** Under a quota, a detached calibration that gave another user a turn went back to its first
gradient. So did one whose node was stopped.

**Found by.** A review of the rule that calibrations take turns, before it was released.

**Cause.** A search kept no state, and retraced its steps through saved gradients. A quota deletes those.

**Fix.** The leader asks a search to make way, as it does any job. The search then has its state stored as
the job's one checkpoint, with what the first events or runs have answered to its open question. A drain
or SIGTERM does the same. Its holders are awaited as a checkpoint's are, since a review saw it dropped when
they started 8 s late. A state that is lost, or is another build's, only means retracing.

Sparing such searches would have kept the other user waiting for good. Storing the state after each gradient
would cost the main job 0.7 GB every time.

**Tests.** `test_a_turn_repeats_no_gradient_under_a_quota`, and
`test_nor_does_a_stop_and_the_bits_are_the_same` for two events and both methods, and
`test_its_state_is_awaited_from_a_node_that_starts_late`.

**Cost.** Each turn writes the state twice, outside the quota. A search that comes to no gradient holds a
drain up for 20 s.

**A race that remained.** A search that resumed asked again for the gradient that it had been waiting for. If that job
ended between the question whether it was saved and the reservation of its inputs, the reservation took it for one that
had been read, and gave it up to the quota. A pause of 1.5 s at that point showed it at once. Such a search now joins
the job with the inputs that it holds already. No test can put that pause there.

## What is left

After a crash it still retraces from its last state, and after a cancellation from the start, and computes what
the quota has taken. `test_nor_does_a_crash_or_a_cancellation` shows both on a real node, and is expected to fail.
That costs only time. A search hands over its state only as it ends, so to store one on the way needs a new
exchange with its worker, and a rule for how often. A cancellation ends the epoch in the ledger before the search
hears of it, so it would need a second phase. Neither was built.
