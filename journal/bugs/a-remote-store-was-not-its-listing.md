# A store at a URL was not read as it was listed

**Found by.** An independent test of the clients.

**Seen.** A listed chunk that got a 404 was read as its fill value. A store on S3 kept its first list of arrays for as long as Python lived. Apache's links for sorting were taken for arrays, a 503 was called a missing file, and a steady download failed at 300 s. A store without `ETag`s could be read half old and half new.

**Cause.** Zarr read the store through a file system of its own, and Ebbtide only asked the server again afterwards. fsspec's HTTP hides statuses and headers.

**Fix.** Zarr gets a `ListedStore`, which has just the files of one listing, and whose every read is held against that listing. `WebServer` makes its own requests, with a limit on silence only. Dates are of whole seconds, and so are nginx's tags, so a store with a file of the present second is first left for a second. After that any change shows. Hashing such files was turned down, since the command's two processes would then disagree about the version. Only a server with neither tags nor dates has its files hashed. Apache and nginx list no files that begin with a dot, so Zarr 2's headers are asked for by name.

**Tests.** `python/tests/test_web_servers.py`, and `test_a_store_is_listed_each_time_that_it_is_opened`.

**Cost.** A second for a store that has just been written. A server with neither tags nor dates is read once for the listing, and twice for each use.
