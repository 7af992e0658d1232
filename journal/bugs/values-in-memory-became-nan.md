# Cells that were set to a file's fill value became NaN

**Seen.** An array came from a file whose `_FillValue` is 0. The cells that a user then set to 0 reached the model as NaN. 282d52d read them rightly.

**Found by** a tester of the clients.

**Cause.** The fix for marks in single precision compared unpacked floats with every mark, and so with those that xarray had applied already.

**Fix.** A mark that is in the encoding, and that xarray would have matched, is not applied again.

**Test.** `test_a_cell_may_be_set_to_the_fill_value_of_its_file`.

**Cost.** None.

**Caused by the fix.** A tester of the fix found that the unwritten cells of a later joined file came through as 9.97e36, if the first file stated that fill value.
NetCDF's default is now always missing. The test is `test_unwritten_cells_of_a_later_file_are_missing`.
