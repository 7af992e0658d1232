# Branches that set a field in place failed

**Seen.** A leapfrog with an Euler start failed with a value from a branch that had ended. No
release had this.

**Found by.** A tester of the last fixes.

**Cause.** A part that both branches returned was taken to be unchanged.

**Fix.** Its leaves must be the same at the end of both.

**Test.** `test_both_branches_may_set_a_field_in_place`.

**Cost.** Nothing that was measured.
