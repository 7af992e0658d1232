# A stated time was half read

- **Showed:** `UTC` was found and the rest dropped, as in `UTC (+2 hours)`. `Minutes` was ignored, and
  `Min` beside `Max` was taken for minutes.
- **Cause:** The reader searched for zones, and never looked at what was left.
- **Fix:** Each zone is struck out, and the rest of its clause must be words that change nothing.
  Otherwise `zone` is needed, and must fit the statement's numbers. A column that could be the next part
  of a time must be named. Means that are stated in words need `mean_over`.
- **Test:** `test_a_zone_that_is_half_understood_needs_the_option` and `test_a_time_is_read_whole`
- **Cost:** Some notes that are right about UTC now need `zone`.
- **Wrong guess:** At first any unknown word beside `time` was a doubt, which refused `Time span: July
  2024`.

**Found by.** The review of 282d52d that listed the known bugs.
