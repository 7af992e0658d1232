# A sum with two lengths passed the verifier

**How it showed.** An edited program that started a sum of four totals and finished it as three made the adjoint's emitter panic.

**Cause.** Each instruction was typed alone, and the reverse of a sum is built from both.

**Fix.** The verifier compares a `finish_sum` with the `start_sum` whose request it takes. A request that passes through a loop or a
branch is matched by the run, as before.

**Test.** `a_sum_ends_with_as_many_totals_as_it_started_with` in `crates/ir/tests/verify.rs`. The fix cost nothing that was noticed.

**Found by.** The review of 282d52d that listed the known bugs.
