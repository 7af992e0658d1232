# The first comparison trusted too much

**How it showed.** A tester who ported fresh models got three wrong gradients from the first version of the proof and the comparison, which was never released.
A large job agreed with five ranks that shared its mistake. A gradient that was 56% off passed as rounding in picomolar units. `Readings.add_up` was proved for
`n + 1` and `n / 2`, where its answer depended on the ranks.

**Cause.** Another count was taken for the serial run, rounding had an absolute size, and such step numbers made the key of another gauge.

**Fix.** See "What failed" in `journal/proved-or-compared.md`. `add_up` looks up only whole steps of the run.

**Test.** `test_a_mistake_that_all_counts_above_one_share_is_found` and the next two in `python/tests/decompositions/test_standing.py`.

**Cost.** Jobs between the old limits and the new wait for one rank, and need its memory.
