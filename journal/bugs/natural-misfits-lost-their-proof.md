# Natural misfits lost their proof, or blocks

**Found by** an independent test of gradients.

**How it showed.** A map was compared with a field inside `np.where(wet > 0, ..., 0)`, on a grid with
land far from water. That was not proved, so the job also ran on one rank. Nor was
`inputs["seen"][n][gauges.own]`. With `inputs["seen"][n, gauges.own]` it was proved, but stayed off
blocks.

**Cause.** A term counted as zero on land only if the grid's own choice was its last operation. Any
other got a check at run time, which the proof could not follow. The rules that blocks use knew no
table of gauges.

**Fix.** `trace/land.rs` follows the grid's mask, whose values are fixed for the program, through
comparisons and choices, and then through squares, sums and factors that are the same in all cells.
Such a term needs no check. `proof/gauges.rs` gives a rank's part of a table the formula of the whole
table, where that part meets a sample. The array keeps its own form too, since a rank's only gauge
looks just like a number.

**What is still not proved.** `wet * r**2`, and a masked term that is then multiplied or divided by
a field. Land may hold NaN or zero there, so one rank could fail where others do not.

**Tests.** `python/tests/decompositions/test_natural_misfits.py`, which also plants 19 mistakes that
resemble these terms.
