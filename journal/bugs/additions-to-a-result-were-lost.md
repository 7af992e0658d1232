# Arrays that were added to a result were lost

**Seen.** A user added an array to a saved result, and ran the job again with the same output. The array was gone, with no message.

**Found by** a review of the known limits.

**Cause.** A file was replaced whenever it had a result's marks.

**Fix.** A NetCDF or Zarr output lists its arrays and attributes in `written_with`, and an `.npz` already listed its arrays' axes. A file with anything else, a group or a stray file in a store too, is not replaced. One with no list is held against the new output's arrays. The outputs of `gauges` and the tutorial follow the same rule.

**Test.** `test_what_was_added_to_a_result_is_spared`, `test_a_result_that_lists_nothing_is_held_against_the_new_one`, `test_the_command_spares_what_was_added_to_a_result`.

**Cost.** One more attribute. An earlier release's result with other arrays must be removed by hand
once, and the command learns that only after the job, whose result stays on the cluster. A change to
an array's values is not noticed. Its own attributes [came later](notes-on-an-array-were-lost.md).
