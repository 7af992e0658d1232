# A calibration's set-up, and its time between gradients

## The problem

With smoothing and bounds that are met, the search took longer than a gradient on a cluster.
`bench/setup/search.py` has the main job's map, with 2.6 million free values and no model. On six cores of
a crowded machine it took 256 s to set up, and then 40 s between gradients in the median, and 67 s at
worst. The aims were 10 s and 2 s.

The set-up smoothed 3,844 probes for each of three fields, one probe to a thread. Each round ran 60
turns of the search for the bounds' forces, and a turn is two smoothings and some thirty passes over
the vectors, all on one core.

## What was tried

All figures are single runs on eight cores of a shared EPYC at a load of 30 to 40, where one program's
set-up took from 12 to 26 s.

| Change | Set-up | Between gradients |
|---|---|---|
| Before, on six cores | 256 s | 37 to 67 s |
| Fields on one map share their gain. Sixteen probes lie side by side in each cell, and runs go to all cores. Eight runs of one field are solved abreast, and every pass over a vector is parallel. | 12.4 s | 9 to 20 s |
| The turns keep their vectors, fields are smoothed in place and side by side, and runs of like length go together. | 11.7 s | 7 to 9 s |
| Ten turns in place of 60, over 50 iterations at a load of 130 | 17.8 s | 1.9 to 3.8 s, with no rise over the rounds |

Both aims are missed on those eight cores, and no idle machine has run it. The first and the last row are
the benchmark's, and the others a copy of it in Rust, with other gauges.

The second row has the bits of the first. The third adds up long products in fixed pieces, which moved
the cost after four iterations in its 16th digit.

I had expected the remembered steps to take most of a turn, since they are 840 MB of reading. They
took about 5%. Smoothing takes most, and its sweeps along y wait for memory, since each cell is in
another page.

## How many turns

The forces never met their tolerance in 60 turns on so large a field, and they carry over from step to
step anyway. This is one field of 870,000 values after 30 iterations, on two cores:

| Turns | Cost | Values on a bound | Median between gradients |
|---|---|---|---|
| 60 | 3036.1 | 524 | 8.7 s |
| 20 | 3036.7 | 498 | 3.5 s |
| **10** | 3035.1 | 616 | 1.9 s |

The costs are alike, so a field of over 840,000 values now gets ten. Up to 140,000 nothing has changed.
That is one problem, and I did not follow any of the three to convergence.

## Ten turns cost gradients

That one problem misled. Where wide areas lie on their bounds, the search advances by its turns and not
by its iterations: a fit took about 270 iterations of 10 turns to get where 50 of 60 had. Each
iteration is a gradient, which costs far more than any turns.

These costs are from small copies of two fits, with 35,000 values and lengths scaled to match. The
first has wide plateaus, and the second the benchmark's scattered gauges.

| Turns | Plateaus, after 20 | After 50 | Turns in all | Scattered, after 20 | After 50 | Turns in all |
|---|---|---|---|---|---|---|
| 10 | 364.65 | 364.02 | 500 | 2875.28 | 2867.29 | 491 |
| 10, with a rate for each cell by how crowded its forces are | 364.89 | 364.00 | 500 | | | |
| 10, keeping FISTA's momentum from step to step | 364.67 | 363.95 | 500 | 2876.33 | 2867.53 | 491 |
| 60, as in 0.4.0 | 363.88 | 363.86 | 2,970 | 2873.92 | 2867.16 | 1,972 |
| Up to 60, while ten gain 0.3 of what the step promises | 363.95 | 363.87 | 1,566 | 2874.30 | 2867.17 | 870 |
| The same, with the momentum | 364.03 | 363.87 | 1,319 | 2874.67 | 2867.17 | 880 |
| **Up to 60, while ten gain 0.1** | 363.88 | 363.86 | 2,632 | 2873.89 | 2867.16 | 1,130 |

The last is the only one that keeps up with 0.4.0, so it was chosen. The gain is that of the dual
function, and the promise is the fall of the quadratic model with the old forces.

The fit with plateaus at its full size of 870,000 values, run once each on two threads of a crowded machine:

| | Cost after 10 iterations | After 20 | Time |
|---|---|---|---|
| 0.4.0 | 570.098 | 569.499 | 699 s |
| Ten turns | 571.255 | 570.524 | 292 s |
| Now | 570.093 | 569.496 | 450 s |

The price is the aim of 2 s between gradients. The benchmark did not end 30 iterations within 150 s on
eight cores, at a load of 112 that also doubled its set-up. No quiet machine has timed it.

## Not built

- **A working set of the cells near their bounds.** It would leave only the smoothings in a turn, but the
  first steps may pass the bounds anywhere, and then the set is the whole field.
- **Probes in single precision.** They would halve the set-up's traffic, and change every gain.
