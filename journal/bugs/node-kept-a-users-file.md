# The embedded node kept a user's file locked

**Seen.** A NetCDF file was open in xarray when `eb.submit` started the node. Saving to that file later failed, after
HDF5 had cut it to no bytes.

**Found by.** A tester of the clients.

**Cause.** HDF5 locks its files, and does not mark them to be closed on exec. The node inherited the lock.

**Fix.** A node that Ebbtide starts first closes all that it has inherited but its three standard streams.

**What failed.** Doing that between fork and exec. A tester showed that the fork hangs in OpenBLAS's handler if another thread
is in a matrix product.

**Test.** `test_the_embedded_node_keeps_no_file_of_its_starter_open`, and the one after it.

**Cost.** One listing of a folder when a node starts.
