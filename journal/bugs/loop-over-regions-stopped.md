# A loop over a store's regions stopped after the first

**Seen.** `(2 * opened.v[region]).to_zarr(path, region=region)` was refused in its second turn, and left the store half changed. That happened only if two regions shared a chunk.

**Found by** a review of the readers, as a lead.

**Cause.** A store's version is kept by chunk, and the first write changed the chunk that the second read.

**Fix.** The wrapped writer tells each opened version which cells it gives up. Those are refused from then on, and the rest of their chunks is still read.

**Wrong guess.** That xarray writes the headers again. Regions that are whole chunks had always worked.

**Test.** `test_a_store_may_be_written_over_a_region_at_a_time`.

**Cost.** `region="auto"` opens the store once more for each axis. A write with `compute=False`, or by another process, still spends its whole chunks.
