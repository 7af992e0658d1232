# Threads crashed on NetCDF files

**Seen.** `eb.forward` on paths from four threads killed Python in four runs of five.

**Found by.** A tester of the clients and connectors.

**Cause.** The NetCDF library is not safe in threads, even with different files.

**Fix.** One lock covers Ebbtide's own reading and writing. A user's own calls in other threads are
outside it.

**Test.** `test_threads_may_read_netcdf_files`.

**Cost.** Threads read and save their files one at a time.
