# Programs of 282d52d with gauges refused their own inputs

**Seen.** A program noted each label that it looked at as a list, and labels had since gained a
field. No release had this.

**Found by.** A developer, while adding another field.

**Cause.** The whole label was noted, with what only results need.

**Fix.** Only the six fields that bear on what a model sees are noted and compared.

**Test.** `python/tests/test_layouts.py`.

**Cost.** None.
