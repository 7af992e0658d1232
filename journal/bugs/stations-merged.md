# Two gauges became one

**Seen.** Under a heading such as `Station Nr`, with both `Site` and `Gauge`, or in named blocks,
two records were read as one.

**Found by.** A tester of the clients and connectors.

**Cause.** Unknown columns of names were ignored, and so were names between the rows.

**Fix.** A column whose heading speaks of stations or instruments must not split a station's rows. A
name between the rows, or a note over repeated headings that differs by more than its dates, is
refused. A column under any other heading is still ignored.

**Test.** `python/tests/test_gauge_wording.py`.

**Cost.** A record whose sensor was replaced needs its column named `ignore`.
