# Three outputs replaced a user's file

**Seen.** `--out` replaced a file that the model read with `netCDF4`. The demo replaced a user's `inputs.npz`. `TracedModel.save` replaced the inputs.

**Found by** a tester of the clients.

**Cause.** The command watched only Python's own `open`, and the other two did not look.

**Fix.** The demo replaces only its own inputs, and a program only a program.

**Test.** `test_the_demo_replaces_no_inputs_but_its_own`, and the one after it.

**Cost.** A second demo in one folder makes its inputs twice.

**What failed.** The command put a subclass that watched its openings in the place of `netCDF4.Dataset`. A tester of the fix found that this hid a file's
global attributes in `__dict__`, so a second run gave a misfit of 0 for 12. Groups and pickling failed too. It is undone, and
`test_an_earlier_output_does_not_change_what_a_model_reads` guards against it.

**Open.** A file that `netCDF4` or another compiled library opens is not seen, since it raises no audit event, and any stand-in for the class changes what a model sees.
`test_a_file_that_a_model_reads_with_netcdf4_is_not_replaced` is expected to fail. Watching the file through the kernel was not tried.

**Since then.** [A rule](../files-by-rule.md) has replaced the guesses described here, and watches the file through the kernel.
