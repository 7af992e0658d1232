# A small budget let a wrong gradient through

**Found by** an independent test of rank counts.

**How it showed.** A mistake that all counts above one share failed with 128 MiB a rank, and was
saved with 4 MiB.

**Cause.** A job with no room for one rank was compared with another count. That also failed right
models that suit only some counts.

**Fix.** The fallback is deleted. The serial run may use the budgets of all the ranks, and a job
that has no room for it is refused. It is described in
[one-rank-is-the-reference.md](../one-rank-is-the-reference.md).

**Test.** `test_a_small_budget_hides_no_mistake` and the others in `test_large_jobs.py`.

**Cost.** The least budget of a compared job is higher, and one that fits no machine needs
`compare="forward"` or `compare=False`. The program format has a new version, without the other
divisions.
