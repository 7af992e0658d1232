# Error bars were those of later forcing

**Seen.** After streamed forcing was doubled, an earlier calibration's bars were half as wide.

**Found by** an independent test of inputs and results.

**Cause.** The posterior's products hashed the streams anew.

**Fix.** A stream [keeps its first hash](../one-reader.md#one-version-of-a-stream), which the calibration shares with its products.

**Test.** `test_error_bars_are_those_of_the_calibrations_forcing`.

**Cost.** None is known, and none was measured.
