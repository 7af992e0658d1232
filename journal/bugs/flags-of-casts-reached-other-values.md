# Flags reached the wrong values, or none

**Found by.** An independent test of the clients.

**Seen.** EN4's `PROFILE_PSAL_QC` removed good temperatures. A `POSITION_QC` on an axis of its own removed nothing.

**Cause.** A flag that named no variable was taken for one of whole points, and one on another axis was passed over.

**Fix.** A flag is of whole points only if its name has no other subject, or if a dict for `good` says so and it shares no word with a quantity. Beside a lone quantity that has no other flag, it is that one's. A flag on a strange axis of the points' length is refused, unless it is about a variable on that axis. A table of gauges had the same fault, and now refuses a flag with an unknown subject beside several quantities.

**Tests.** `test_a_flag_with_an_unknown_subject_is_asked_about` and those beside it in `test_observation_files.py`.
