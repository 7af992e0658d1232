# Sections and channels were not laid out

**Seen.** A section `(depth, lat)` gave another misfit when stored north to south, or transposed.

**Found by.** A tester of the clients.

**Cause.** Only arrays with both a y and an x were turned or flipped.

**Fix.** A lone y or x goes last and rises, with its staggered twins. Names such as `i` and `row`
do not count off a map, and bounds keep their axis last.

**Test.** `python/tests/test_layouts.py`.

**Cost.** A model that was written for a section as it was stored, against the manual, must be
changed.
