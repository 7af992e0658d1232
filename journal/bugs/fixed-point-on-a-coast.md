# A fixed point failed on a grid with much land

**Found by** an independent test of solvers and products.

**How it showed.** Any `absolute` failed the job, with a message about a term that is not zero on land.

**Cause.** The solver's test was a sum like the model's own, which may hold nothing on land.

**Fix.** Solvers' tests use a sum that is no term of the model's.

**Test.** `test_land_changes_no_fixed_point` in `python/tests/test_checked_solves.py`.

**Cost.** None.
