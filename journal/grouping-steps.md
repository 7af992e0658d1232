# Grouping steps unasked

## The problem

[One exchange for several steps](fewer-exchanges.md) had to be asked for. The model needed a wide
halo, `grid.time_loop`, and a step on whole padded fields, and was refused if it strayed. The
README's heat model could not use it at all, since it works on tiles.

## The options

They were weighed by reasoning, and the last was built.

| Option | Why not, or why |
|---|---|
| Trace again with a wider halo | A model can see its halo, in `padded_shape` or a slice `[1:-1]`, so the second trace may be another model. Tiles would stay tiles. It also calls Python twice. |
| Widen while each rank is traced | One rank cannot see what the others do, so a difference could only be an error, where the loop should run as written. |
| **A pass over all ranks' programs** | It compares the ranks, and gives up quietly. A step is traced once. The misfit is checked first, so that check need not know of groups. |

The pass finds the cells of each array that matter, and follows each exchange back through work that
goes column by column. It writes that work without its tile, and all ranks must have the same. Numbers
are compared by the hashes that the misfit's check has made. A fixed tile is fetched from its owners
once, however it was made. A fixed padded field is made again from wider reads, because its cells
outside the grid have no owner.

`exchange_every` now only names the period. Its own analysis and its refusals are gone.

## Measured

Processor seconds of the one thread that ran both sweeps. The machine had a load of 100 to 250 on 32
cores, and each figure is one run, so differences under a third mean little.

| Model, ranks | 0.1.0 | As written | Period 2 | 3 | 4 |
|---|---|---|---|---|---|
| Coastal, 64 x 32, 1 | 2.4 | 2.7 | 1.6 | 1.8 | 2.0 |
| Coastal, 256 x 256, 32 | 13.0, grouped by hand | 11.1 | 10.0 | 11.0 | 8.7 |
| Coastal, Salish Sea, 512 | 15.1 | 15.6 | 10.6 | | |
| Heat, 512 x 512, 16 | 4.2 | 3.6 | 1.8 | | 3.2 |
| Flood, 192 x 384, 16 | | 2.9 | 5.5 | | |

The flood's time step comes from a global maximum. Grouping it is valid, but each step still waits
and ends a kernel, so such loops are left alone. The first limit on a frame's growth was 1.5, which
kept the Salish Sea's small tiles ungrouped. That was a wrong guess: half their time is outside
kernels, and grouping removes much of it.

## What it costs

- A snapshot holds the wider halo, up to 1.65 times the cells, and there are fewer states to reach.
- Steps that are left over make a second loop, with kernels of its own.
- A root that may be taken of zero gets a mask, or the frame's meaningless cells would count as kinks.
  A true kink in a halo is still counted by each rank that computes it.
- An error of a later step may be reported in place of a failed check earlier in the same group, if
  it comes from an index or a record that the fields need.

## The rule, as of 0.3.0

The number of steps depends on the program and the rank count alone. It weighs the work on the wider
halo against the messages and the traffic to memory that are saved. A light step usually gets four.
A heavy one gets two, or four on more than 64 ranks, which are taken to span machines. A grid with
fewer than 1,024 columns for each rank is not grouped, and nor is a small state on one rank.

The budget cannot choose the number, since it must change no bit. Of several grids, only the first
that a step exchanges on is grouped.

Snapshots are taken between the groups of steps, and hold the wider halo. `recomputed_steps` leaves
out the steps that an adjoint repeats inside its own group. A kink in a halo counts again. An error
that names a cell counts from the corner of that wider halo, and with `--interpret` it may name a
halo cell that no result needs. With `exchange_every`, `grid.time_loop` is `eb.time_loop`, except
that a padded field of the state that the step begins by exchanging also leaves the loop exchanged.
