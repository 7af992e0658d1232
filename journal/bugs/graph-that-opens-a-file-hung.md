# A dask graph that called `eb.open` hung

**Seen.** Such an array, given as an input, never returned.

**Found by** a reading of the locks.

**Cause.** Calls took turns by one lock, so that none opened a NetCDF file while another read a user's lazy array. Its holder waited for dask's threads, which waited for it.

**Fix.** That lock is gone. The one that is left, `in_library`, includes xarray's own, which those lazy arrays take. It is never held while one of them is read.

**Test.** `test_an_opened_file_may_be_computed_by_other_threads`, `test_threads_may_read_and_save_beside_xarrays_own_reads`.

**Cost.** A lazy array that enters the NetCDF library with no lock is no safer in two threads than it is without Ebbtide. Speed was not measured.
