# Five headings were half read

**Seen.** The columns `km -2` and `km 2` became one gauge. `level_uncertainty_percent` and `level_sigma2` were standard errors in metres. `lon (O)` counted east.
A frame whose columns were named `salinity` or `level (cm)` gave levels in metres.

**Found by** a tester of the clients.

**Cause.** Names were matched without their signs. A standard error's other words were dropped, `o` passed for the sign of degrees, and `columns.name` was not read.

**Fix.** Gauges whose names are that close are matched as they are written. The others are refused.

**Test.** Those from `test_gauges_may_differ_only_in_a_sign` on, in `python/tests/test_gauge_sources.py`.

**Cost.** `lon (O)` needs another heading even where it means east.

**Caused by the fix.** A tester of the fix found that columns named `river_km`, and `relative_sea_level_uncertainty`, were refused. Kilometres are now no unit of
a level there, and the name of another column is not searched for such words. The last two tests in that file show them.
