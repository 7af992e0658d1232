# R's and loggers' tables were refused, with a false cause

- **Showed:** The heading `#` made the headings a note, `level..m.` had no unit, and a Campbell logger's
  title passed for data.
- **Cause:** Each met a rule that was meant for something else.
- **Fix:** `#` may be a heading, units are found among a heading's words, R's row names are dropped, and
  TOA5 is a named format.
- **Test:** `test_an_ordinary_table_is_read`
- **Cost:** Nothing.

**Found by.** The review of 282d52d that listed the known bugs.
