# Elements that two ranks hold counted twice in an ensemble

**Found by** an independent test of rank counts.

**How it showed.** With no run on one rank, a sum over a mesh's elements passed without
`owns_element()`, if the areas were read by an index or the elements were picked by a mask.

**Cause.** Both lost the labels of the ghosts, so no check was put in.

**Fix.** An input that is read at a mesh's items takes their ghosts. A subset that has a ghost is
refused until the model leaves it out or says `own=True`.

**Test.** `test_an_element_that_two_ranks_of_a_member_hold_does_not_count_twice`.

**Cost.** A model that needs several ranks, and masks such a subset and does not leave the ghosts
out, needs the word.
