# Points were taken for a map

**Found by** an independent test of how data is read.

**How it showed.** With 60 points on 8 x 8 cells, an output lost its coordinates, or the job was refused. So was a set named `eta`.

**Cause.** A set's rows were judged by their shape and by the names of their axes.

**Fix.** `axes_of_observations` says which axes are a set's. They have no role, and no output takes them by its shape.

**Test.** `test_points_are_no_map` in python/tests/test_observation_files.py.

**Cost.** Not measured.
