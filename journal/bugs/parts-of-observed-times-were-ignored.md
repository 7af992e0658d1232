# A zone or an hour of observations was ignored

**Seen.** A file with a `time_zone` gave times five hours apart by its path and through `eb.open`. Dates beside an `hour` column were all put at midnight.

**Found by** an independent test of the clients.

**Cause.** Counted times skipped the code that applies a zone, and only columns of dates and zones were looked for.

**Fix.** All dates take one path. Whole days beside other hours are refused, and so are whole hours beside other minutes.

**Test.** `test_counted_times_have_their_zone_once`, `test_hours_beside_dates_are_not_passed_over`.

**Cost.** Not measured.
