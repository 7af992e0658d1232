# A refusal of casts named an option that they lack

**Seen.** A table of casts with dates such as `01/03/2024` was told to give `day_first`, which `with_observations` does not take. An independent test of the core found the same of `zone`.

**Found by** saving five gauge tables and one of casts in 347 other ways, as people and spreadsheets do. No gauge table was misread. A spreadsheet's serial dates among casts count as seconds, as the manual says of any bare number, and a blank before a heading stays in its quantity's name.

**Cause.** Observations share the gauges' reader of dates, and its messages.

**Fix.** The message names `pandas.to_datetime`.

**Test.** `test_an_unclear_date_names_a_remedy_that_observations_have`.

**Cost.** None.
