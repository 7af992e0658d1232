# A logbook answered for a model with another bound on its messages

**Seen.** After `comm.bounded` was raised, a calibration got the old model's failures from its
logbook, and ended at 4 for 7.5.

**Cause.** The logbook's hash picked a rank's types and instructions, and left out its bounds.

**Fix.** It hashes each rank's whole program, as a job's id does, less the source positions. It also
covers the blocks' frame, and a comparison's fallbacks, own terms and excused checks.

**Test.** `test_a_logbook_does_not_answer_for_a_model_with_another_bound`.

**Cost.** Older logbooks are not found again, as after any change of the engine's version.

**Found by.** An independent test of calibrations and their error bars.
