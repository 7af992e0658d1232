# A team's barrier did not order what an outsider received

**How it showed.** A rank that received from any source took a message that a barrier should have held back. The misfit was 36 for 63, or the
reverse pass hung. **Found by** the review of 282d52d that listed the known bugs.

**Cause.** A sum that the next state does not need is finished late. That was forbidden only after the rank's own open choices, but a rank outside the
team may choose too.

**Fix.** In a job with any open choice, no team's sum lags. Nor does a sum lag past the start of another.

**Tests.** `test_a_teams_meeting_orders_what_an_outsider_receives` and `test_one_meeting_holds_back_the_next` in `python/tests/test_shortcuts.py`.

**Cost.** Such jobs wait for those sums in each step. It was not measured.
