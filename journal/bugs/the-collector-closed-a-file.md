# The garbage collector closed a NetCDF file beside a reader

**Seen.** `test_awkward_arrays.py` died of a segmentation fault once, in the array that dask reads.

**Cause.** An earlier case had dropped a `netCDF4.Dataset` without closing it, as users often do. It
refers to its variables and they to it, so only the garbage collector frees it. That runs in whichever
thread allocates, and closes the file with no lock. So one of dask's threads entered HDF5 while another
was reading. With ten such files and the collector's threshold set to fall within the read, two runs
of two crashed, and one with no dropped file did not. The threads that stream inputs, and users' own
threads with a job each, were open to the same.

**Fix.** `locking.py` replaces the method by which a dropped file is closed. That takes the lock if it
is free, and otherwise leaves the file to the lock's next holder. The same script then passed four runs
of four, one of them with the oldest netCDF4.

**Not chosen.** Closing the test's file would leave users with the crash. A callback that makes the
collector wait for the lock can deadlock, since its thread may hold an import's lock. Turning the
collector off during reads misses one that has begun, and `gc.collect()`.

**Test.** `test_a_dropped_file_is_not_closed_while_another_thread_reads`.

**Left.** netCDF4's own calls take no lock, and nor does xarray while it reads or writes a header. A
user must not make those in one thread while another reads.
