# When a fixed point has converged

**The problem.** The forward run, the adjoint and the tangent each stopped when an array's summed change was small beside its summed size. That adds up unlike units, and ignores the rate.

| Option | Outcome |
|---|---|
| Hold each element to its own size, and nothing else | Not built. The front of a plume is always new, and a node of a solution is all rounding, so neither would ever pass. |
| One rate for each array | Not built. A slow element hides behind a fast one. |
| Weigh each cotangent by its unknown | Not built. It has no weight where the solution is zero. |
| **The old test first, and then each element** | Chosen. Nothing stops earlier than it did. |

An element has settled if its change and Aitken's estimate of the rest are both within its tolerance. It counts as no smaller than 1e-24 of the mean of the elements that move, so a fill value sets no scale.
An element that has turned round six times, while the array came no closer, is taken for noise if it is faint beside the others' jitter. So one that truly oscillates for ever passes if it is below about 1e-13 of its array's sum.

Land is skipped only where it is not finite. A model may read any number there, as on a staggered grid, so that must settle too.

**A wrong guess.** Tails were first given five times `most`. But memory is planned for every message of every possible turn, and Newton's method around conjugate gradients then needed 108 GiB for 36 cells, with the
inner solver's restarts doubled too. Half as many again was then [too few](bugs/fixed-point-fails-beside-a-pond.md). Only nested loops now have that bound, and the restarts are as they were.

**Cost.** Five more arrays for each unknown, six in reverse, and a second sum in the last turns. A far tail takes up to 3.4 times the turns at the default tolerance, by calculation, and noise takes some tens more. None of that was timed.
