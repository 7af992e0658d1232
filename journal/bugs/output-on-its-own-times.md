# An output with its own times could not be saved

**Seen.** `save` ended in xarray's `AlignmentError` after the whole run.

**Found by.** A tester of the clients and connectors.

**Cause.** Axes of one name and two lengths went into one dataset.

**Fix.** The axis with no coordinate takes its array's name as a prefix.

**Test.** `python/tests/test_saving.py`.

**Cost.** Nothing that was measured.
