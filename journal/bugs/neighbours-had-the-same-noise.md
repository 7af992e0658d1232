# Neighbours on two ranks had the same noise

**Found by** independent tests of the solvers.

**How it showed.** `conjugate_gradient` failed between walls with one cell on each rank. A rigid lid failed on 2 of 584 random coasts, each on one rank count.

**Cause.** A row is known to read others by its product with noise. That went by a cell's place in its tile, so a dead end could have the noise of its only neighbour.

**Fix.** Noise also goes by the tile's width. The search for walls gives each small tile its own, if the matrix works on a grid. Noise by the rank everywhere was rejected, since each rank would be compiled apart.

**Tests.** `test_walls_are_found_with_one_cell_on_each_rank`, `test_a_dead_end_may_have_its_neighbours_place_in_another_tile`.

**Cost.** None is known. Tiles of a single row or column of 16 cells or more still share their noise.
