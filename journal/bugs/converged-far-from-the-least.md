# A calibration converged far from the least

**Seen.** It said "converged" at a misfit of 6e179 after an unstable first guess, and at or near its
start when that was zero and the values were 1e-9 or 1e13.

**Cause.** The gradient was compared only with the first one, whose squares could also overflow.
SciPy's `success` was believed, though it means only that one step gained little in the units of the
first.

**Fix.** Every claim is checked by short probes (`probes.py`). The cost must climb steeply just past
the point, which rules out a slope and a kink. Variables that a short step leaves unmoved in their
gradient get a probe of their own, since the stiffest ones decide the direction downhill. After a
stall, or a fall of the gradient by 1e12, a scan in factors of 100 finds a step and L-BFGS-B begins
again. Rejected on paper: a test on the cost's relative fall never ends a twin experiment, whose
least is zero; a test on the step's length passes on an exponential wall, where steps are short; the
last step's curvature is far too great after a steep start.

**What failed.** One short probe of the lagging cells let a cell of 3e3 pass at 0 beside one of 3e-9,
since it gained less than rounding. That probe now grows for as long as it runs downhill.

**Test.** `python/tests/test_convergence.py`.

**Cost.** Mostly one to three gradients for each check,
 and up to 40 for a scan after a stall. A search
that never stalls has the iterates that it had.

**Found by.** The review of 282d52d that listed the known bugs.
