# A job gained nothing while faults kept coming

**How it showed.** Every disk was full for a moment of a reverse sweep, so the job shed its forward checkpoints. From then on each epoch
repeated the same first steps and was killed before it had reversed one, and the twentieth failed the job. The same happened with all
checkpoints kept, if faults came sooner than the steps between two of them could be repeated.

**Found by** the review of 282d52d that listed the known bugs.

**Cause.** Checkpoints were taken only before a step of the first pass, or before a reversed one.

**Fix.** A resumed epoch also has a boundary at each state that it makes for the first time. A checkpoint there is only ever loaded, as one of the
first pass is, so no epoch begins among repeats. The ledger keeps these most densely where the reversal goes next.
[The options](../recovery.md#checkpoints-among-repeats).

**Tests.** `a_resumed_reversal_saves_the_states_that_it_makes_again` in the runtime, `states_that_repeats_make_are_kept_most_densely_where_the_reversal_goes_next`
in the controller, and the simulation's scene `steady faults`. The random programs' crashes take such checkpoints too.

**Cost.** An unbroken run takes none. After one, repeats that kept payloads would serve use the network for a few steps.

**What failed.** Taking every checkpoint that fell among repeats made `squall` slower: 2 of 8 seeds failed, where none of 5 had.
Most were taken a few steps before one that would have saved the reversed steps too.

A tester then found that the fix could spoil later checkpoints. They shared the fixed parts of the epoch's first, which a full disk shed if it was among
repeats, so the next loss sent the job back to its inputs. Nothing is now shared from such a checkpoint, and each writes its fixed parts until the epoch has another.
The scene `shed repeats` has it.
