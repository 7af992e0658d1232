# Grouped steps put ones on the last faces

**Found by** an independent test of gradients.

**How it showed.** A tracer was carried by velocities that were stored one cell short, as ROMS stores
them. On plain ranks with large tiles, the last faces had a velocity of 1 and not 0. The misfit and
the gradient were wrong by default, and were called proved.

**Cause.** Grouped steps read each input again on a wider frame, and fill the cells beyond the grid
with 1, which no result depends on. But a read gives its fill to the last faces of a short input too.

**Fix.** Such an input is filled with zeros.

**Test.** `the_last_faces_of_an_input_that_is_one_short_stay_zero`.
