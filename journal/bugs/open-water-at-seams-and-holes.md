# Points in open water were dropped, or read a copy

**Seen.** On a global grid that repeats its end columns, gauges were refused as on land and a column of points was dropped. If the copies were wet, points read their zeros. With the positions of the Salish Sea's land removed, 9,473 of 68,618 random points in water were dropped.

**Cause.** Of two cells with one centre, either was taken. And the search for a point needs all four centres round it.

**Fix.** `gauges/cells.py` serves gauges and points. It names an original for each cell, and all placing and interpolation goes through that. Choosing the better of two places would not have been enough, since a point beside the seam has a copy among its four corners. A point that the search loses is placed as a gauge is, by the steps of its own cell. A line of cells that closes on itself has no edge, since its bend left a sliver of water outside both its ends. None of the Salish Sea's is now lost. Beside its holes they are up to 0.1 cells from their places, and 12 from just inside land are kept.

**Test.** python/tests/test_placing.py.

**Cost.** The search for copies builds one more tree, about half a second for a million curved cells. The search for a lost point's cell now has a bound, which took a million points, 96% of them off such a grid, from 90 s to 2 s. Both are single runs on a busy machine.
