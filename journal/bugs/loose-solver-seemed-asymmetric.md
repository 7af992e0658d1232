# A matrix that a loose solver applied was refused as not symmetric

**Found by** the review that listed the known bugs.

**How it showed.** An inner `tolerance` of 1e-6 or more failed the outer solve's gradient.

**Cause.** Two of the tests of symmetry allowed 1e-7, whatever the products' own error was.

**Fix.** They allow the inner tolerance, if that is more.

**Test.** `test_a_matrix_may_be_applied_by_a_loose_solver`. The one after it still refuses an asymmetry of a hundred times that tolerance.

**Cost.** None.
