# A classic or diskless file that was being written gave its old values

**Seen.** A script edited an open file, and a job on its path got the values from before.

**Found by** a review of the known limits.

**Cause.** Only the handles of an HDF5 file on the disk were flushed.

**Fix.** Every netCDF4 handle that writes is flushed, and a diskless one is refused.

**Wrong guess.** The library's mode does not say that a new file is being written, so setting its fill mode is the test of that. The first fix searched Python's objects for handles, which slowed every opening once JAX and PyTorch were loaded.

**Test.** `test_a_writer_is_flushed_or_else_refused`.

**Cost.** Each opening asks the NetCDF library for its open files, which was not timed alone.
