# `eb.open` and observations misread the origin of times

**Seen.** `UTC+1` had the wrong sign, `CET` was taken for UTC, and a lone hour was lost.

**Found by** an independent test of inputs and results.

**Cause.** They left the origin to xarray, while a path went through Ebbtide's own reading of it.

**Fix.** `dated` is the one way from numbers to dates. It hands xarray the origin in UTC, and refuses a zone that is no offset.

**Test.** `test_times_count_from_the_moment_that_their_file_states`, `test_a_zone_that_is_no_offset_is_refused`.

**Cost.** `eb.open` now refuses a file whose times are in `CET`. Dates that xarray itself has decoded are taken as they are.
