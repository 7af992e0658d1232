# Absent machines multiplied the sets of holders

**Seen.** After 12 of 62 machines had left, 19% of random tenths of the rest had all the copies of
some result. Under 5% is promised.

**Who found it.** An independent test of large clusters.

**Cause.** The stand-in for an absent holder was drawn anew for each chunk.

**Fix.** The next node on the ring stands in, as it already did with zones. There are then no more
sets than nodes. Chunks on the old stand-ins are found by the usual search, and repair moves them.

**Test.** `nodes_that_are_away_add_no_sets_of_holders`.

**Cost.** An absent node's share goes to its three neighbours and not to all, so they fill sooner,
and its repair is less parallel. That was not measured.
