# A traced model took other types

**Found by** an independent test of how data is read.

**How it showed.** A program traced with whole metres went on cutting `full_like(depth, 0.25)` to 0 for floats.

**Cause.** A type was noted only if the model asked for it.

**Fix.** The type of each input of integers or booleans that it reads is noted. A program for floats
takes integers as floats, since refusing `rate=1` would be a bug too. [A later
fix](floats-program-took-integers.md) refuses them where its model would cut.

**Test.** `test_a_program_for_integers_takes_no_floats` in python/tests/test_saved_programs.py.

**Cost.** Not measured.
