# The walls of a periodic channel leaked on blocks

**Found by** an independent test of gradients.

**How it showed.** A channel was periodic in x, and its ranks copied their last rows into the halo
beyond each wall. It was proved, and ran on blocks, where its slope was -492.1 for -497.9. The error
spread from the corners of the seam.

**Cause.** The laps were copied only in the grid's own rows, but were then counted as fresh in all
rows. Beyond a wall they kept whatever was there: the marks of the wall's row ended one halo into the
lap, and a padded field had zeros or stale values. The next shifts along the axis brought that into
the grid.

**Fix.** The laps go on for a halo beyond each wall. Nothing had checked the lift, and a proved model
is never compared, so every lifted program is now [verified](../verifying-the-lift.md) too.

**Tests.** `the_walls_of_a_periodic_channel_go_on_in_the_laps` and
`random_mixtures_are_lifted_rightly`, in `crates/model/tests/model/blocks`.

**Cost.** Each copy of the laps has two more halos of rows.
