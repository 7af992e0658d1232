# A fit converged on the falling floor of a valley

**Found by** an independent test of the core. It is in 0.3.0 too.

**How it showed.** A fit of `a * exp(-k * t) + c`, with all three coefficients in one input and `k` in 1/s, said
`converged` at a misfit of 19,410, where the least is 15.7. That happened for 1 of 13 draws of the noise. Over 1,000 draws,
the search by itself said so for 77, and stopped without converging, far from the least, for the other 923.

**Cause.** The usual probes move `k` by a thousand times its value, so they tell nothing, and all rests on the survey. That
eliminates one variable after another, and leaves out any whose pivot is not above its error. Here the last pivot
was -3.9e-11, with an error of 8.8e-13: the floor of the valley curves downwards. So the one direction that led to the
least was left out as if it were redundant.

**Fix.** Before a search ends, the survey also tries the direction of the first clearly negative pivot. It goes on from
there only if a real run has a cost that is lower by a thousandth, which proves that the point was no least. Otherwise it
ends just as it did before.

**Cost.** Up to ten more gradients at the end of a fit that has such a pivot. The search by itself was run on 13 kinds of
fit, each with 100 draws of the start and the noise.

| Fits | Before | After |
|---|---|---|
| This decay | 28 converged, of which 23 were above the least | All converge. |
| Seven other kinds | | All end at the same bits, after as many gradients. |
| Five kinds with 12 cells, of which most are hardly felt | 300 of 500 converged | 299 do, with about 2% more gradients at most, and 488 end at the same bits. One now runs out of iterations, at a lower cost. |

**Wrong guesses.** The one straight step of `is_in_a_valley` was the first suspect. The first fix took any fall, in any
survey, and 47 of those 300 fits then no longer converged, most since they chased the noise until their iterations ran out.

**Test.** `test_so_is_a_floor_that_curves_downwards`.
