# A calibration's curve was spliced from two searches

**Seen.** A calibration was cancelled, Gauss-Newton was tried, and the first was continued. Its
curve began with Gauss-Newton's points. One that was removed and run again with fewer iterations
never finished.

**Who found it.** An independent test of the command, HTTP and the web page.

**Cause.** A course was kept under its series' name, and each search added only its new points. The
default name left out the method.

**Fix.** A search in the cluster keeps its own course, and one in a client sends all of its own, so
a series always shows one whole course. Adding the method to the default name is part of the fix,
but alone it would not have helped two searches with one `series`.

**Test.** `test_searches_that_share_a_series_keep_their_own_courses`.

**Cost.** An unfinished search adds up to 130 iterates to the ledger, and a client logs as many at
each iteration. Speed was not measured.
