# Open water was taken for off the grid

**Found by** an independent test of how data is read.

**How it showed.** On a rotated grid of 1 degree, about 50 points in a million were refused, or lost with `drop_outside`.

**Cause.** The flat patches between centres meet in ridges. A point on the sphere above a ridge is over neither, so Newton's method went from one to the other.

**Fix.** A point that is not found is sought again just below the patches, where they overlap.

**Test.** `test_points_between_two_centres_on_a_sphere_are_on_the_grid` in python/tests/test_observations.py.

**Cost.** One more search for each point off the grid, not measured.
