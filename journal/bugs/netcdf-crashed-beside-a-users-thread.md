# Python crashed if the user's thread used NetCDF

**Found by.** A review of the known issues, and then an independent test.

**Seen.** One thread computed gradients from a file while another saved other files with xarray. On crowded cores Python ended with a segmentation fault.

**Cause.** The NetCDF library is not safe in threads, and neither netCDF4 nor xarray's headers take a lock.

**Fix.** Every call that Ebbtide makes of the library opens a file, does one thing and closes it. `files/apart.py` runs such a call in a helper process if this one has another thread. A lone thread runs it directly, since no other can begin meanwhile.

| Other way | Why not |
|---|---|
| The helper always | The command starts Python up to three times, and each would wait for a helper. |
| A fork for each call | It may copy the library in the middle of the user's call. |
| A private copy of the library, by `dlmopen` | netCDF4 could not be used with it, so its reader would have to be written again. |

**What is left.** An array that the user has opened is read by the user's library, under xarray's lock. So the patch that keeps the collector from [closing a file](the-collector-closed-a-file.md) meanwhile stays. Ebbtide also still reads that library's list of open files, to sync the user's own writers.

**Test.** `test_the_users_netcdf_library_is_left_alone_while_there_are_threads`.

**Cost.** With threads, which a notebook always has, a second Python is started at the first NetCDF file, and all values pass through a pipe.
