# Second times, joined frames, spans and percentages were passed over

**Seen.** Salinities took the levels' times though they had their own. Stations in a frame's unnamed
index, or under notes such as `# Weir`, became one gauge. `06:00-07:00` was a time at UTC-7.
`uncertainty %` was metres.

**Found by.** A tester of the clients.

**Cause.** Each was read in its more usual sense, or dropped, with no look at the other.

**Fix.** Each is refused, with the option that settles it.

**What failed.** A tester of the first version showed that it merged the stations of `wide.stack()`, let
a span pass under `time (UTC)`, and refused a `Julian date` and a note `# Maintenance`.

**Test.** The last three in `test_gauge_sources.py`.

**Cost.** A frame that was joined from named months, with no `station`, needs that level dropped. A table with no `T` and
no seconds, all of whose times are earlier in the day than their western offset, needs a `T`.
