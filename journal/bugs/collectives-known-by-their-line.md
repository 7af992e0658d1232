# A global sum was known by its line

**How it showed.** A sum that two components called from two lines counted twice. A function that sums, called before and after a loop, gave 170 for 50.

**Found by** the review of 282d52d that listed the known bugs.

**Cause.** A collective's result was named by its line and its order there, counted on each rank and afresh in each loop.

**Fix.** A result is named once for the whole job, by the call's own id. The line of its lowest rank only matches it with the job of fewer ranks.

**Test.** The first three tests in `python/tests/decompositions/test_edits.py`.

**Cost.** None.
