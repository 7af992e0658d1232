# Serial dates took the offset of 1899

- **Showed:** With a place for `zone`, noon in Paris was 11:50 UTC. A count from the year 1 began in
  2001.
- **Cause:** Only the origin was put in the zone. Any year under 100 was taken for a short one.
- **Fix:** A spreadsheet's count is on the clock. Any other is refused where the two readings differ,
  and so is an origin before the Gregorian calendar.
- **Test:** `test_a_time_is_read_whole`
- **Cost:** A count across a change of the clocks needs an offset after its date.

**Found by.** The review of 282d52d that listed the known bugs.
