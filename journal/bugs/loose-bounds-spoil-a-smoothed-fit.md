# Bounds that a smoothed fit never reached stopped it

**Seen.** A fit that stays between 5.0 and 7.5 m, at a cost of 5.15, said `converged` at 37.7 with
`bounds=(4, 8)`.

**Cause.** The bounds were put on the field before it was smoothed, which is about ten times as
large as the change that the model sees.

**Fix.** They are linear constraints on the smoothed values, which each step meets through Lagrange
multipliers. See [the design](../bounds-and-units-in-a-search.md). Without a prior, a smoothed fit
also converges only once the gradient for the values themselves is small.

**Test.** `test_a_smoothed_fit_is_the_least_within_the_bounds_of_its_values`.

**Cost.** While values press on bounds, an iteration smooths many times. Thirty iterations took 6
and 37 s of processor time on 100 x 100 cells, and 41 and 93 s on 380 x 380, where they took 3 s at
most. The cost may rise a little between iterates: by 1e-4 of itself at worst in 40 small trials. A
search in the cluster reserves 256 more bytes a cell.

**Wrong guesses.** A spring that curves the misfit beyond a bound first acted both ways, and so
resisted the step that takes a value back.

**Found by.** An independent test of calibrations and their error bars.
