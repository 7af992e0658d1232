# A calibration depended on its Python's state

**Seen.** If a model called `os.chdir`, `ebbtide calibrate --out best.npz` replaced the file of that name in the model's folder. With
`wrt` as a set, a script that was run again began from nothing and ended with other bits. A transposed `xarray.Variable` that was given as a
field or a bound was taken by position.

**Found by** a tester of the clients.

**Cause.** The command handed Python relative paths. A set's order follows the hash seed. Only a `DataArray`'s axes were matched by name.

**Fix.** Paths are made absolute before the model runs, a set is sorted, and a `Variable` is read as a `DataArray`.

**Test.** `test_a_model_that_changes_its_folder_does_not_move_the_output`, `test_a_set_of_names_has_one_order_in_every_python` and
`test_a_variable_is_matched_with_its_input_by_the_names_of_its_axes`.

**Cost.** None.
