# The page took members for runs, and lost a saved search's verdict

**Found by.** An independent test in a browser.

**Seen.** A gradient of three members showed three runs, with the least member's misfit as the best. A detached calibration listed every job under its first file. A converged one turned idle, and left the list, once its gradients were deleted, and one that was asked for again showed no verdict or another run's. Two tables ran off a phone's screen.

**Cause.** The page knew only a series' jobs and its last conclusion, and a saved search did not count among those jobs.

**Fix.** A client with members reports the least sum so far as the series' course. A search's inputs go by all its files' names, and each of its jobs by its own. A saved search counts in its series. If it came last, the page shows the course and the verdict that end at its misfit, from any series that it has been in. If other runs have replaced them all, it shows `finished` and the search's own misfit. Keeping the course with the result would end that, and was not built, since it changes the ledger's format.

**Tests.** `test_members_show_their_sum` and `test_a_saved_search_keeps_its_verdict_and_names_its_members`.

**Cost.** One more request for each gradient of several members.
