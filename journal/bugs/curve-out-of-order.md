# A calibration's curve was out of order

**Seen.** A gradient that was already saved came first in the curve, with its old times.

**Found by.** The review of 282d52d that listed the known bugs.

**Cause.** Points were sorted by when their job was first submitted.

**Fix.** A claim notes when each series asked for it.

**Test.** `tests/test_ends.py`.

**Cost.** One stamp for each series of a claim.
