# A file was read with another version's header

**Seen.** A NetCDF file that was renamed over during a trace was unpacked with the old `scale_factor`. One that was copied over, while the user
had it open in xarray, gave the old values or a mixture.

**Found by** a tester of the clients.

**Cause.** The header is read first, and the path is opened again for each array. HDF5 has one cache for all of a process's handles of a file.

**Fix.** An array is refused if the file's inode, size or time has changed since it was opened, or those of a Zarr store's headers. A file that this
process holds open for reading is opened as an image in memory, which shares no cache.

**Test.** `python/tests/test_changing_files.py`.

**Cost.** A file that is only touched during a trace is refused too. Each opening lists the process's open files. That was not timed.
The image is a mapping, so cutting the file short during the read itself would end the process.
