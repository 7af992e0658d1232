# Stated offsets in time and units of angle were ignored

**Found by** an independent test of how data is read.

**How it showed.** All pixels of a swath got its reference time, and radians and degrees west were degrees east.

**Cause.** The offsets were a quantity, and no angle's unit was read.

**Fix.** Stated offsets are added, and angles are converted. Another variable that may hold a part of the time is refused.

**Test.** `test_times_and_angles_are_those_stated` in python/tests/test_observation_files.py.

**Cost.** Not measured.
