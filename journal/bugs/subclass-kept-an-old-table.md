# A subclass of NetCDF's dataset kept a named model's old table

**Found by** an independent reading of the latest fixes to the readers, before they were released.

**How it showed.** The model read the old values of a file that had been replaced.

**Cause.** Handles were found by their exact type.

**Fix.** Subclasses count too.

**Test.** `test_so_it_does_though_a_cache_or_an_error_keeps_it`.

**Cost.** None.
