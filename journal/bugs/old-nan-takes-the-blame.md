# A cell that had always been NaN was blamed for a new one

**How it showed.** In grouped steps, the interpreter named a cell beyond the grid's edge as the birth of a NaN, where kernels named the right one.
**Found by** a test that compares the two.

**Cause.** A rank noted only how many such cells each instruction had made. When that rose, it named the first. Kernels did the same among the cells that reach their outputs.

**Fix.** It notes which cells they were, and names one that is new.

**Tests.** `a_nan_in_a_group_of_steps_is_traced_to_its_line_step_and_cell` and `a_cell_that_has_always_made_nans_is_not_blamed_for_a_new_one`.

**Cost.** A bit for each cell of an array that holds a NaN or an infinity, up to 1 MiB a rank and outside its budget. Beyond that, the first cell is still named.
