# Metres were taken for longitudes

**Seen.** A flat basin with `lon` in metres was mirrored if its spacing modulo 360 was over 180.

**Found by.** A tester of the clients.

**Cause.** Whatever had the name of a longitude was unwrapped: 0, 1000, 2000 became 0, -80, -160.

**Fix.** One test, in `files/roles.py`, says whether numbers may be degrees, by their units, their
steps and their size. Units alone were not enough, since such runs often say `degrees_east`.

**Test.** `python/tests/test_layouts.py`.

**Cost.** None.
