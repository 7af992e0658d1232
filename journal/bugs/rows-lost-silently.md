# Rows were lost with no message

- **Showed:** A lone quote swallowed the rows after it. A station called `#2` was a note. A row with
  another separator passed for a gap.
- **Cause:** Any quoted cell could span lines, and any line with `#` was a note.
- **Fix:** A cell may not take in a line that has a row's dates and numbers. A line with `#` is compared
  with the rows, and is a note, a row, a row struck out, or refused.
- **Test:** `test_what_is_not_understood_whole_is_refused`
- **Cost:** A station whose rows are all struck out with `#` is refused, since that may be its name.

**Found by.** The review of 282d52d that listed the known bugs.
