# A stated unit was missed

- **Showed:** `Stage.ft`, `StageFt` and `NAVD88 feet` were read as metres.
- **Cause:** One pattern served prose and headings, and shunned units after digits and stops.
- **Fix:** A heading is split into words, after the names of datums are struck out. Any word or number
  that is left in its brackets needs `units`.
- **Test:** `test_a_unit_anywhere_in_a_heading`
- **Cost:** A heading such as `level (m, radar 2)` needs `units`.

**Found by.** The review of 282d52d that listed the known bugs.
