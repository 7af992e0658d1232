# A traced model skipped the checks of places and dates

**Seen.** A saved program took maps 40 degrees apart, and July's tide with August's gauges.

**Found by.** A tester of the clients and connectors.

**Cause.** Both checks ran only while tracing, and what they read was not noted in the program.

**Fix.** Both are among the questions that a program asks again of each job's inputs.

**Test.** `python/tests/test_grids_of_files.py` and `python/tests/test_coastal_clocks.py`.

**Cost.** Programs that a release saved lack these questions, and must be traced again to get them.
