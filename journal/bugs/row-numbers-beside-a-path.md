# Row numbers beside a flipped file's path were taken mirrored

**Seen.** After `eb.axes_rise()`, `h[row]` was the wrong row if `row` was counted in a file whose latitude falls, and that file was given by its path.

**Found by** a review of the readers.

**Cause.** Numbers were doubted only if the inputs were a dataset in memory.

**Fix.** A file's own integers are doubted by its path too, unless they state a time or a length, since the word speaks only for the model's numbers. So are a script's numbers that could be rows or a spacing, if its globals hold that very file, opened by xarray and not sorted.

**The limit.** A number that was typed, or read by another library, or in a function that has returned. `row = 1` for 40 degrees north in the file's order, and `row = 1` for 10 degrees as the word declares, are one program on one file. Rows that a file stores as floats pass too.

| Rule, judged on paper | Why not |
|---|---|
| Doubt every whole number beside a path | It refuses `LAYERS = 10` in any script that follows the manual. |
| Doubt those that equal an index along the flipped axis | It misses `row + 1`, `grid.indices()[0] == row` and a mask made from `row`, and refuses `HALO = 1` beside `h[1:]`. |

**Test.** `test_a_files_own_row_numbers_are_doubted_by_its_path_too`, `test_so_are_those_of_a_script_that_has_opened_the_file`. `test_a_row_number_beside_a_path_counts_from_the_south` shows the limit.

**Cost.** A small count, such as `nz`, in a flipped file or in a script that holds it, needs the file sorted. The coastal model is not affected.

## Rows that are stored as floats

Two rules were built, and run on a flipped file of 100 rows, whose other inputs state no unit.

| Floats are doubted | Of three ways to use them as rows, refused | Of four right inputs, refused |
|---|---|---|
| If they are whole, and below the axis's length | All | All: `dt = 60.0`, `rate = 1.0`, depths `[5.0, 10.0]` and `steps = 20.0` |
| If the model also takes `int()` of the input | One. Both forms of `.astype(int)` pass. | `steps = 20.0` |

Neither was kept. The first refuses ordinary files, and the second misses lists of rows, and takes away the easiest way to store a count.
`test_so_does_a_row_that_is_stored_as_a_float` shows that the wrong file has the bytes of a right one.

A count of integers cannot be told from a row either. `int()` gives a plain number, so `h[int(a)]` and `time_loop(step, h, int(a))` ask the same of the input, and nothing follows the number from there.
Only a model that works cell by cell can have no row, and that is accepted already if it leaves out `eb.axes_rise()`.
