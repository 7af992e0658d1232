# Python hung on an opened file in dask's chunks

**Seen.** `eb.open(path).chunk()` as the inputs never returned.

**Found by** an independent test of inputs and results.

**Cause.** One lock was held while the values were awaited, and dask's threads needed it to read the file.

**Fix.** There are two. Calls take turns by the first, and reads of Ebbtide's own files need only the second, whose holder waits for no thread. Those reads share xarray's own lock too.

**Test.** `test_an_opened_file_may_be_computed_by_other_threads`.

**Cost.** Not measured. A graph whose tasks themselves call `eb.open` still hung, until [the first
lock went](graph-that-opens-a-file-hung.md).
