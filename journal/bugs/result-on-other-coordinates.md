# A result came back on another case's coordinates

**Seen.** A gradient for 50 N was saved flipped, at 10 S, in feet.

**Cause.** The inputs' file was read again when a result was saved or fetched, and only shapes were
compared.

**Fix.** `submit` keeps the labels that it read. Inputs that are read apart from the job must have
the checksums in its provenance. Two cases may differ in their coordinates alone, so the command
also refuses to label a result if the file was written during the run. For a result that is fetched
by its id the values are all that can be compared, since the cluster keeps no coordinates.

**Test.** `test_a_fetched_result_has_the_labels_of_its_own_inputs`, and
`test_inputs_that_are_written_during_the_run_label_nothing` in `tests/test_provenance.py`.

**Cost.** The inputs are read and hashed once more. The job of a calibration's step no longer takes
labels from the file that it started from.

**Found by.** The review of 282d52d that listed the known bugs.
