# A setting with dates did not match its own file

**Seen.** With inputs given by path, it was refused for another `time`.

**Found by** an independent test of inputs and results.

**Cause.** Its dates were compared with the file's numbers.

**Fix.** Coordinates of time are brought to one form before they are compared.

**Test.** `test_dates_match_the_times_of_a_file_that_is_given_by_its_path`.

**Cost.** None is known, and none was measured.
