# A dict's arrays were paired by position

**Seen.** Stations in another order, layers from the bottom up, and a plain array beside a flipped
one were paired cell by cell.

**Found by.** A tester of the clients and connectors.

**Cause.** Only indexes, latitudes and longitudes were compared.

**Fix.** Every coordinate is compared, unless its axes have indexes in both arrays. Only a map's
points may be staggered. A plain array beside one that had to be turned is refused.

**Test.** `python/tests/test_grids_of_files.py`.

**Cost.** Arrays that use one name for different coordinates must rename it.
