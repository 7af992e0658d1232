# Sections and channels were not laid out

**Seen.** A section `(depth, lat)` gave another misfit when stored north to south, or transposed.

**Found by.** A tester of the clients.

**Cause.** Only arrays with both a y and an x were turned or flipped.

**Fix.** A lone y or x that falls is refused, with the `sortby` that mends it.

**What failed.** Flipping it and putting it last, twice. With no map, nothing shows which matrices,
faces, indices and outputs go with it, and right models
[got wrong answers](fixes-for-channels-broke-right-models.md).

**Still open.** A transposed section stays as it is stored. Models of the releases rest on that, as
with `T(x, z)`, and one written for the other order cannot be told from them.

**Test.** `python/tests/test_layouts.py`.

**Cost.** A model that was written for a falling channel must drop that coordinate, or sort it.
