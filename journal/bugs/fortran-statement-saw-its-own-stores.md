# A Fortran statement read what it had just stored

**Found by** an independent comparison of 0.5.0 with gfortran.

**How it showed.** With a defined assignment, `level(2:4) = level(1:3)` spread the first level over
the others. In `forall (i = 2:8) y(1:bottom(i), i) = ...`, a column read its neighbour's new values
if that was shallower.

**Cause.** A defined assignment was given the right side's own storage. A statement whose size
differs runs once for each size, and each such case stored before the next read.

**Fix.** The right side is copied. Within a FORALL, the stores of all cases wait until all have been
evaluated. A mask or a WHERE of such a size that holds several assignments is refused.

**Tests.** `case_storage` and `random_array_statements_give_the_values_and_slopes_of_gfortran`.
