# A block's margin set off the careful adjoint

**Found by** an independent test of blocks.

**Seen.** A model with `log(h / z0)` always started again, though every depth was between 1 and 2. With a lake only the interpreter did, so one job had two checksums.

**Cause.** The margin reads as 0, so the logarithm is infinite there. Such an infinity sets off an alarm even with no cotangent, and the interpreter and the
engine added the alarms up over different cells.

**Fix.** Those alarms are a check of their own, which the pass `totals` keeps to the cells near water, as it does the count of kinks.

**Test.** `test_only_a_cell_of_the_grid_sets_off_the_second_start`, which also has a real zero start the job again.

**Cost.** One more total in each reversed stretch that has such an alarm. It was not measured.
