# A tie in a maximum of maxima depended on the rank count

**How it showed.** On level water, `allreduce(f.max(axis=1).max(), MAX)` and a running maximum gave a true slope, but not one rank's. The result was
undecided, and that excused any mistake in the same gradient. With `where`, an index or a transpose between the maximum and the `allreduce`, or with `iscan`,
a right model failed.

**Found by** testers who ported fresh models.

**Cause.** Each stage shared a tie equally among its operands, and the division decides what those are. The counts for `allreduce` were found while
tracing, through a few operations and no loop.

**Fix.** A pass over the finished trace gives each stage on the way to a collective a count of the elements that it stands for, through loops and branches
too, and the stage shares by those. One rank does the same. See [the options](../proved-or-compared.md#ties).

**What failed.** A count of 0 for what is no extreme, such as the start of a running maximum, left a field that only such values tie in with no shares. A count of 1
counts a number that all ranks hold once for each. Both were seen on paper, and the count is now a tiny number.

**Test.** `python/tests/decompositions/test_ties.py`.

**Cost.** At such a tie, the gradient of one rank changes too. A running maximum carries a count beside each element. The time was not measured. Most of these
models no longer run a third time.

A tester broke the first fix. It weighed a stage whatever else read it, and each rank chose for itself. A check of the greatest speed under `if comm.size > 1` then
changed a proved gradient by 20%, `maximum(a, b) + minimum(a, b)` lost its slope, and a slice that is whole on some ranks failed a right model.
Now the trace of one rank chooses for all, and only stages whose derivative comes from the collective alone. A proved job weighs none, so every weighed job is compared.
Of 471 of the tester's random extremes, none then failed, or was called compared with a gradient that was not one rank's. 92 were undecided.
Testers also found that `iscan` and a maximum that is broadcast had no counts.

A second tester stacked the two maxima, and the greater plus the lesser lost its slope again. No stage is now weighed in a model that chooses among extremes in both
directions, or among the same ones twice. A pair that is computed twice, once negated, still shares by counts, as the elements of one array do.
That tester also found that the workers' own copy of a line was not weighed. A line that one rank never runs now follows the others.
