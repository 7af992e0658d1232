# Small slips in files and tables

**Seen.** `CET`, `UTC+1` or a lone hour in the origin of a tide was ignored. A file that broke off
before a flag in words kept its last number. Monthly dates with a gap were daily means. An array
with one axis twice raised a ValueError. Longitudes outside their valid range, and a file with only
groups, were refused without the cause.

**Found by.** A tester of the clients.

**Cause.** cftime passes over what it cannot parse. The other rules were narrower than their
reasons.

**Fix.** The origin is parsed here, and a zone that is no offset is refused where two clocks are
compared. The second of two equal axes gets a name of its own. The rest are refused with their
cause.

**Test.** `python/tests/test_layouts.py`, `test_gauge_sources.py` and `test_stored_values.py`.

**Cost.** A last row that lacks a cell which all others have needs an end of line.
