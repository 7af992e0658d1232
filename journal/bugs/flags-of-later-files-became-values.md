# Flags in a later one of joined files became values

**Seen.** A mean of sea ice took the flag 254 for a concentration of 2.54. So did a scaled array of a Zarr store, and one that was saved. 0.2.0 had refused some of these.

**Found by** a review of the known limits.

**Cause.** A changed array was accepted if the one file that xarray still named had no flags.

**Fix.** An array in memory that bears a range must be shown to be its file's own. Floats that were saved with a range of bytes or short integers need the word `valid_range`.

**Wrong guess.** A range of any integers on floats does not show arithmetic, since `valid_range = 0, 100` is common.

**Test.** `test_a_flag_in_a_later_one_of_joined_files_becomes_no_value`, `test_a_scaled_flag_that_was_saved_becomes_no_value`.

**Cost.** Arithmetic on such files, and joins of them, need `eb.open` even if they have no flags.
