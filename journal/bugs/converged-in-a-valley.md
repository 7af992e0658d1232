# A calibration converged in a narrow valley

**Seen.** A linear fit of three coefficients converged at 9.3 for 5, and a field with a penalty on
its differences at 12.6 for 10.

**Found by.** A tester of the clients and connectors.

**Cause.** Both probes of the check had a part across the valley, so the cost climbed.

**Fix.** Up to 12 probes span a Krylov space, and give Newton's step in it. If that leads further
than 1% of an input's size, and the cost is lower there, the search goes on. No finite check is a
proof: a valley that takes more probes to find is missed, and the manual says so.

**Test.** `test_the_floor_of_a_narrow_valley_is_followed`.

**Cost.** Up to 11 more gradients for each claim that passes the older probes, and one for each long
step that is tried.
