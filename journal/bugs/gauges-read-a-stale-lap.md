# A gauge at a seam read a stale lap

**What was wrong.** On blocks, a bilinear gauge between the two ends of a periodic axis could get a wrong value. It took a step that shifted a field by just eight cells, towards one side. No release had this.

**Cause.** The gauge's last cells lay in a [lap](../periodic-grids.md), and the pass that copies laps takes every sample to be of the grid's own cells. The random models had no such gauge.

**Fix.** The lift takes the cells that those stand for. `gauges_between_the_ends_of_a_periodic_axis_see_both` fails without that.
