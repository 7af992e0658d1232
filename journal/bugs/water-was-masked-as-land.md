# Water was masked as land, and lost its slope

**Found by** an independent test of rank counts.

**How it showed.** On a grid with far land, a transport summed along rows, a flux at faces, or a
stack of cells and gauges had a wrong gradient where it was zero, on one rank too. Elsewhere it
failed as "not zero on land".

**Cause.** A term is masked on land by the position of each element. A sum along a row kept the
position of its first column, a gauge had that of the corner, and a cut from a lopsided halo was
shifted by a cell.

**Fix.** A position now says which axes it comes from, and an element is masked only if it has one
row and one column. Sums along the grid and lopsided cuts have none. What is not masked is still
compared.

**Test.** `test_no_water_is_taken_for_land`.

**Cost.** Such a term is no longer checked for being zero on land, so a mistake in it shows only in
the comparison.
