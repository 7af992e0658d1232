# Results were saved in one zone with no note

**Seen.** The store filled the only disk of one zone. Later results had all their copies in the
other, their status said nothing, and they were lost with that zone.

**Who found it.** An independent test of the store.

**Cause.** The note went by which disks called themselves full, and a disk that the store has filled
still has its reserve.

**Fix.** The leader asks the shelves where a result's chunks are: before it commits the result,
whenever its status is asked, and in each audit. The note stands until every chunk has been seen in
two zones.

**Test.** The scene `brimming zone`.

**Cost.** With zones, each of those costs one more listing, and up to 2 s while a holder is silent.
