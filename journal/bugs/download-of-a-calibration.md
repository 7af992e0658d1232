# A calibration's download had other keys than the command's file

**Seen.** `result.npz` had `history of misfit` and `free cells of k`, no `history_cost`, and another
checksum.

**Who found it.** An independent test of the command, HTTP and the web page.

**Cause.** Only Python turned a search's stored outputs into a calibration, and a node has no
Python.

**Fix.** `saved_calibration.rs` writes that file. Python keeps its own way, which adds the inputs'
coordinates, and the test holds the two to the same keys, types, values and provenance.

**Test.** `test_a_calibrations_download_is_the_commands_file`.

**Cost.** The file's layout is written down twice.
