# An agency's table with its columns in another order

**Seen.** A Water Survey table with `ID` after the level had all its readings under the file's name. With the date there it was refused, and a grade behind `QA/QC` was passed over. A USGS table was refused unless `agency_cd` came first.

**Found by** moving each column of five formats to each place. Both of NOAA's were right in all 67 orders.

**Cause.** All that followed the level was ignored, but for two columns.

**Fix.** Columns that say where and when count anywhere, and the level has the first grade and the first symbol before the next quantity. Taking all of them dropped good levels once the discharge's column was removed, as a review found. `agency_cd` may be any column.

**What stays.** The Water Survey repeats `Grade` for each quantity, so only its place says whose it is. One that comes before the level needs `columns` or `good`, and one that is moved behind the discharge is the discharge's. A MEDS file whose two columns are swapped under its notes is refused.

**Test.** `test_a_named_format`.

**Cost.** None.

**A second review** found that a column of comments before the grade hid it, so that an unusable reading was kept. Now the
level has the first grade and symbol behind it, unless the discharge comes before them. The format `water survey, with a comment` tests that.
