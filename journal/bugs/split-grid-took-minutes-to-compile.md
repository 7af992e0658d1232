# A model with scans along its short axes took minutes to compile

**Found by** an independent test with random models.

**How it showed.** Arrays of 8 x 4 x 10 x 64 x 67 cells took 142 s and 2.4 GiB to compile, and 8 s
with one more row and column. A smaller model of 4 x 10 x 62 x 67 took 21 s, against 1.5 s for 4 x
10 x 65 x 68.

**Cause.** Kernels have three axes, so further ones are split into separate arrays. An axis with a
scan cannot be split, and the next shortest stood in for it, even if that was the grid's. Nothing
bounded the product of the split axes either.

**Fix.** The two longest axes are never split, unless they have eight places or fewer. A program in
which an array would have over 128 parts is left as it was written.

**Test.** `no_array_is_split_into_so_many_parts_that_compiling_seems_to_hang`.

**Cost.** Such a model's arrays of four or more axes are interpreted, so its steps are slower. That
was not timed. The smaller model's whole job of three steps now takes 0.7 s.

**Wrong guesses.** The first model that was tried did not show it, since its halo made the rows 66,
which is past the bound of 64 on one axis.
