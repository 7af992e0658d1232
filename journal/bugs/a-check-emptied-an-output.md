# A check emptied the output of a Fortran program's real run

**Seen,** before any release. A program opened `out/history.txt` with `status='replace'`. After `check`, that file was empty.

**Cause.** The build that `check` runs could not open the user's files for writing. But gfortran's library then tries again for reading, and keeps `O_TRUNC`. Landlock counts emptying a file as a right of its own, which was not withheld.

**Fix.** It is now withheld too.

**Test.** `test_a_check_compares_a_program_with_its_build`.

**Cost.** Linux before 6.2 cannot withhold it, so there the check says that it has made no comparison.
