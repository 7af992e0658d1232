# Smoothing went along the wrong axis of a transposed input

**Seen.** With a control stored as `(lat, lon, time)`, `smoothing=(0, 0, 2)` smoothed along longitude. A refusal also named the wrong cell.

**Found by** an independent test of inputs and results.

**Cause.** Both counted in the model's layout.

**Fix.** Both count as the input is stored, like every other setting.

**Test.** `test_smoothing_and_refusals_count_axes_as_the_input_is_stored`.

**Cost.** A program that gave the lengths in the model's order must reorder them.
