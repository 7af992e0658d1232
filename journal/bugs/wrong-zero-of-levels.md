# Levels had the wrong zero

- **Showed:** A column of heights headed `datum` was accepted and not applied. With rows numbered under
  `id`, the datum `mean` left only zeros.
- **Cause:** The column was only compared as a name. Any `id` named stations.
- **Fix:** Such a column may be meant to be added or taken away, so it needs the option `datum`, as a
  note with an offset does. An `id` that never repeats, while the position does, is ignored. `mean` is
  refused if most stations have one level.
- **Test:** `test_levels_are_as_the_table_says` and `test_what_is_not_understood_whole_is_refused`
- **Cost:** A note that only gives the height of a chart datum needs `datum` too, which may be 0.

**Found by.** The review of 282d52d that listed the known bugs.
