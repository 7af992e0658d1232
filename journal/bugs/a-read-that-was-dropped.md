# A NetCDF read was dropped

**What was wrong.** In `if (nf90_get_att(...) /= 0) print *, ...` the whole statement was taken for output, so a Fortran program silently kept its default value. This was in no release.

**The cause.** Output is dropped unless it calls a procedure, and NetCDF's functions have no source, so they did not count.

**The mending.** They count, in `calls_a_procedure`. The test of NetCDF reads has such a line.
