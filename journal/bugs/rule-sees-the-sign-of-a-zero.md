# A custom rule saw the sign of a zero cotangent

**How it showed.** A rule that used `copysign` gave other gradients compiled than interpreted. **Found by** the review of 282d52d that listed the known bugs.

**Cause.** Kernels are free to choose the sign of a zero cotangent, since it never reaches a saved gradient. But a rule could see it.

**Fix.** Zero is added to each cotangent that a rule gets, which makes its zeros positive, and kernels keep that addition.

**Test.** `test_a_rule_sees_the_same_zeros_in_kernels` in `python/tests/test_custom_rules.py`. It costs one addition for each cell.
