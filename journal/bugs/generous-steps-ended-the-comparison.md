# A generous bound on the steps ended the comparison with one rank

**Found by** an independent test of rank counts.

**How it showed.** A loop that stopped after four steps by `until`, with `steps=10_000_000`, was
called too large for one rank, and gave a wrong gradient.

**Cause.** Its work was counted at the bound.

**Fix.** No estimate of time chooses the comparison any more.

**Test.** `test_a_generous_bound_on_the_steps_hides_no_mistake`.

**Cost.** A very long job that is not proved runs on one rank too, unless its user says otherwise.
