# A fit in unlike units converged with coefficients unmoved

**Seen.** A level, a trend in metres a second and a wave, in one input, ended as `converged` at a
misfit of 70,844 for 0.

**Cause.** An input had one size, so the trend ruled the gradient's norm and every probe.

**Fix.** Before it ends, the search measures each variable's units from probes, and takes Newton's
step in them. If that leads down, it goes on in those units. See [the
design](../bounds-and-units-in-a-search.md).

**Test.** `test_a_fit_only_scales_with_the_units_of_its_unknowns_and_misfit`,
`test_a_trend_in_seconds_hides_no_other_coefficient`, `test_a_stiff_cell_hides_none_of_many_others`.

**Cost.** One more gradient at the end if the units are alike, and up to about 45 for each survey if
they are not.

**Wrong guesses.** Giving all variables their measured units drove cells that the gauges hardly feel
to 1e28, in fits that did not need them.
`test_cells_that_are_hardly_felt_and_not_needed_stay_where_they_are` guards against that.

**Found by.** An independent test of calibrations and their error bars.
