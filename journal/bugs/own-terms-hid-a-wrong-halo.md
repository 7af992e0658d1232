# `own=True` hid a wrong halo

**Found by** an independent test of rank counts.

**How it showed.** A model for several ranks was told to mark its term with `own=True`. With that
word it gave a gradient that was 29% off.

**Cause.** The word also took the term out of the comparison.

**Fix.** It says only how often a term counts, unless fewer ranks lack some of its inputs.
`compare=False` takes a term out. It is described in
[one-rank-is-the-reference.md](../one-rank-is-the-reference.md).

**Test.** `test_an_own_term_hides_no_wrong_halo`.

**Cost.** Such models now run twice, and a term that is meant to change with the rank count needs
the new word.
