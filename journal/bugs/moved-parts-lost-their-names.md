# Parts that a loop moved, and copies that it read, lost their other names

**Seen.** Each of these gave a wrong misfit and gradient with no message, in 282d52d too.

- A loop changed a dict in place and read a copy of it that `when` had returned: 9 for 42.
- A loop that took no turn, or swapped two levels an even number of times, gave a result that a
  later change of its start did not reach.
- A step changed a level, and returned one object in two places, once through `when`.

**Found by.** A tester of the core, who held random models against plain Python.

**Cause.** What a place may hold was taken from one turn. A container also counted as within a body's
reach only under its own name, and not under that of a copy.

**Fix.** `tracing/moves.py` follows the moves of one turn through every number of turns that the loop
may take. That gives the sources of its result, the places that may share an object, and the parts
that are changed sooner or later. A container is within reach if anything that shares an original
with it is. These models are now refused, as the manual says.

**What failed.** On paper, it was not enough to link each result to all that it may be. After a
spin-up with `until`, both levels of a leapfrog have both originals, so a change of one would hide
the other. So each link notes the cases in which it holds, and `may_be_one` tells such levels apart.
To hide values before the state was rebuilt lost the state's structure, which a random model showed.

**Test.** `python/tests/test_state_moves.py`.

**Cost.** A model is traced a second time if a `while_loop` in it builds a list, dict or dataclass
anew. If it changes that result in place and reads the start's old value, the loop
[must take a turn](solvers-results-could-not-be-changed.md). Of 1,332 random models, three that had been right are now refused, and
four that had been refused are right.
