# A constant with a custom rule got a wrong cotangent

**How it showed.** A function that returns a constant, and has a slope by its rule, got a wrong gradient when it stood in a quotient. **Found by** the review of 282d52d that listed the known bugs.

**Cause.** The quotient's rule gave a literal argument a placeholder for a cotangent, since a literal was taken to be inactive.

**Fix.** Every rule gives both arguments their true cotangents. An unused one is pruned, so it costs nothing.

**Test.** `test_a_constant_with_a_rule` in `python/tests/test_custom_rules.py`.
