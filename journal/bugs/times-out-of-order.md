# Times reached a model out of order

**Seen.** Forcing that was joined from files in the order of their names gave 16.1 for 22.0.

**Found by.** A tester of the clients and connectors.

**Cause.** Only a map's axes had to rise or fall.

**Fix.** A time axis that is out of order is refused. Equal times may follow each other.

**Test.** `python/tests/test_grids_of_files.py`.

**Cost.** A list of observations on an unsorted axis `time` must be sorted.
