# Second times, joined frames, spans and percentages were passed over

**Seen.** Salinities took the levels' times though they had their own. Stations in a frame's unnamed
index, or under notes such as `# Weir`, became one gauge. `06:00-07:00` was a time at UTC-7.
`uncertainty %` was metres.

**Found by.** A tester of the clients.

**Cause.** Each was read in its more usual sense, or dropped, with no look at the other.

**Fix.** Each is refused, with the option that settles it.

**Test.** The last three in `test_gauge_sources.py`.

**Cost.** A frame that was joined from named months needs that level dropped. A table with no `T` and
no seconds, all of whose times are earlier in the day than their western offset, needs `zone`.
