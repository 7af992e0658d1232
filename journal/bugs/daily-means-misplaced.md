# Daily means were misplaced

- **Showed:** A workbook's dates became instants at midnight. After the clocks changed, each local day
  was compared with hours that were one out.
- **Cause:** pandas gives every date in a workbook a time. A gauge's means had one phase and one period,
  and a slack hid the shift.
- **Fix:** Cells are read with their formats. A local day has its true length, which `reading_mean_over`
  holds, and the sums begin again at each mean's own first step.
- **Test:** `test_dates_alone_are_daily_means_in_a_workbook_and_a_data_frame` and
  `test_a_local_day_has_its_own_hours`
- **Cost:** A model with means makes one search of sorted keys in each step, which was not timed.
  Refusing such runs was simpler, but would have refused every year of local daily means.

**Found by.** The review of 282d52d that listed the known bugs.
