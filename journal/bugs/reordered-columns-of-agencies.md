# An agency's table with its columns in another order

**Seen.** A Water Survey table with `ID` after the level had all its readings under the file's name. With the date there it was refused, and a grade behind `QA/QC` was passed over. A USGS table was refused unless `agency_cd` came first.

**Found by** moving each column of five formats to each place. Both of NOAA's were right in all 67 orders.

**Cause.** All that followed the level was ignored, but for two columns.

**Fix.** Columns that say where and when count anywhere, and the level has the first grade and the first symbol before the next quantity. Taking all of them dropped good levels once the discharge's column was removed, as a review found. `agency_cd` may be any column.

**What stays.** The Water Survey repeats `Grade` for each quantity, so only its place says whose it is. One that comes before the level needs `columns` or `good`. A MEDS file whose two columns are swapped under its notes is refused.

**Test.** `test_a_named_format`.

**Cost.** None.

**A second review** found that a column of comments before the grade hid it, so that an unusable reading was kept. Now the
level has the first grade and symbol behind it, unless the discharge comes before them.

**A third review** found that this fix gave the symbol of a `Streamflow` or a temperature to a level that had none, and so dropped a good reading.
Both rules had put each flag on one side or the other. Now the level surely has the flags directly behind it, and another quantity has a run that
follows the discharge or repeats one of the level's headings. Any other grade or symbol that the level lacks, or one that is twice in a run, is refused if it marks a reading.

| Tables with a discharge | Before: right, refused, wrong | Now |
|---|---|---|
| 82 moves of one column | 45, 24, 13 | 35, 47, 0 |
| 128 choices of columns | 100, 0, 28 | 83, 30, 15 |
| The same choices, with `Streamflow` | 72, 0, 56 | 68, 45, 15 |

The last 15 lack the discharge's column but keep its flags, and have the very headings of a table in which those are the level's.
The cost is that a column of one's own between the level and a bad grade is refused, unless it is headed as a comment.

**The guesses are gone.** A table of the level, the discharge and then the level's `Grade` has the headings of one whose grade is the discharge's, so no rule of places can be right.
The format is now known only by its ten headings in order. In any other table, a grade or a symbol that could belong to two quantities is refused if it marks a reading, until `good` or `columns` settles it.
The cost falls on tables that were edited harmlessly. The test is `test_a_grade_that_may_be_either_quantitys_is_refused`.
