# Sections and channels were not laid out

**Seen.** A section `(depth, lat)` gave another misfit when stored north to south, or transposed.

**Found by.** A tester of the clients.

**Cause.** Only arrays with both a y and an x were turned or flipped.

**Fix.** A lone y or x that falls is refused, with the `sortby` that mends it.

**What failed.** Flipping it and putting it last, twice. With no map, nothing shows which matrices,
faces, indices and outputs go with it, and right models
[got wrong answers](fixes-for-channels-broke-right-models.md).

**Transposed sections.** `v[0]` of a `(lat, depth)` may be meant as the surface or as the first
column, so no layout is right for every model. The section stays as it is stored if the model asks for
its `dims`, or cannot be traced with the layers first. Any other such model is refused.
That includes one to which the order is no matter. Its two traces differ in every shape, so their gists differ too, and
to leave shapes out of a gist would pass `v[0]`.

**Tried, and undone.** A model passed if it used no position, and its program had no arrays but whole sections and totals.
A review then got 316250 for 562222 from `nz, ny = v.shape`, since a shape leaves no mark in a program.

**Test.** `python/tests/test_layouts.py`.

**Cost.** A model that was written for a falling channel must drop that coordinate, or sort it.
One that reads a `T(x, z)` is traced twice, and may need a line that asserts its `dims`.

**Tried again, and undone.** The same rule was run with a mark for each `shape` and `len` that the model reads. Of 13 small models, that took the wrong answers from six to three:
`np.shape(v)[0]`, `np.size(v, 0)` and the text of `v` still told the order. The first two could be marked as well. But `v * np.ones(v.shape)` was then refused again, and so would be any model
that takes its grid's size from its input. So the rule serves hardly any real model, and each way that it misses is a wrong answer.
No rule can find the surface in `v[0]`, since the model that means the first column is the same program on the same file.
