# Cells that no model asked for failed gradients and counted kinks

**Found by** an independent test of gradients.

**How it showed.** Right gradients failed on blocks as "not finite". One model took a wave speed on
each east face, and had a dry western column. Another took one on an open edge, and had an island far
from it. `hvp` failed in the same way, and `kinks` was up to four times that of plain ranks.

**Cause.** A block computes every field on the whole frame: in the margin, in stale laps, and all over
the grid for an edge's formula. Such cells have no cotangent. But a root of zero sends an infinity back
without one, and a kink counts without one, unless the adjoint sees a `where` discard the cell. It
does not see into the state, and did not see through a reshape.

Random models showed the reverse too. The lift puts an edge's data on the frame by a reshape and a
spread, and copies laps by a sample and a spread. Those hid the model's own `where` from the root.

**Fix.** `ir/src/cells/asked.rs` works back from the misfit to the cells of each field that the model
asks for. Roots and kinks act only there, in gradients and in products. The search for a `where` now
goes through reshapes, samples and spreads.

Two other fixes were considered and not built. A `where` round each root in the lift would hide the
products that are recognised as powers, and would mend no saved program. Following the state from step
to step would shrink it to the cells upstream of a gauge, so that kinks would differ from plain ranks'
the other way. So all the near cells of a state count as asked for.

**Tests.** `blocks_fail_and_count_kinks_only_where_plain_ranks_do`,
`test_a_root_beyond_a_coast_fails_no_gradient` and `test_an_edge_has_no_roots_or_kinks_in_other_cells`.

**Cost.** A reverse step on blocks reads one more constant mask if it has a root whose argument may be
zero and is no sum of squares.
