# A Zarr store was read half old and half new

**Seen.** A case that was written into it with `mode="r+"` during the trace gave the old scale and the new rain.

**Found by** an independent test of inputs and results.

**Cause.** Only a store's headers were held against its version.

**Fix.** Every chunk is stamped when the store is opened, and each read checks those that it touched.

**Test.** `test_a_store_whose_chunk_is_written_again_is_refused`.

**Cost.** One `stat` for each chunk at the opening. See [the figures](../one-reader.md#costs).
