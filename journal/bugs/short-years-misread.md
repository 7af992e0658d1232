# Years of two digits were misread

**Seen.** `24-Jul-01` was 2001 under the heading `yy-MMM-dd`, `day_first` reordered columns headed
year, month and day, and `65` was 2065.

**Found by.** A tester of the clients and connectors.

**Cause.** A named month fixed the order, the columns were joined as text, and the century had a
fixed pivot.

**Fix.** Headings decide the order. A short year that would be after next year is refused.

**Test.** `python/tests/test_gauge_wording.py`.

**Cost.** That refusal depends on today's date.
