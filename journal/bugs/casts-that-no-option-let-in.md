# No option let some ordinary casts in

**Seen.** `missing=999` also blanked a true depth of 999 m, so the set was refused. One point below the model's sea floor failed the job, and `drop_outside` could not find it.

**Found by** an independent test of the clients, and a review of the known limits.

**Cause.** `missing` was for all the variables at once. The floor was known only inside the model.

**Fix.** `missing` may be a dict, and `floor` names the input with the sea's depth. Each message names its option.

**Wrong guess.** Neither can be settled unasked. A depth of 999 may be a gap, and points that a run left out as its cells dried would change the misfit's terms during a fit.

**Test.** `test_a_mark_may_be_for_one_variable`, `test_points_below_the_floor_can_be_left_out`.

**Cost.** One more option.
