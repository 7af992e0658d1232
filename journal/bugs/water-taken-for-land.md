# Water was taken for land

**How it showed.** A masked slope beside an island lost 37% of its gradient, on one rank too. Away from rest the job failed its check for land.

**Found by** the review of 282d52d that listed the known bugs.

**Cause.** An element's position in the grid travelled with its value through a shift, so a wet cell that read a dry neighbour counted as dry.

**Fix.** A shift, or the trimming of a halo, leaves each element at the position where it stands. An element made from two positions has none, and is never masked.

**Test.** `test_water_beside_land_keeps_its_derivative` in `python/tests/decompositions/test_edits.py`.

**Cost.** One more pass over an axis's labels for each shift, on grids with inland cells.
