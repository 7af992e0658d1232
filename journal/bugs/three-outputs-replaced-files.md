# Three outputs replaced a user's file

**Seen.** `--out` replaced a file that the model read with `netCDF4`. The demo replaced a user's `inputs.npz`. `TracedModel.save` replaced the inputs.

**Found by** a tester of the clients.

**Cause.** The command watched only Python's own `open`, and the other two did not look.

**Fix.** The command watches `netCDF4.Dataset` too. The demo replaces only its own inputs, and a program only a program.

**Test.** `test_a_file_that_a_model_reads_with_netcdf4_is_not_replaced`, and the two after it.

**Cost.** A second demo in one folder makes its inputs twice.

**Limits.** A file that another compiled library opens by itself is not seen.
