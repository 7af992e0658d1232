# Masks and bounds acted on the wrong cells

**Seen.** A mask on a falling `latitude`, beside an input on a rising `lat`, freed the south for the
north. A masked array's fill value counted as positive.

**Cause.** Axes of other names were taken by position, and `np.asarray` dropped the mask.

**Fix.** Axes are paired by their role and their coordinates are compared. An array with coordinates
that cannot be paired is refused. Gaps become NaN.

**Test.** `python/tests/test_grids_of_files.py`.

**Cost.** None.

**Found by.** The review of 282d52d that listed the known bugs.
