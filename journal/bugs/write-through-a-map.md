# A write through a memory map got the old result

**Seen.** The second case in a mapped file had the first one's misfit.

**Found by** a review of the known limits.

**Cause.** A remembered hash goes by the file's times, which a write to a page that is already dirty does not change.

**Fix.** Each file is synced before its times are taken, and no hash is kept for one on tmpfs.

**Test.** `test_a_write_through_a_map_makes_another_version`.

**Cost.** One `fdatasync` for each file of a streamed input. See [the figures](../one-reader.md#costs).
