# Three documented calls were refused

**Seen.** They were `eb.Job(id, inputs=events)`, `eb.submit(..., progress=False)`, and observations in a dict whose dates have a zone. A calibration of a control with 8 million cells was also refused its own inputs.

**Found by** an independent test of inputs and results.

**Cause.** Each was missing from its function. A large control was compared with its calibrated values, and not with its start.

**Fix.** They are accepted.

**Test.** `test_a_calibration_is_fetched_with_its_events`, `test_dates_may_have_a_zone_in_a_dict`.

**Cost.** None is known, and none was measured.
