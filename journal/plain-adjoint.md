# A plain adjoint, until a value needs care

**The problem.** Whatever follows one division counts as possibly infinite, and in a time loop that is everything. Each such operation got marks, steering and orders.
WENO's 2,800 operations became 39,000, and its reverse pass took 50 to 100 forward runs.

| Option | Outcome |
|---|---|
| Prove divisors safe by ranges | Not built. One true division, such as `hu / h`, spoils the whole state again. It would still spare WENO its alarms. |
| Leave more out of a kernel's quick form | Not built. The exact form must still be compiled and planned for, and a root that may be zero leaves a kernel no quick form. |
| Branch to the careful step | Not built. The memory account would hold both, and a block cannot branch on a field. |
| **Run a plain adjoint with alarms, and start again with care** | Built, and switched off. |

An alarm is a cotangent times an enlarged argument, which is three operations. Their sum is checked before a cotangent leaves its block or rank.
The plain form is taken only if it saves a quarter of the work and 100 instructions. The choice and the alarm rest on the program and its inputs alone, so the bits do too.

**What it gains.** These are seconds of the reverse pass of `bench/suite`'s small cases on two ranks, from single runs on a loaded machine.
"Before" is the release under `profile`, which adds some time of its own.

| Model | Before | After | After, in first passes |
|---|---|---|---|
| WENO, three stages | 0.84 | 0.091 | 9.4 |
| Shallow water, four stages | 2.7 | 0.165 | 4.2 |

So WENO still misses the aim of 5.

**What it costs.** A job that needs care loses its first pass and part of its reverse, at every gradient, and may be refused for memory only then. Remembering that for the next job
was rejected, since a gradient's rounding would depend on what ran before. On a block, the check makes each reverse step wait for all threads.

**Why it is off.** A refusal after the start breaks the promise on budgets. And 101 random programs stopped at an alarm, since their harness cannot start a job again, so they checked nothing.
`TRIES_PLAIN` in `compiler/src/care.rs` turns it on. Its tests were `python/tests/test_plain_adjoint.py`, which passed at 1e5ec179, where it was on.
