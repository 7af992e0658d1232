# Mistakes that the trial missed

**How it showed.** Ten porting mistakes passed at 512 x 512. Others began late, hid behind equal misfits, or appeared on inputs that a calibration reached. Ctrl-C was ignored during a trial.

**Found by** the review of 282d52d that listed the known bugs.

**Cause.** Large models got a trial only if a label raised a doubt. A trial ran some steps, once, on inputs near the first.

**Fix.** The trial is gone. A job is proved, or is compared in full as it runs: see `journal/proved-or-compared.md`. A calibration ends at a difference, and does not step round it.

**Test.** `python/tests/decompositions/test_standing.py`, `test_late_mistakes.py` and `test_unfollowed.py`.

**Cost.** A second run for each job that is not proved.
