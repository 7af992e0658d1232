# Early sweeps passed the limit on repeats

**Seen.** Resumed jobs repeated a step up to 3.3 times with `--max-recompute 2`, and the manual was changed to say that the limit holds only for an unbroken run.

**The promise.** Release 0.4.0 never held a resumed job to the limit itself. Its worker skipped that warning after a resume, and no schedule could keep a limit of 0 once its snapshots are lost. But its manual
gave a bound: a loss makes a job repeat each remaining step *up to once more*. Only files that are damaged or have no room were exempt, and a machine with a damaged file lost its disk then too.

**Cause.** [Early sweeps](../survivors.md) took up to a quarter of the snapshots, whatever that cost. Of 6,000 random resumed schedules, 633 then cost over one more repeat a step than their plan's mean, and the worst
2.2 more. With 0.4.0's rule, which has no early sweeps, 70 did, and the worst 1.02 more. Those have a disk level, whose stretches were planned to cost a little more than the mean.

**Fix.** They first count the repeats on a copy of the cursor, and halve their room until the bound holds, or stay off. The same schedules then give the figures of 0.4.0's rule. The manual has its old words again.

**Test.** `a_loss_costs_each_remaining_step_at_most_one_more_repeat`, in `crates/schedule/tests/early.rs`.
