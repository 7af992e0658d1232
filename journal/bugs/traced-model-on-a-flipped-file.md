# A traced model took a flipped file

**Found by** an independent test of how data is read.

**How it showed.** Its inputs were flipped and its own weights were not, so the misfit was mirrored.

**Cause.** A program kept no note that it tells the ends of an axis apart.

**Fix.** The note `positions` says so, or lists the inputs that it indexes, and each job is held against it.

**Test.** `test_a_flipped_map_is_refused_where_the_model_is` in python/tests/test_saved_programs.py.

**Cost.** Programs of earlier releases lack the note until they are traced again. Speed was not measured.
