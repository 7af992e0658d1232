# Some outputs came back upside down

**Seen.** With a file from north to south, outputs on `("y",)` or on faces were not turned back.
Readings by step and gauge that had the shape of a map were flipped as one.

**Found by.** A tester of the clients.

**Cause.** Both went by the shape of the whole output.

**Fix.** Each named y or x goes with the sides of the inputs. A record of gauges, or of a list in
each step, is noted as no map.

**Test.** `python/tests/test_layouts.py`.

**Cost.** A map that is recorded row by row in a loop needs `dims`.
