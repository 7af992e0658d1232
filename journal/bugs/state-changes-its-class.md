# A state changed its class unnoticed

**Seen.** `when(c, LinearDrag, QuadraticDrag).force()` ran the first law on both sides, and named
tuples swapped their fields.

**Found by.** A tester of the core.

**Cause.** Structures were compared without their classes, and rebuilt from the first.

**Fix.** Dataclasses and named tuples must have the same class in both.

**What failed.** A dict still keeps the order of keys that it started with, where plain Python would
take the step's. Refusing that would refuse ordinary models, and following it would silently swap
the results of programs that unpack `values()` today. The manual says so.

**Test.** `test_a_state_cannot_change_its_class`.

**Cost.** Nothing that was measured.
