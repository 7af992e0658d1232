# Tiles on a coast

## The problem

The Salish Sea is 23% wet, and took 64% of the time of the same grid flooded. Tiles came from an even
covering, without those that were all land, so each tile on the coast paid for its land.

## The options

| Option | Outcome |
|---|---|
| Skip the vectors that are all land | Not built. In a kernel's strip layout, a vector's lanes are far apart. |
| Bisect by cost, and shrink each half | Not built. A cut is made before the widths below it are known, so rows do not fill whole vectors. |
| **Strips of whole vectors, cut into tiles that shrink to their water** | Chosen. For a bound on a tile's work, the best strips are a shortest path over the columns. The bound is found by bisection. |

## Counted

A tile's work is taken as `ceil((width + 6) / 8) * (height + 3)` vectors, for a halo of 3. These are
counts, and no timings.

| Grid, ranks | Sum before | Sum after | Greatest before | Greatest after |
|---|---|---|---|---|
| The main job, 512 | 138,932 | 134,702 | 287 | 270 |
| Salish Sea, 512 | 35,269 | 26,350 | 70 | 56 |
| Flooded, 512 | 61,040 | 60,290 | 126 | 120 |
| Salish Sea, 32 | 45,726 | 26,799 | 1,530 | 924 |
| Flooded, 32 | 48,724 | 48,911 | 1,566 | 1,584 |

The coast's share falls from 58% to 44% on 512 ranks, and from 94% to 55% on 32. **The aim of 35% is
missed.** On 512 ranks the tiles hold 34% of the grid, but the halo of a small tile is a larger part of
it, and a rank's messages cost the same whatever its size. On 32 ranks, so few rectangles hold 52%.

In processor time, a gradient of 200 steps on 512 ranks took 27 s on the coast and 51 s flooded, which is
54%. Its kernels took 48%. That is one run of each with a period of 2, on a heavily loaded machine.

The search takes 0.1 to 0.4 s for the main job, once for all ranks. Tiles are cut before the step is
traced, so their widths suit a guess at the halo.
