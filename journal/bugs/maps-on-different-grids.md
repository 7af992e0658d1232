# Maps on different grids were paired cell by cell

**Seen.** One field on `lon` from -180 and on `longitude` from 0 differed from itself. So did one
whose 2-D coordinates ran the other way, and one whose axes were known only by a projection's
standard names.

**Cause.** Only index coordinates of the very same name were compared.

**Fix.** Maps of one shape that a model loads are refused if they overlap at one spacing, but more
than a stagger apart. Refusing every difference would refuse nests of their parent's shape.
Latitudes and longitudes that are no index are compared in a dict. The standard names of projections
and rotated poles give an axis its role.

**Test.** `python/tests/test_grids_of_files.py`.

**Cost.** None.

**Found by.** The review of 282d52d that listed the known bugs.
