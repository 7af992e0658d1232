# Solvers within solvers took gigabytes to trace

**Found by** an independent test of rank counts.

**How it showed.** A `fixed_point` of a `conjugate_gradient` in a time loop, on 32 x 32 cells and
two ranks, took over 5 GB to trace.

**Cause.** The search for a forgotten exchange follows up to 64 turns of each loop, within each turn
of the loops around it, and keeps them all.

**Fix.** It counts the instructions that it would follow first, and does without if they are over
100,000. The search only chooses the line for a message.

**Test.** `test_solvers_within_solvers_are_traced_in_little_memory`.

**Cost.** If such a model fails its comparison, the message names the misfit's line and not the
exchange's.
