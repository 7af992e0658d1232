# A cycle stopped at a quiet window, or at a gap in a gauge

**Found by.** An independent test of the clients.

**Seen.** One trace refused a window with no points, or with a restart that bore its date. It refused a window in which a gauge had a NaN, and a gauge with only gaps could not be run at all.

**Cause.** The search for other sets of observations built the names of all the inputs into the program. A gauge's rows without values were dropped, which changed the shape of its readings.

**Fix.** A program notes only the sets and the gauges' quantities. `with_gauges` keeps a gap's row as NaN, and takes an empty table. If some row without a value cannot be timed or placed, it leaves all such rows out as before, so no table that was read is now refused. A `good` that keeps no value is still refused: a first version dropped such a gauge in silence, as an independent test showed.

**Tests.** Those from `test_inputs_that_a_model_does_not_read_may_come_and_go` on, in `python/tests/test_windows.py`.

**Cost.** Gaps take room among the inputs, and a table that is refused is read twice.
