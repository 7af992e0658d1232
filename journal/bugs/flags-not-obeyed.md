# Flags were passed over

- **Showed:** `Missing`, `?` and `*` kept their readings, even against a legend or `good`.
  `gauge_status` was dropped.
- **Cause:** Flags shared the list of gaps with values. A flag could be about any column whose name it
  held.
- **Fix:** Only an empty cell, or `NA`, is no flag. A flag can be about a column of measurements alone,
  and otherwise is about the readings. A legend's flag is good only if no more is said of it. Comments
  are read as notes are.
- **Test:** `test_levels_are_as_the_table_says` and `test_what_is_not_understood_whole_is_refused`
- **Cost:** More comments and unread columns need `good` or `ignore`.

**Found by.** The review of 282d52d that listed the known bugs.
