# Tiles were joined across a gap

**What was wrong.** If a whole column of MITgcm's tiles was left out, `eb.open` joined the rest without a word, and cells that were far apart became neighbours.

**The cause.** A join asked only that the tiles fill a rectangle, which they still did.

**The mending.** A tile has the faces at both its ends, in `Xp1` and `Yp1`, so neighbours share one. A join with more faces than its cells and one is refused.

**Test.** `test_a_gap_between_tiles_with_faces_is_refused`.

**What was left.** [Files with no faces](a-gap-between-files-with-no-faces.md).
