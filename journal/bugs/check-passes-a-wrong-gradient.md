# `check` passed a wrong gradient

**Seen.** A zero or negated gradient passed beside any kink, and so did one that was wrong where
values are small.

**Found by.** The review of 282d52d that listed the known bugs.

**Cause.** One sweep left room for any slope at a kink, and hardly moved small elements.

**Fix.** The gradient is checked again on both sides of a kink, and small elements get sweeps of
their own.

**Test.** The tests in `crates/ebbtide/src/check`.

**Cost.** About twenty plain runs for each further sweep.
